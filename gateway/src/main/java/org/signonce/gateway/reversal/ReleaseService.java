package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.Receiver;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.gateway.admission.FairShareLimiter;
import org.signonce.gateway.admission.ReturnBudget;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.runtime.Environment;
import org.signonce.runtime.RoundRobinQueue;
import org.signonce.runtime.directory.NetworkDirectory;

/**
 * Releases coins for completions that lack a quorum, and for wallets. It starts a bounded number of requests in each
 * interval, and few while payments are short of capacity. Anyone can sign orders, so they have a queue of their own.
 */
public final class ReleaseService {
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(50);

    /** A round costs a message to every operator, whatever its size, so a congested gateway starts fewer and not smaller ones. */
    private static final Duration CONGESTED_ROUND_INTERVAL = Duration.ofMillis(800);

    private static final Duration OVERDUE_ROUND_INTERVAL = Duration.ofMillis(200);

    /** Each queue's requests that are waiting or in a round. */
    private static final int MAX_OPEN_REQUESTS = 2_048;

    /** By then a wallet has little time left for the answer, and a completion returns to its own queue. */
    private static final long MAX_WAIT_MILLIS = 2_000;

    /** This many statements list all exact records of a lock and the gaps between them. */
    private static final int MAX_STATEMENTS_PER_RANGE = 64;

    private final Environment environment;
    private final ReturnBudget budget;
    private final ReleaseRound.Context roundContext;
    private final RequestQueue completions = new RequestQueue(/* isForReversals= */ true);
    private final RequestQueue orders = new RequestQueue(/* isForReversals= */ false);

    // An operator that is not upgraded refuses a whole call that holds a suffix, so suffixes have their own rounds.
    private final RequestQueue completionSuffixes = new RequestQueue(/* isForReversals= */ true);
    private final RequestQueue orderSuffixes = new RequestQueue(/* isForReversals= */ false);

    // Recalls have their own queues for each committee, so that neither wallets' orders nor a committee that is down
    // delay them.
    private final Map<Integer, RequestQueue> firstStepsByCommitteeId = new HashMap<>();
    private final Map<Integer, RequestQueue> laterStepsByCommitteeId = new HashMap<>();

    private record QueuedItem(ReleaseRound.Item item, long deadlineMillis) {}

    /** {@code ledger} must make one attempt per call. */
    public ReleaseService(Environment environment, Receiver receiver, LedgerClient ledger, ReturnBudget budget) {
        NetworkDirectory directory = ledger.getRouting().directory();
        this.environment = environment;
        this.budget = budget;
        this.roundContext = new ReleaseRound.Context(
                environment,
                directory.parameters(),
                new SpendValidator(directory.parameters()),
                receiver,
                ledger,
                new WatchtowerClient(environment, directory));
    }

    /** Passes one outcome per order to {@code callback}, possibly inside the call. */
    public void releaseCoins(long connectionId, List<ReleaseOrder> requests, Consumer<List<ReleaseOutcome>> callback) {
        if (requests.isEmpty()) {
            callback.accept(List.of());
        }
        Map<Integer, ReleaseOutcome> outcomesByIndex = new TreeMap<>();
        IntStream.range(0, requests.size())
                .forEach(index -> releaseRanges(
                        orders, orderSuffixes, MAX_STATEMENTS_PER_RANGE, connectionId, requests.get(index), result -> {
                            outcomesByIndex.put(index, result.outcome());
                            if (outcomesByIndex.size() == requests.size()) {
                                callback.accept(List.copyOf(outcomesByIndex.values()));
                            }
                        }));
    }

    /** Passes the result to {@code callback}, possibly inside the call. */
    void releasePayment(ReleaseRequest.ReversedPayment request, Consumer<ReleaseRound.Result> callback) {
        releaseRanges(
                completions,
                completionSuffixes,
                MAX_STATEMENTS_PER_RANGE,
                request.payment().spend().payee().key(),
                request,
                callback);
    }

