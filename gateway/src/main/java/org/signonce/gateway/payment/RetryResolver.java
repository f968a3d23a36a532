package org.signonce.gateway.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.CollectionResult;
import org.signonce.gateway.admission.FairShareLimiter;
import org.signonce.gateway.replication.PaymentIdDecider;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.SpendVerdict;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Turns a refusal that the retry of an accepted payment can meet into an outcome, with one ledger query. Guarantors forget the IDs
 * of old spends, locks expire, operators lie or are convicted, floors rise and merchants replace keys.
 *
 * <p>A refusal is final only with a positive fact: a ledger record, or the operators' {@linkplain CollectionResult.Refused#isProven
 * proof}. Otherwise the outcome is {@code PENDING} with the code as its reason, because any gateway may hold the certificate.
 * A query is sent after its submission has arrived, so it shows every reversal that was answered before. See docs/refusals.md.
 */
public final class RetryResolver {
    /** Bounds what races cost a ledger partition. Each call carries up to {@link LedgerMethods#MAX_QUERY_ITEMS} spends. */
    private static final int MAX_CALLS_PER_PARTITION = 2;

    private static final int MAX_LOOKUPS_PER_PARTITION = 1024;

    private static final Set<RefusalCode> STATE_REFUSALS = Set.of(
            RefusalCode.CONFLICT,
            RefusalCode.LOCK_EXPIRED,
            RefusalCode.INSUFFICIENT_VOTES,
            RefusalCode.AMOUNT_LIMIT_EXCEEDED,
            RefusalCode.REVERSAL_KEY_UNREGISTERED);

    private final Environment environment;
    private final LedgerClient ledger;
    private final PaymentIdDecider paymentIds;
    private final Map<Integer, PartitionQueue> queuesByPartition = new HashMap<>();

    /** {@code ledger} must make one attempt per call. */
    public RetryResolver(Environment environment, LedgerClient ledger, PaymentIdDecider paymentIds) {
        this.environment = environment;
        this.ledger = ledger;
        this.paymentIds = paymentIds;
    }

    boolean needsResolution(RefusalCode refusal) {
        return refusal == RefusalCode.REVERSED || STATE_REFUSALS.contains(refusal);
    }

    /**
     * Passes the outcome of an authorized {@code request} to {@code callback} once, possibly inside this call. The wait
     * for the ledger takes at most half of the time until {@code deadlineMillis}, so that the answer arrives in time.
     *
     * @param isProven whether {@code refusal} is final unless the ledger has paid the spend
     */
    void resolveRefusal(
            PaymentRequest request,
            RefusalCode refusal,
            boolean isProven,
            long deadlineMillis,
            Consumer<PaymentOutcome> callback) {
        PaymentOutcome outcome = isProven ? PaymentOutcome.ofRefusal(refusal) : PaymentOutcome.ofPending(refusal);
        resolveOutcome(request, outcome, deadlineMillis, callback);
    }

    /** Like {@link #resolveRefusal}. The result is {@code outcome} unless the ledger has a record that decides the spend. */
    void resolveOutcome(
            PaymentRequest request, PaymentOutcome outcome, long deadlineMillis, Consumer<PaymentOutcome> callback) {
        int partition = ledger.getRouting().getSpendPartition(request.payment().spend());
        PartitionQueue queue = queuesByPartition.computeIfAbsent(partition, _ -> new PartitionQueue());
        long nowMillis = environment.getMonotonicMillis();
        new Lookup(queue, request, outcome, nowMillis + (deadlineMillis - nowMillis) / 2, callback).start();
    }

    /** One refused request, until its outcome. */
    private final class Lookup {
        private final PartitionQueue queue;
        private final SignedSpend signedSpend;
        private final Object client;
        private final boolean needsCertificate;
        private final long deadlineMillis;
        private final Consumer<PaymentOutcome> callback;

        /** Applies unless a further answer arrives in time. */
        private PaymentOutcome defaultOutcome;

        private Cancellable timer = Cancellable.NONE;
        private boolean isFinished;

        Lookup(
                PartitionQueue queue,
                PaymentRequest request,
                PaymentOutcome defaultOutcome,
                long deadlineMillis,
                Consumer<PaymentOutcome> callback) {
            GatewayCredential credential = request.credential();
            this.queue = queue;
            this.signedSpend = request.payment().signedSpend();
            // Callers without a credential are together one client.
            this.client = credential == null ? queue : credential.merchant();
            this.needsCertificate = credential == null && request.includeCertificate();
            this.defaultOutcome = defaultOutcome;
            this.deadlineMillis = deadlineMillis;
            this.callback = callback;
        }

