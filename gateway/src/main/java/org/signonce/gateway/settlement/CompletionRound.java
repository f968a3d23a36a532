package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.client.receiver.CollectionPurpose;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.outbox.CertificateStore;
import org.signonce.gateway.settlement.CompletionBatch.ReversedSpend;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;

/** One attempt to collect and store the certificates of reversed spends of one committee, as one batch. */
final class CompletionRound {
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(2);

    private final Context context;
    private final CompletionWindow.Slot slot;
    private final Consumer<Map<Hash, RetryReason>> callback;
    private final List<CertificateRequest> requests = new ArrayList<>();
    private final Map<Hash, RetryReason> retryReasons = new HashMap<>();
    private int unprovenCount;
    private int answeredCount;
    private long startMillis;
    private int unfinishedCount;

    /** What all rounds of one gateway share. */
    record Context(Environment environment, Receiver receiver, LockFetcher locks, CertificateStore certificates) {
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
        unprovenCount = spends.size();
        for (ReversedSpend spend : spends) {
            context.locks.fetchMissingLocks(spend, locks -> {
                if (locks == null) {
                    retryReasons.put(spend.signedSpend().id(), RetryReason.UNANSWERED);
                } else {
                    requests.add(new CompletionRequest(new Payment(spend.signedSpend(), locks)));
                }
                if (--unprovenCount == 0) {
                    collectVotes();
                }
            });
        }
    }

    private void collectVotes() {
        startMillis = context.environment.getMonotonicMillis();
        unfinishedCount = requests.size();
        if (requests.isEmpty()) {
            finishRequests(0);
        } else {
            context.receiver.collectCertificates(
                    requests, CollectionPurpose.COMPLETION, VOTE_TIMEOUT, this::storeCertified);
        }
    }

    private void storeCertified(List<CertificateRequest> decided) {
        List<CertificateRequest> certified = new ArrayList<>();
        for (CertificateRequest request : decided) {
            RefusalCode refusal = request.getRefusal();
            if (refusal == null) {
                certified.add(request);
            } else if (refusal.isRetryable()) {
                retryReasons.put(
                        request.getPayment().id(),
                        isContested(request) ? RetryReason.CONTESTED : RetryReason.UNANSWERED);
            } else {
                context.getAbandonedCounter(refusal).increment();
            }
        }
        context.certificates.storeCertificates(certified, (stored, isDurable) -> {
            if (!isDurable) {
                stored.forEach(request -> retryReasons.put(request.getPayment().id(), RetryReason.UNANSWERED));
            }
            finishRequests(stored.size());
        });
        if (certified.size() < decided.size()) {
            finishRequests(decided.size() - certified.size());
        }
    }

    private boolean isContested(CertificateRequest request) {
        Committee committee = findCommittee(request);
        return committee != null
                && request.getFinalRefusalCount() >= Math.max(1, committee.size() - committee.threshold());
    }

    private @Nullable Committee findCommittee(CertificateRequest request) {
        return context.receiver
                .getRegistry()
                .findCommittee(request.getPayment().spend().committeeId());
    }

    private void finishRequests(int count) {
        unfinishedCount -= count;
        if (unfinishedCount == 0) {
            slot.release();
            callback.accept(retryReasons);
        }
    }

    private final class CompletionRequest extends CertificateRequest {
        CompletionRequest(Payment payment) {
            super(payment, 0);
        }

        /** A quorum of answers shows the guarantors' latency even if they are refusals. */
        @Override
        protected void onFinalAnswer(int answerCount) {
            Committee committee = findCommittee(this);
            if (committee == null || answerCount != committee.threshold()) {
                return;
            }
            if (answeredCount++ == 0) {
                slot.recordLatency(context.environment.getMonotonicMillis() - startMillis);
            }
            if (answeredCount == requests.size()) {
                slot.release();
            }
        }
    }
}
