package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.admission.AdmissionControl;
import org.signonce.gateway.admission.FairShareLimiter;
import org.signonce.gateway.admission.ReturnBudget;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.gateway.registry.LedgerUpgradeMonitor;
import org.signonce.gateway.registry.MerchantRegistry;
import org.signonce.gateway.replication.AcquirerGroups;
import org.signonce.gateway.store.RecentReversals;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.CompletionRequest;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Reverses payments and completes voided spends, independently of the transport. Used on the event loop.
 *
 * <p>A request is authorized and admitted, joins the {@link Reversal} of its spend, which lists the states, and waits for
 * its answer. Each method passes one outcome per request to its callback, possibly inside the call, and at the latest
 * after {@link ReversalLimits#REQUEST_TIMEOUT}.
 */
public final class ReversalService {
    /** A request that finds the window full waits this long, because its terminal would soon repeat a refused one. */
    private static final Duration DEFERRAL = Duration.ofMillis(700);

    /** The window counts as full from this share, because one merchant can use little more. */
    private static final double MAX_PROMPT_SHARE = 0.875;

    /** The reversals that a saturated gateway admits for each accepted payment. */
    private static final double RESERVED_RATIO = 0.25;

    private static final double OVERDUE_RATIO = 3;

    /** The window does not apply to this many reversals of a request, because their repetition would cost more than they do. */
    private static final int MIN_ADMITTED_COUNT = 2;

    private final Environment environment;
    private final Dependencies dependencies;
    private final ReversalTable table;
    private final SpendCompleter completer;
    private final ReversalSubmitter submitter;

    /** A client is a merchant, or the connection of a caller without a credential. */
    private final FairShareLimiter<Object> openRequests = new FairShareLimiter<>();

    /**
     * The parts of the gateway that reversals use.
     *
     * @param ledger must make one attempt per call, because clients repeat their requests
     */
    public record Dependencies(
            NetworkId networkId,
            AcquirerGroups groups,
            Authorizer authorizer,
            Supplier<SigningKey> reversalKey,
            LedgerClient ledger,
            LedgerUpgradeMonitor ledgerUpgrade,
            Receiver receiver,
            AdmissionControl admission,
            ReturnBudget budget,
            RecentReversals recentReversals,
            MerchantRegistry merchants,
            ReleaseService releases) {}

    public ReversalService(Environment environment, Dependencies dependencies) {
        this.environment = environment;
        this.dependencies = dependencies;
        this.table = new ReversalTable(environment);
        this.completer = new SpendCompleter(environment, dependencies);
        this.submitter = new ReversalSubmitter(environment, dependencies, table, completer);
        environment
                .getMetrics()
                .registerGauge(
                        "signonce_gateway_unfinished_reversals",
                        "Requests for reversals that await the ledger or a quorum.",
                        openRequests::getTotalCount);
    }

    /** Starts to take voided spends from the ledger. */
    public void start() {
        completer.start();
    }

    /** Returns how many voided spends of the whole acquirer were not returned yet in the ledger's last answers. */
    public int countUnreturnedSpends() {
        return completer.countListedSpends();
    }

    /**
     * Refuses each spend that is not of its named tap, and answers any other once its reversal has the ledger's receipt. If one awaits
     * finality and too few guarantors answer in time, the outcome is {@code REVERSAL_NOT_FINAL}, and the money returns all the same.
     */
    public void reverseTaps(List<NamedReversal> reversals, Consumer<List<SettlementOutcome>> callback) {
        if (openRequests.getTotalCount() < MAX_PROMPT_SHARE * computeWindowSize()) {
            admitReversals(reversals, callback);
        } else {
            environment.schedule(DEFERRAL, () -> admitReversals(reversals, callback));
        }
    }

    private int computeWindowSize() {
        return dependencies.admission.computeReversalLimit(
                openRequests.getTotalCount(), dependencies.budget.isOverdue() ? OVERDUE_RATIO : RESERVED_RATIO);
    }

    private void admitReversals(List<NamedReversal> reversals, Consumer<List<SettlementOutcome>> callback) {
        Call call = new Call(reversals.size(), callback);
        for (int index = 0; index < reversals.size(); index++) {
            NamedReversal named = reversals.get(index);
            ReversalRequest request = named.request();
            Validation validation = named.matchesSpend()
                    ? dependencies.authorizer.checkPayeeWithoutLease(
                            request.credential(), request.signedSpend().spend())
                    : Validation.ofRefusal(RefusalCode.WRONG_PAYMENT_ID);
            if (validation instanceof Validation.Refused(RefusalCode code)) {
                call.setOutcome(index, SettlementOutcome.ofRefusal(code));
            } else {
                call.addRequest(
                        index,
                        request.credential().merchant(),
                        named.awaitsFinality() ? Reversal.Goal.FINALITY : Reversal.Goal.REVERSAL,
                        new ReversedSpend(request.signedSpend(), request.locks()));
            }
        }
        call.startTimer();
    }

    /**
     * Completes each spend that the ledger has voided and holds no certificate for. Any caller may ask, because the certificate can
     * only credit the owner. The outcome is the spend's state on the ledger, or {@code UNAVAILABLE} if the attempt fails.
     */
    public void completeSpends(
            long connectionId, List<CompletionRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        List<ReversedSpend> spends = requests.stream()
                .map(request -> new ReversedSpend(request.signedSpend(), request.locks()))
                .toList();
        serveSpends(connectionId, Reversal.Goal.COMPLETION, spends, callback);
    }

    /** Has the ledger list {@code spends}, which a gateway of this acquirer has already reversed. It checks no credential. */
    public void listReversedSpends(List<ReversedSpend> spends, Consumer<List<SettlementOutcome>> callback) {
        serveSpends(this, Reversal.Goal.REVERSAL, spends, callback);
    }

    private void serveSpends(
            Object client, Reversal.Goal goal, List<ReversedSpend> spends, Consumer<List<SettlementOutcome>> callback) {
        Call call = new Call(spends.size(), callback);
        for (int index = 0; index < spends.size(); index++) {
            call.addRequest(index, client, goal, spends.get(index));
        }
        call.startTimer();
    }

    /** The requests of one call, which share an answer and a timer. */
    private final class Call {
        private final SettlementOutcome[] outcomes;
        private final Consumer<List<SettlementOutcome>> callback;
        private final List<Request> admitted = new ArrayList<>();
        private final int windowSize = computeWindowSize();
        private Cancellable timer = Cancellable.NONE;
        private int unansweredCount;

        Call(int requestCount, Consumer<List<SettlementOutcome>> callback) {
            this.outcomes = new SettlementOutcome[requestCount];
            this.callback = callback;
            this.unansweredCount = requestCount;
        }

        void addRequest(int index, Object client, Reversal.Goal goal, ReversedSpend spend) {
            long nowMillis = environment.getMonotonicMillis();
            // The requests of a slow partition leave half of the capacity to the other partitions.
            int limit = goal == Reversal.Goal.COMPLETION
                    ? ReversalLimits.MAX_ANONYMOUS_BACKLOG
                    : ReversalLimits.MAX_OPEN_REQUESTS / (submitter.isPartitionSlow(spend, nowMillis) ? 2 : 1);
            Reversal.Key key = new Reversal.Key(spend.signedSpend(), goal);
            Reversal reversal = table.findReversal(key);
            boolean isSubmitted = reversal == null && goal != Reversal.Goal.COMPLETION;
            if ((isSubmitted && !submitter.tryAdmit(spend, nowMillis))
                    || !openRequests.tryAcquire(
                            client, index < MIN_ADMITTED_COUNT ? limit : Math.min(limit, windowSize))) {
                if (goal != Reversal.Goal.COMPLETION && windowSize >= limit) {
                    dependencies.budget.recordRefusedReversal();
                }
                setOutcome(index, SettlementOutcome.ofRefusal(RefusalCode.OVERLOADED));
                return;
            }
            if (reversal == null) {
                reversal = new Reversal(
                        key,
                        goal == Reversal.Goal.COMPLETION
                                || dependencies.ledgerUpgrade.canListVoidedSpend(
                                        spend.signedSpend().spend()));
                submitter.queueReversal(reversal, spend);
            }
            table.putReversal(reversal);
            Request request = new Request(this, index, client, goal, reversal, spend);
            admitted.add(request);
            reversal.addRequest(goal, request, nowMillis);
            if (reversal.getState() == Reversal.State.DECIDED && reversal.needsMarks(nowMillis)) {
                completer.queueReversal(reversal, spend);
            }
            request.run();
        }

        void startTimer() {
            if (outcomes.length == 0) {
                callback.accept(List.of());
            } else if (unansweredCount > 0) {
                timer = environment.schedule(ReversalLimits.REQUEST_TIMEOUT, () -> admitted.forEach(Request::expire));
            }
        }

        void setOutcome(int index, SettlementOutcome outcome) {
            outcomes[index] = outcome;
            if (--unansweredCount == 0) {
                timer.cancel();
                callback.accept(List.of(outcomes));
            }
        }
    }

    /** One admitted request, until its answer. It runs after each change of its reversal. */
    private final class Request implements Runnable {
        private final Call call;
        private final int index;
        private final Object client;
        private final Reversal.Goal goal;
        private final Reversal reversal;
        private final ReversedSpend spend;
        private boolean isAnswerScheduled;
        private boolean isAnswered;

        Request(Call call, int index, Object client, Reversal.Goal goal, Reversal reversal, ReversedSpend spend) {
            this.call = call;
            this.index = index;
            this.client = client;
            this.goal = goal;
            this.reversal = reversal;
            this.spend = spend;
        }

        @Override
        public void run() {
            SettlementOutcome outcome = reversal.getOutcome();
            if (outcome == null || isAnswerScheduled) {
                return;
            }
            long nowMillis = environment.getMonotonicMillis();
            if (goal == Reversal.Goal.COMPLETION && outcome.refusal() == null) {
                if (!outcome.isReversed() || reversal.isCompleted()) {
                    // The amounts are for the merchant only.
                    sendAnswer(SettlementOutcome.ofState(outcome.state()));
                } else if (reversal.getState() == Reversal.State.DECIDED) {
                    sendAnswer(LedgerOutcomes.UNAVAILABLE);
                }
            } else if (reversal.awaitsReturn()) {
                if (reversal.getState() == Reversal.State.DECIDED) {
                    // The repetition starts anew, and may find the list.
                    table.removeReversal(reversal);
                    sendAnswer(LedgerOutcomes.UNAVAILABLE);
                }
            } else if (goal != Reversal.Goal.FINALITY
                    || !outcome.isReversed()
                    || reversal.getFinalMillis() <= nowMillis) {
                sendAnswer(outcome);
            } else if (reversal.isMarked()) {
                isAnswerScheduled = true;
                environment.schedule(
                        Duration.ofMillis(reversal.getFinalMillis() - nowMillis), () -> sendAnswer(outcome));
            } else if (reversal.getState() == Reversal.State.DECIDED
                    || openRequests.getTotalCount() > ReversalLimits.MAX_OPEN_REQUESTS / 2) {
                // Requests that wait for marks must not keep a new reversal from the ledger.
                sendAnswer(Reversal.NOT_FINAL);
            }
        }

        /** {@code OVERLOADED} tells the caller that another gateway would only submit the reversal to the same slow ledger again. */
        void expire() {
            if (reversal.getOutcome() == null
                    && goal != Reversal.Goal.COMPLETION
                    && submitter.isPartitionResponsive(spend, environment.getMonotonicMillis())) {
                sendAnswer(SettlementOutcome.ofRefusal(RefusalCode.OVERLOADED));
                return;
            }
            sendAnswer(
                    reversal.getOutcome() != null && goal == Reversal.Goal.FINALITY && !reversal.awaitsReturn()
                            ? Reversal.NOT_FINAL
                            : LedgerOutcomes.UNAVAILABLE);
        }

        private void sendAnswer(SettlementOutcome outcome) {
            if (isAnswered) {
                return;
            }
            isAnswered = true;
            openRequests.free(client);
            reversal.removeRequest(this);
            if (!reversal.hasRequests() && reversal.getState() == Reversal.State.QUEUED) {
                submitter.cancelReversal(reversal, spend);
            } else if (!reversal.hasRequests() && goal == Reversal.Goal.COMPLETION) {
                table.removeReversal(reversal);
            }
            call.setOutcome(index, outcome);
        }
    }
}