        void start() {
            long waitMillis = deadlineMillis - environment.getMonotonicMillis();
            if (waitMillis <= 0 || !queue.limiter.tryAcquire(client, MAX_LOOKUPS_PER_PARTITION)) {
                callback.accept(defaultOutcome);
                return;
            }
            timer = environment.schedule(Duration.ofMillis(waitMillis), () -> finish(defaultOutcome));
            queue.queueLookup(this);
        }

        void applyVerdict(SpendVerdict verdict) {
            RefusalCode reason = defaultOutcome.reason();
            switch (verdict) {
                case PAID -> {
                    if (needsCertificate && defaultOutcome.code() != null) {
                        // The wallet trusts no acceptance without a certificate. The reason makes it ask the ledger
                        // itself.
                        finish(PaymentOutcome.ofPending(defaultOutcome.code()));
                    } else {
                        acceptIfPaymentIdIsDecided();
                    }
                }
                case REVERSED -> finish(PaymentOutcome.ofRefusal(RefusalCode.REVERSED));
                case CONSUMED -> finish(PaymentOutcome.ofRefusal(RefusalCode.CONFLICT));
                case RECLAIMED -> finish(PaymentOutcome.ofRefusal(RefusalCode.LOCK_EXPIRED));
                case INVALID_SIGNATURE -> finish(PaymentOutcome.ofRefusal(RefusalCode.INVALID_SIGNATURE));
                // A retryable refusal concerns only this attempt, so it needs no fact.
                case UNDECIDED ->
                    finish(reason != null && reason.isRetryable() ? PaymentOutcome.ofRefusal(reason) : defaultOutcome);
            }
        }

        /** The owner may have settled this spend, beside the one that the gateways accepted for its payment ID. */
        private void acceptIfPaymentIdIsDecided() {
            defaultOutcome = PaymentOutcome.PENDING;
            if (!signedSpend.spend().isMerchantPayment()) {
                finish(PaymentOutcome.ACCEPTED);
            } else if (!isFinished) {
                long homeDeadlineMillis = (environment.getMonotonicMillis() + deadlineMillis) / 2;
                paymentIds.decidePaymentId(signedSpend.spend(), homeDeadlineMillis, decision -> {
                    switch (decision) {
                        case THIS_SPEND -> finish(PaymentOutcome.ACCEPTED);
                        case OTHER_SPEND -> finish(PaymentOutcome.ofRefusal(RefusalCode.WRONG_PAYMENT_ID));
                        case UNASSIGNED, UNDECIDED -> acceptIfSubmittedByGateway();
                    }
                });
            }
        }

        /** A gateway submits a certificate only after the decision, which a silent home or a contested ID cannot repeat. */
        private void acceptIfSubmittedByGateway() {
            if (!isFinished) {
                ledger.getMerchantQueries()
                        .checkSubmittedByGateway(
                                signedSpend.spend(),
                                result -> finish(
                                        result instanceof CallResult.Success<Boolean>(Boolean isFromGateway)
                                                        && isFromGateway
                                                ? PaymentOutcome.ACCEPTED
                                                : PaymentOutcome.PENDING));
            }
        }

        void finish(PaymentOutcome outcome) {
            if (!isFinished) {
                isFinished = true;
                timer.cancel();
                queue.unsentLookups.remove(this);
                queue.limiter.free(client);
                callback.accept(outcome);
            }
        }
    }

    /** The lookups of one ledger partition, whose outage must not hold up the others. */
    private final class PartitionQueue {
        private final SequencedSet<Lookup> unsentLookups = new LinkedHashSet<>();
        private final FairShareLimiter<Object> limiter = new FairShareLimiter<>();
        private int callCount;

        void queueLookup(Lookup lookup) {
            if (!lookup.isFinished && unsentLookups.add(lookup) && unsentLookups.size() == 1) {
                // The other refusals of the same batch join this call.
                environment.execute(this::sendLookups);
            }
        }

        private void sendLookups() {
            while (callCount < MAX_CALLS_PER_PARTITION && !unsentLookups.isEmpty()) {
                List<Lookup> lookups = new ArrayList<>();
                while (lookups.size() < LedgerMethods.MAX_QUERY_ITEMS && !unsentLookups.isEmpty()) {
                    lookups.add(unsentLookups.removeFirst());
                }
                callCount++;
                ledger.getSpendVerdicts(
                        lookups.stream().map(lookup -> lookup.signedSpend).toList(),
                        result -> handleResult(lookups, result));
            }
        }

        private void handleResult(List<Lookup> lookups, CallResult<List<SpendVerdict>> result) {
            callCount--;
            for (int index = 0; index < lookups.size(); index++) {
                Lookup lookup = lookups.get(index);
                if (result instanceof CallResult.Success<List<SpendVerdict>>(List<SpendVerdict> verdicts)) {
                    lookup.applyVerdict(verdicts.get(index));
                } else {
                    lookup.finish(lookup.defaultOutcome);
                }
            }
            sendLookups();
        }
    }
}
