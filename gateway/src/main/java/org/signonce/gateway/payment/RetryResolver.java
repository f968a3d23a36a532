package org.signonce.gateway.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.CollectionResult;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.group.RecentSpends;
import org.signonce.gateway.group.SpendInspector;
import org.signonce.gateway.outbox.OutboxSearch;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.ledger.CertificateEffect;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Decides whether a refusal is final. Guarantors forget the IDs of old spends, locks expire, operators lie or are convicted,
 * floors rise and merchants replace keys, and each of these refuses the retry of an accepted payment.
 *
 * <p>A refusal is final only if the ledger holds no certificate and none can be on its way from this acquirer, or if more than
 * n - k operators name another spend. That of a payment ID needs a majority of the group, and that of a reversed spend a durable
 * record. Otherwise the outcome is {@code PENDING}.
 *
 * <p>A query is sent after its submission has arrived, so it shows every reversal that was answered before. See
 * journal/retries-of-accepted-payments.md.
 */
public final class RetryResolver {
    /** Bounds what races cost a ledger partition. Each call carries up to {@link LedgerMethods#MAX_QUERY_ITEMS} spends. */
    private static final int MAX_CALLS_PER_PARTITION = 2;

    private static final int MAX_LOOKUPS_PER_PARTITION = 1024;

    /** Who has refused a payment. */
    enum Basis {
        /** This gateway, or at most n - k operators. */
        GATEWAY,
        /** More than n - k operators, with the same code. */
        OPERATORS,
        /** See {@link CollectionResult.Refused#isContradicted}. */
        CONTRADICTION;

        static Basis of(CollectionResult.Refused<?> refused) {
            if (refused.isContradicted()) {
                return CONTRADICTION;
            }
            return refused.isCodeCorroborated() ? OPERATORS : GATEWAY;
        }
    }

    private final Environment environment;
    private final Receiver receiver;
    private final SpendInspector inspector;
    private final OutboxSearch outboxSearch;
    private final LedgerClient ledger;
    private final RecentSpends recentSpends;
    private final Map<Integer, PartitionQueue> queuesByPartition = new HashMap<>();

    /** {@code ledger} must make one attempt per call. */
    public RetryResolver(
            Environment environment,
            LedgerClient ledger,
            RecentSpends recentSpends,
            SpendInspector inspector,
            OutboxSearch outboxSearch,
            Receiver receiver) {
        this.environment = environment;
        this.receiver = receiver;
        this.inspector = inspector;
        this.outboxSearch = outboxSearch;
        this.ledger = ledger;
        this.recentSpends = recentSpends;
    }

    /** A wallet that asks for the certificate of its transfer follows the ledger itself. */
    boolean needsResolution(PaymentRequest request, RefusalCode refusal) {
        if (refusal == RefusalCode.REVERSED) {
            return !recentSpends.hasReversalReceipt(request.payment().spend());
        }
        if (refusal == RefusalCode.WRONG_PAYMENT_ID) {
            return true;
        }
        return (refusal == RefusalCode.CONFLICT
                        || refusal == RefusalCode.LOCK_EXPIRED
                        || refusal == RefusalCode.INSUFFICIENT_VOTES
                        || refusal == RefusalCode.REVERSAL_KEY_UNREGISTERED)
                && (request.credential() != null || !request.includeCertificate());
    }

    /**
     * Passes the outcome of an authorized {@code request} to {@code callback} once, possibly inside this call. The wait
     * for the ledger takes at most half of the time until {@code deadlineMillis}, so that a refusal arrives in time.
     */
    void resolveRefusal(
            PaymentRequest request,
            RefusalCode refusal,
            Basis basis,
            long deadlineMillis,
            Consumer<PaymentOutcome> callback) {
        int partition = ledger.getRouting().getSpendPartition(request.payment().spend());
        PartitionQueue queue = queuesByPartition.computeIfAbsent(partition, _ -> new PartitionQueue());
        queue.addLookup(new Lookup(queue, request, refusal, basis, callback), deadlineMillis);
    }