    /** Passes the result to {@code callback}, possibly inside the call. Later steps do not delay the first step of any lock. */
    void runRecallStep(RecallStep step, boolean isFirst, Consumer<ReleaseRound.Result> callback) {
        (isFirst ? firstStepsByCommitteeId : laterStepsByCommitteeId)
                .computeIfAbsent(step.getCommitteeId(), _ -> new RequestQueue(/* isForReversals= */ false))
                .addRequest(step.getOwner(), step, callback);
    }

    /** Runs {@code request}, and then its suffixes. The outcome is {@code UNAVAILABLE} if that of any suffix is. */
    private static void releaseRanges(
            RequestQueue queue,
            RequestQueue suffixQueue,
            int maxDepth,
            Object client,
            ReleaseRequest request,
            Consumer<ReleaseRound.Result> callback) {
        queue.addRequest(client, request, result -> {
            if (result.suffixes().isEmpty() || maxDepth == 0) {
                callback.accept(result);
                return;
            }
            List<ReleaseRound.Result> suffixResults = new ArrayList<>();
            for (ReleaseRequest suffix : result.suffixes()) {
                releaseRanges(suffixQueue, suffixQueue, maxDepth - 1, client, suffix, suffixResult -> {
                    suffixResults.add(suffixResult);
                    if (suffixResults.size() == result.suffixes().size()) {
                        callback.accept(suffixResults.stream()
                                .filter(candidate -> candidate.outcome() == ReleaseOutcome.UNAVAILABLE)
                                .findFirst()
                                .orElse(result));
                    }
                });
            }
        });
    }

    /** Clients take turns. A client is a connection, the payee of a reversed payment, or the owner of a recalled lock. */
    private final class RequestQueue {
        private final FairShareLimiter<Object> openRequests = new FairShareLimiter<>();
        private final RoundRobinQueue<Object, QueuedItem> queue = new RoundRobinQueue<>();
        private final boolean isForReversals;
        private boolean isScheduled;

        RequestQueue(boolean isForReversals) {
            this.isForReversals = isForReversals;
        }

        void addRequest(Object client, ReleaseRequest request, Consumer<ReleaseRound.Result> callback) {
            var countingCallback = callback.andThen(result -> countOutcome(result.outcome()));
            if (!openRequests.tryAcquire(client, MAX_OPEN_REQUESTS)) {
                countingCallback.accept(ReleaseRound.Result.UNAVAILABLE);
                return;
            }
            var item = new ReleaseRound.Item(request, countingCallback.andThen(_ -> openRequests.free(client)));
            queue.addItem(client, new QueuedItem(item, environment.getMonotonicMillis() + MAX_WAIT_MILLIS));
            if (!isScheduled) {
                isScheduled = true;
                environment.schedule(
                        isForReversals ? budget.getTiming().getReleaseDelay() : Duration.ZERO, this::startRound);
            }
        }

        private void startRound() {
            int remainingRangeCount = ReleaseRequest.MAX_LIST_SIZE;
            List<ReleaseRound.Item> items = new ArrayList<>();
            while (remainingRangeCount > 0 && queue.getSize() > 0) {
                QueuedItem queued = queue.removeNext();
                if (queued.deadlineMillis < environment.getMonotonicMillis()) {
                    queued.item.callback().accept(ReleaseRound.Result.UNAVAILABLE);
                } else {
                    items.add(queued.item);
                    remainingRangeCount -= queued.item.request().listRanges().size();
                }
            }
            isScheduled = !items.isEmpty();
            if (isScheduled) {
                new ReleaseRound(roundContext).start(items);
                environment.schedule(selectInterval(), this::startRound);
            }
        }

        private Duration selectInterval() {
            if (budget.isCongested()) {
                return isForReversals && budget.isUrgent() ? OVERDUE_ROUND_INTERVAL : CONGESTED_ROUND_INTERVAL;
            }
            return ROUND_INTERVAL;
        }
    }

    private void countOutcome(ReleaseOutcome outcome) {
        environment
                .getMetrics()
                .getCounter(
                        "signonce_gateway_releases_total",
                        "Attempts to release coins.",
                        "outcome",
                        outcome.name().toLowerCase(Locale.ROOT))
                .increment();
    }
}
