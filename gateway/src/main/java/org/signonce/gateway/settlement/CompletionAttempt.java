package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.client.receiver.CollectionPurpose;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.outbox.CertificateStore;
import org.signonce.gateway.settlement.CompletionBatch.ReversedSpend;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.rpc.CallResult;

/** One attempt to collect and store the certificates of a {@link CompletionBatch}. */
final class CompletionAttempt {
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(2);

    private final Metrics metrics;
    private final Receiver receiver;
    private final LedgerClient ledger;
    private final CertificateStore certificates;
    private final Runnable onAnswered;
    private final Consumer<Result> callback;
    private final List<CertificateRequest> requests = new ArrayList<>();
    private final List<ReversedSpend> unanswered = new ArrayList<>();
    private final List<ReversedSpend> contested = new ArrayList<>();
    private int unprovenCount;
    private int runningCount;
    private int answeredCount;

    /**
     * The spends that need another attempt. The others are stored, invalid, or can never get a quorum.
     *
     * @param unanswered too few operators answered
     * @param contested so many operators refused for good that all the others must vote
     */
    record Result(List<ReversedSpend> unanswered, List<ReversedSpend> contested) {}

    /** {@code onAnswered} runs once a quorum of operators has answered for every spend, whether or not it voted. */
    CompletionAttempt(
            Metrics metrics,
            Receiver receiver,
            LedgerClient ledger,
            CertificateStore certificates,
            Runnable onAnswered,
            Consumer<Result> callback) {
        this.onAnswered = onAnswered;
        this.metrics = metrics;
        this.receiver = receiver;
        this.ledger = ledger;
        this.certificates = certificates;
        this.callback = callback;
    }

    static Counter getAbandonedCounter(Metrics metrics, RefusalCode reason) {
        return metrics.getCounter(
                "signonce_gateway_abandoned_completions_total",
                "Reversed spends that got no quorum; their ranges return at the fallback time.",
                "code",
                reason.getExternalName());
    }

    void start(List<ReversedSpend> spends) {
        unprovenCount = spends.size();
        for (ReversedSpend spend : spends) {
            fetchLocks(spend, new ArrayList<>(spend.locks()));
        }
    }

    /** Extends {@code locks} from the ledger until it has one for each input. */
    private void fetchLocks(ReversedSpend reversed, List<ProvenLock> locks) {
        Spend spend = reversed.signedSpend().spend();
        if (locks.size() == spend.inputs().size()) {
            requests.add(new CompletionRequest(new Payment(reversed.signedSpend(), locks)));
            finishFetch();
            return;
        }
        Hash lockId = spend.inputs().get(locks.size()).lockId();
        ledger.getLock(spend.committeeId(), spend.owner(), lockId, result -> {
            if (result instanceof CallResult.Success<LockStatus>(LockStatus status) && status.proof() != null) {
                locks.add(new ProvenLock(status.lock(), status.proof()));
                fetchLocks(reversed, locks);
                return;
            }
            if (!(result instanceof CallResult.Failure<LockStatus> failure && failure.code() == ErrorCode.NOT_FOUND)) {
                unanswered.add(reversed);
            }
            finishFetch();
        });
    }

    private void finishFetch() {
        if (--unprovenCount > 0) {
            return;
        }
        runningCount = requests.size();
        if (requests.isEmpty()) {
            finishRequests(0);
        } else {
            receiver.collectCertificates(requests, CollectionPurpose.COMPLETION, VOTE_TIMEOUT, this::storeCertified);
        }
    }

    private void storeCertified(List<CertificateRequest> decided) {
        List<CertificateRequest> certified = new ArrayList<>();
        for (CertificateRequest request : decided) {
            RefusalCode refusal = request.getRefusal();
            if (refusal == null) {
                certified.add(request);
            } else if (refusal.isRetryable()) {
                (isContested(request) ? contested : unanswered).add(toReversedSpend(request));
            } else {
                getAbandonedCounter(metrics, refusal).increment();
            }
        }
        certificates.storeCertificates(certified, (stored, isDurable) -> {
            if (!isDurable) {
                stored.forEach(request -> unanswered.add(toReversedSpend(request)));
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
        return receiver.getRegistry().findCommittee(request.getPayment().spend().committeeId());
    }

    private void finishRequests(int count) {
        runningCount -= count;
        if (runningCount == 0) {
            callback.accept(new Result(unanswered, contested));
        }
    }

    private static ReversedSpend toReversedSpend(CertificateRequest request) {
        return new ReversedSpend(
                request.getPayment().signedSpend(), request.getPayment().locks());
    }

    private final class CompletionRequest extends CertificateRequest {
        CompletionRequest(Payment payment) {
            super(payment, 0);
        }

        @Override
        protected void onFinalAnswer(int answerCount) {
            Committee committee = findCommittee(this);
            if (committee != null && answerCount == committee.threshold() && ++answeredCount == requests.size()) {
                onAnswered.run();
            }
        }
    }
}