    /** One refused request, until its outcome. */
    private final class Lookup {
        private final PartitionQueue queue;
        private final PaymentRequest request;
        private final RefusalCode refusal;
        private final Basis basis;

        private final Consumer<PaymentOutcome> callback;
        private Cancellable timer = Cancellable.NONE;
        private boolean isExcludedUnlessSettled;
        private boolean isFinished;

        Lookup(
                PartitionQueue queue,
                PaymentRequest request,
                RefusalCode refusal,
                Basis basis,
                Consumer<PaymentOutcome> callback) {
            this.queue = queue;
            this.basis = basis;
            this.request = request;
            this.refusal = refusal;
            this.callback = callback;
        }

        Spend getSpend() {
            return request.payment().spend();
        }

        /** Callers without a credential are together one client. */
        Object getClient() {
            GatewayCredential credential = request.credential();
            return credential == null ? queue : credential.merchant();
        }

        void start() {
            if (refusal == RefusalCode.WRONG_PAYMENT_ID) {
                resolvePaymentId(
                        () -> queue.queueLookup(this),
                        () -> outboxSearch.excludeSpend(getSpend().id(), isExcluded -> {
                            isExcludedUnlessSettled = isExcluded;
                            queue.queueLookup(this);
                        }));
            } else {
                queue.queueLookup(this);
            }
        }

        /** Returns the outcome without further answers. */
        PaymentOutcome getUnresolvedOutcome() {
            boolean isFinal = refusal == RefusalCode.REVERSED
                    ? basis == Basis.OPERATORS || recentSpends.hasReversalReceipt(getSpend())
                    : basis == Basis.CONTRADICTION && !recentSpends.isCharged(getSpend());
            return isFinal ? PaymentOutcome.ofRefusal(refusal) : PaymentOutcome.PENDING;
        }

        /**
         * Returns null if the ledger knows nothing of the spend. Only a gateway gives a claim priority. Any other claim may be a
         * double spend that its owner has submitted.
         */
        @Nullable
        PaymentOutcome translateDetails(SpendDetails details) {
            if (details.status().reversal() != null) {
                return PaymentOutcome.ofRefusal(RefusalCode.REVERSED);
            }
            return switch (CertificateEffect.of(details.status().certificate())) {
                case PAID -> PaymentOutcome.ACCEPTED;
                case PARTLY_PAID ->
                    details.isClaimFromGateway() || recentSpends.isCharged(getSpend())
                            ? PaymentOutcome.ACCEPTED
                            : PaymentOutcome.ofRefusal(refusal);
                case RETURNED, PARTLY_RETURNED -> PaymentOutcome.ofRefusal(RefusalCode.REVERSED);
                case NONE -> null;
            };
        }

        /** A certificate leaves the outboxes only for the ledger, so the ledger is asked again after them. */
        void handleUnknownSpend() {
            boolean maySucceedLater = refusal == RefusalCode.REVERSED
                    || (refusal == RefusalCode.WRONG_PAYMENT_ID && !isExcludedUnlessSettled)
                    || (refusal == RefusalCode.LOCK_EXPIRED
                            && basis == Basis.GATEWAY
                            && !receiver.isExpiryFinal(request.payment()));
            if (maySucceedLater || basis == Basis.CONTRADICTION || recentSpends.isCharged(getSpend())) {
                finish(getUnresolvedOutcome());
            } else if (isExcludedUnlessSettled) {
                finish(PaymentOutcome.ofRefusal(refusal));
            } else if (!isFinished) {
                inspector.inspectOutboxes(getSpend(), verdict -> {
                    isExcludedUnlessSettled = true;
                    switch (verdict) {
                        case EXCLUDED, EXCLUDED_UNLESS_SETTLED -> queue.queueLookup(this);
                        case CHARGED, UNKNOWN -> finish(PaymentOutcome.PENDING);
                    }
                });
            }
        }

