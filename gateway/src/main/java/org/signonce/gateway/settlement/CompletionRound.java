package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.client.receiver.CollectionPurpose;
import org.signonce.client.receiver.CollectionResult;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.outbox.CertificateStore;
import org.signonce.gateway.settlement.CompletionBatch.ReversedSpend;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.guarantor.ReversalProof;
import org.signonce.protocol.api.ledger.ReversalStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.CallResult;

/** One attempt to mark reversed spends of one committee at its guarantors, and to store their certificates. */
final class CompletionRound {
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(2);

    private final Context context;
    private final CompletionWindow.Slot slot;
    private final Consumer<Map<Hash, RetryReason>> callback;
    private final List<RoundRequest> requests = new ArrayList<>();
    private final Map<Hash, RetryReason> retryReasons = new HashMap<>();

    /** The spends whose supplied lock proofs are invalid, without those proofs. */
    private final List<ReversedSpend> unprovenSpends = new ArrayList<>();

    private int lockFetchCount;
    private int answeredCount;
    private long startMillis;
    private int unfinishedCount;

    /** What all rounds of one gateway share. */
    record Context(
            Environment environment,
            Receiver receiver,
            LedgerClient ledger,
            LockFetcher locks,
            CertificateStore certificates,
            FinalityTracker finality) {
        Counter getAbandonedCounter(RefusalCode reason) {
            return environment
                    .getMetrics()
                    .getCounter(
                            "signonce_gateway_abandoned_completions_total",
                            "Reversed spends that got no quorum; their ranges return at the fallback time.",
                            "code",
                            reason.getExternalName());
        }
    }

    /** Why a spend needs another round. */
    enum RetryReason {
        /** Too few operators answered, or the ledger or the peers did not. */
        UNANSWERED,
        /** So many operators refused for good that all the others must vote. */
        CONTESTED
    }

    /**
     * {@code callback} receives, by ID, the spends that need another round. The others are stored, invalid, or can never
     * get a quorum.
     */
    CompletionRound(Context context, CompletionWindow.Slot slot, Consumer<Map<Hash, RetryReason>> callback) {
        this.context = context;
        this.slot = slot;
        this.callback = callback;
    }

    void start(List<ReversedSpend> spends) {
        context.ledger.proveReversals(
                spends.stream().map(spend -> spend.signedSpend().spend()).toList(), result -> {
                    if (result instanceof CallResult.Success<List<ReversalStatus>>(List<ReversalStatus> statuses)) {
                        lockFetchCount = spends.size();
                        for (int index = 0; index < spends.size(); index++) {
                            fetchLocks(spends.get(index), statuses.get(index));
                        }
                    } else {
                        spends.forEach(
                                spend -> retryReasons.put(spend.signedSpend().id(), RetryReason.UNANSWERED));
                        finishRequests(0);
                    }
                });
    }

    private void fetchLocks(ReversedSpend spend, ReversalStatus reversal) {
        context.locks.fetchMissingLocks(spend, locks -> {
            if (locks == null || reversal.proof() == null) {
                retryReasons.put(spend.signedSpend().id(), RetryReason.UNANSWERED);
            } else {
                requests.add(new RoundRequest(
                        new Payment(spend.signedSpend(), locks),
                        reversal,
                        !spend.locks().isEmpty()));
            }
            if (--lockFetchCount == 0) {
                collectVotes();
            }
        });
    }

    private void collectVotes() {
        startMillis = context.environment.getMonotonicMillis();
        unfinishedCount = requests.size();
        if (requests.isEmpty()) {
            finishRequests(0);
            return;
        }
        List<ReversalProof> proofs = requests.stream()
                .map(request -> Objects.requireNonNull(request.reversal.proof()))
                .distinct()
                .toList();
        context.receiver.collectCertificates(
                requests, new CollectionPurpose.Completion(proofs), VOTE_TIMEOUT, this::storeCertified);
    }

    private void storeCertified(List<CollectionResult<RoundRequest>> decided) {
        List<CollectionResult.Certified<RoundRequest>> certified = new ArrayList<>();
        for (CollectionResult<RoundRequest> result : decided) {
            switch (result) {
                case CollectionResult.Certified<RoundRequest> quorum -> {
                    if (quorum.request().needsCertificate()) {
                        certified.add(quorum);
                    }
                }
                case CollectionResult.Refused<RoundRequest> refused -> handleRefusal(refused);
            }
        }
        context.certificates.storeCertificates(certified, (stored, isDurable) -> {
            if (!isDurable) {
                stored.forEach(request -> retryReasons.put(request.payment.id(), RetryReason.UNANSWERED));
            }
            finishRequests(stored.size());
        });
        if (certified.size() < decided.size()) {
            finishRequests(decided.size() - certified.size());
        }
    }

    private void handleRefusal(CollectionResult.Refused<RoundRequest> refused) {
        RoundRequest request = refused.request();
        if (refused.code().isRetryable()) {
            if (request.needsCertificate() || !request.isMarked) {
                retryReasons.put(
                        request.payment.id(), isContested(refused) ? RetryReason.CONTESTED : RetryReason.UNANSWERED);
            }
        } else if (request.hasSuppliedLocks
                && refused.finalRefusalCount() == 0
                && refused.code() != RefusalCode.INVALID_SIGNATURE) {
            unprovenSpends.add(new ReversedSpend(request.payment.signedSpend(), List.of()));
        } else if (request.needsCertificate()) {
            context.getAbandonedCounter(refused.code()).increment();
        }
    }

    private boolean isContested(CollectionResult.Refused<RoundRequest> refused) {
        Committee committee = context.receiver
                .getRegistry()
                .findCommittee(refused.request().payment.spend().committeeId());
        return committee != null
                && refused.finalRefusalCount() >= Math.max(1, committee.size() - committee.threshold());
    }

    private void finishRequests(int count) {
        unfinishedCount -= count;
        if (unfinishedCount > 0) {
            return;
        }
        if (unprovenSpends.isEmpty()) {
            slot.release();
            callback.accept(retryReasons);
        } else {
            new CompletionRound(context, slot, reasons -> {
                        retryReasons.putAll(reasons);
                        callback.accept(retryReasons);
                    })
                    .start(unprovenSpends);
        }
    }

    /** One spend of the round. */
    private final class RoundRequest implements CertificateRequest {
        final Payment payment;
        final ReversalStatus reversal;
        final boolean hasSuppliedLocks;
        boolean isMarked;

        RoundRequest(Payment payment, ReversalStatus reversal, boolean hasSuppliedLocks) {
            this.payment = payment;
            this.reversal = reversal;
            this.hasSuppliedLocks = hasSuppliedLocks;
        }

        /** A spend that was settled before its reversal needs only the marks. */
        boolean needsCertificate() {
            return reversal.status().certificate() == null;
        }

        @Override
        public Payment getPayment() {
            return payment;
        }

        /** A quorum of answers shows the guarantors' latency even if they are refusals. */
        @Override
        public void onQuorumAnswered() {
            isMarked = true;
            context.finality.recordMarks(payment.id());
            if (answeredCount++ == 0) {
                slot.recordLatency(context.environment.getMonotonicMillis() - startMillis);
            }
            if (answeredCount == requests.size()) {
                slot.release();
            }
        }
    }
}
