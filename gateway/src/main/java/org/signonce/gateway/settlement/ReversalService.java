package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.group.MerchantRegistry;
import org.signonce.gateway.group.RecentSpends;
import org.signonce.gateway.outbox.CertificateStore;
import org.signonce.gateway.outbox.Outbox;
import org.signonce.gateway.payment.AdmissionControl;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.gateway.payment.FairShareLimiter;
import org.signonce.gateway.settlement.CompletionBatch.ReversedSpend;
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
import org.signonce.runtime.rpc.Endpoint;

/**
 * Reverses payments and completes voided spends, independently of the transport. Used on the event loop.
 *
 * <p>A request is authorized and admitted, joins the {@link Reversal} of its spend, which lists the states, and waits for
 * its answer. Each method passes one outcome per request to its callback, possibly inside the call, and at the latest
 * after {@link ReversalLimits#REQUEST_TIMEOUT}.
 */
public final class ReversalService {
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
            Authorizer authorizer,
            Supplier<SigningKey> reversalKey,
            LedgerClient ledger,
            Receiver receiver,
            CertificateStore certificates,
            Outbox completionOutbox,
            AdmissionControl admission,
            RecentSpends recentSpends,
            MerchantRegistry merchants,
            ReleaseService releases,
            List<List<Endpoint>> otherGroups) {}

    public ReversalService(Environment environment, Dependencies dependencies) {
        this.environment = environment;
        this.dependencies = dependencies;
        this.table = new ReversalTable(environment);
        var roundContext = new CompletionRound.Context(
                environment,
                dependencies.receiver,
                dependencies.ledger,
                new LockFetcher(dependencies.ledger),
                dependencies.certificates,
                dependencies.releases,
                dependencies.otherGroups.stream()
                        .map(gateways -> new CompletionForwarder(environment, gateways))
                        .toList());
        this.completer = new SpendCompleter(
                dependencies.networkId, roundContext, dependencies.completionOutbox, dependencies.admission, table);
        this.submitter = new ReversalSubmitter(environment, dependencies, table, completer);
    }

    /** Starts the completion outbox. */
    public void start() {
        completer.start();
    }

    /**
     * Refuses each spend that is not of its named tap, and answers any other once its reversal has the ledger's receipt and
     * its completion is durably queued. If one awaits finality and too few guarantors answer in time, the outcome is {@code
     * REVERSAL_NOT_FINAL}, and the money returns all the same.
     */
    void reverseTaps(List<NamedReversal> reversals, Consumer<List<SettlementOutcome>> callback) {
        completer.reclaimSpace();
        Call call = new Call(reversals.size(), callback);
        for (int index = 0; index < reversals.size(); index++) {
            NamedReversal named = reversals.get(index);
            ReversalRequest request = named.request();
            Validation validation = named.matchesSpend()
                    ? dependencies.authorizer.checkPayee(
                            request.credential(), request.signedSpend().spend())
                    : Validation.ofRefusal(RefusalCode.WRONG_PAYMENT_ID);
            Reversal.Goal goal = named.awaitsFinality() ? Reversal.Goal.FINALITY : Reversal.Goal.REVERSAL;
            call.addRequest(
                    index,
                    validation,
                    request.credential().merchant(),
                    goal,
                    new ReversedSpend(request.signedSpend(), request.locks()));
        }
        call.startTimer();
    }

    /**
     * Queues the completion of each spend that the ledger has voided and holds no certificate for. Any caller may ask,
     * because the certificate can only credit the owner. The outcome is the spend's state on the ledger.
     */
    public void completeSpends(
            long connectionId, List<CompletionRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        completer.reclaimSpace();
        Call call = new Call(requests.size(), callback);
        for (int index = 0; index < requests.size(); index++) {
            CompletionRequest request = requests.get(index);
            Validation validation = Validation.require(
                    completer.hasSpareCapacity(request.signedSpend().spend().committeeId()), RefusalCode.UNAVAILABLE);
            call.addRequest(
                    index,
                    validation,
                    connectionId,
                    Reversal.Goal.COMPLETION,
                    new ReversedSpend(request.signedSpend(), request.locks()));
        }
        call.startTimer();
    }

    /** The requests of one call, which share an answer and a timer. */
    private final class Call {
        private final SettlementOutcome[] outcomes;
        private final Consumer<List<SettlementOutcome>> callback;
        private final List<Request> admitted = new ArrayList<>();
        private Cancellable timer = Cancellable.NONE;
        private int unansweredCount;

        Call(int requestCount, Consumer<List<SettlementOutcome>> callback) {
            this.outcomes = new SettlementOutcome[requestCount];
            this.callback = callback;
            this.unansweredCount = requestCount;
        }

        void addRequest(int index, Validation validation, Object client, Reversal.Goal goal, ReversedSpend spend) {
            if (validation instanceof Validation.Refused(RefusalCode code)) {
                setOutcome(index, SettlementOutcome.ofRefusal(code));
                return;
            }
            Reversal reversal = table.findReversal(new Reversal.Key(spend.signedSpend()));
            int limit = goal == Reversal.Goal.COMPLETION
                    ? ReversalLimits.MAX_ANONYMOUS_BACKLOG
                    : ReversalLimits.MAX_OPEN_REQUESTS;
            if (reversal == null && !dependencies.completionOutbox.isWritable()) {
                setOutcome(index, LedgerOutcomes.UNAVAILABLE);
            } else if ((reversal == null && table.isFull()) || !openRequests.tryAcquire(client, limit)) {
                setOutcome(index, SettlementOutcome.ofRefusal(RefusalCode.OVERLOADED));
            } else {
                if (reversal == null) {
                    reversal = new Reversal(spend, dependencies.ledger.getRouting());
                    table.addReversal(reversal);
                    submitter.queueReversal(reversal);
                } else if (goal != Reversal.Goal.COMPLETION
                        && reversal.getGoal() == Reversal.Goal.COMPLETION
                        && reversal.getState().compareTo(Reversal.State.SUBMITTING) > 0) {
                    // A wallet's completion submits no operation, so the group does not know this reversal yet.
                    dependencies.recentSpends.addReversals(
                            List.of(spend.signedSpend().spend()));
                }
                Request request = new Request(this, index, client, goal, reversal);
                admitted.add(request);
                reversal.addRequest(goal, request);
                request.run();
            }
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
        private boolean isAnswerScheduled;
        private boolean isAnswered;

        Request(Call call, int index, Object client, Reversal.Goal goal, Reversal reversal) {
            this.call = call;
            this.index = index;
            this.client = client;
            this.goal = goal;
            this.reversal = reversal;
        }

        @Override
        public void run() {
            SettlementOutcome outcome = reversal.getOutcome();
            if (outcome == null || isAnswerScheduled) {
                return;
            }
            long nowMillis = environment.getMonotonicMillis();
            if (goal == Reversal.Goal.COMPLETION && outcome.refusal() == null) {
                // The amounts are for the merchant only.
                sendAnswer(SettlementOutcome.ofState(outcome.state()));
            } else if (goal != Reversal.Goal.FINALITY
                    || !outcome.isReversed()
                    || reversal.getFinalMillis() <= nowMillis) {
                sendAnswer(outcome);
            } else if (reversal.isMarked()) {
                isAnswerScheduled = true;
                environment.schedule(
                        Duration.ofMillis(reversal.getFinalMillis() - nowMillis), () -> sendAnswer(outcome));
            } else if (reversal.getState() == Reversal.State.FINISHED
                    || openRequests.getTotalCount() > ReversalLimits.MAX_OPEN_REQUESTS / 2) {
                // Requests that wait for marks must not keep a new reversal from the ledger.
                sendAnswer(Reversal.NOT_FINAL);
            }
        }

        void expire() {
            sendAnswer(reversal.getOutcome() == null ? LedgerOutcomes.UNAVAILABLE : Reversal.NOT_FINAL);
        }

        private void sendAnswer(SettlementOutcome outcome) {
            if (isAnswered) {
                return;
            }
            isAnswered = true;
            openRequests.release(client);
            reversal.removeRequest(this);
            if (!reversal.hasRequests() && reversal.getState() == Reversal.State.QUEUED) {
                submitter.cancelReversal(reversal);
            } else if (!reversal.hasRequests() && reversal.getState() == Reversal.State.WAITING) {
                completer.cancelFinalityCheck(reversal);
            }
            call.setOutcome(index, outcome);
        }
    }
}