        void acceptIfGroupAllows() {
            Runnable accept = () ->
                    finish(recentSpends.isReversed(getSpend()) ? PaymentOutcome.PENDING : PaymentOutcome.ACCEPTED);
            if (recentSpends.isPaymentIdTaken(getSpend())) {
                resolvePaymentId(accept, () -> finish(PaymentOutcome.PENDING));
            } else {
                accept.run();
            }
        }

        private void resolvePaymentId(Runnable onCharged, Runnable onExcludedUnlessSettled) {
            inspector.inspectPaymentId(getSpend(), verdict -> {
                switch (verdict) {
                    case EXCLUDED -> finish(PaymentOutcome.ofRefusal(RefusalCode.WRONG_PAYMENT_ID));
                    case CHARGED -> onCharged.run();
                    case EXCLUDED_UNLESS_SETTLED -> onExcludedUnlessSettled.run();
                    case UNKNOWN -> finish(PaymentOutcome.PENDING);
                }
            });
        }

        void finish(PaymentOutcome outcome) {
            if (!isFinished) {
                isFinished = true;
                timer.cancel();
                queue.unsentLookups.remove(this);
                queue.limiter.release(getClient());
                callback.accept(outcome);
            }
        }
    }

    /** The lookups of one ledger partition, whose outage must not hold up the others. */
    private final class PartitionQueue {
        private final SequencedSet<Lookup> unsentLookups = new LinkedHashSet<>();
        private final FairShareLimiter<Object> limiter = new FairShareLimiter<>();
        private int callCount;

        void addLookup(Lookup lookup, long deadlineMillis) {
            long waitMillis = (deadlineMillis - environment.getMonotonicMillis()) / 2;
            if (waitMillis <= 0 || !limiter.tryAcquire(lookup.getClient(), MAX_LOOKUPS_PER_PARTITION)) {
                lookup.callback.accept(lookup.getUnresolvedOutcome());
                return;
            }
            lookup.timer = environment.schedule(
                    Duration.ofMillis(waitMillis), () -> lookup.finish(lookup.getUnresolvedOutcome()));
            lookup.start();
        }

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
                ledger.getSpendDetails(
                        lookups.stream().map(Lookup::getSpend).toList(), result -> handleResult(lookups, result));
            }
        }

        private void handleResult(List<Lookup> lookups, CallResult<List<SpendDetails>> result) {
            callCount--;
            List<Lookup> paid = new ArrayList<>();
            for (int index = 0; index < lookups.size(); index++) {
                Lookup lookup = lookups.get(index);
                PaymentOutcome outcome = result instanceof CallResult.Success<List<SpendDetails>>(var details)
                        ? lookup.translateDetails(details.get(index))
                        : lookup.getUnresolvedOutcome();
                if (outcome == null) {
                    lookup.handleUnknownSpend();
                } else if (outcome.isAccepted()) {
                    paid.add(lookup);
                } else {
                    lookup.finish(outcome);
                }
            }
            if (!paid.isEmpty()) {
                acceptIfSigned(paid);
            }
            sendLookups();
        }

        /** Most refusals precede validation, and the ledger's answer covers the spend but not this copy's signature. */
        private void acceptIfSigned(List<Lookup> lookups) {
            @Nullable RefusalCode[] refusals = new RefusalCode[lookups.size()];
            var spends = lookups.stream()
                    .map(lookup -> lookup.request.payment().signedSpend())
                    .toList();
            environment.offload(
                    () -> {
                        SpendValidator.checkOwnerSignatures(spends, refusals);
                        return refusals;
                    },
                    checked -> {
                        for (int index = 0; index < checked.length; index++) {
                            RefusalCode refusal = checked[index];
                            if (refusal == null) {
                                lookups.get(index).acceptIfGroupAllows();
                            } else {
                                lookups.get(index).finish(PaymentOutcome.ofRefusal(refusal));
                            }
                        }
                    });
        }
    }
}
