package org.signonce.gateway.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.client.receiver.CollectionPurpose;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.GatewayConfig;
import org.signonce.gateway.outbox.CertificateStore;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Accepts payments, independently of the transport. Used on the event loop.
 *
 * <p>A payment is authorized and admitted, joins a batch of its committee, gets its certificate from the {@link
 * Receiver}, and is accepted once the outbox holds that certificate on two gateways. A certificate that forms after the
 * payment was refused or timed out is discarded.
 */
public final class PaymentService {
    private static final int MAX_TIMEOUT_MILLIS = 10_000;
    /** Deadlines within one batch are checked at most this often. */
    private static final long DEADLINE_RESOLUTION_MILLIS = 5;

    private final Environment environment;
    private final GatewayConfig config;
    private final Authorizer authorizer;
    private final AdmissionControl admission;
    private final Receiver receiver;
    private final CertificateStore certificates;
    private final RecentReversals reversals;
    private final ReversalKeyCache reversalKeys;
    private final PaymentMetrics metrics;
    private final AttemptTable attempts = new AttemptTable();
    private final Map<Integer, PaymentBatcher> batchersByCommittee = new HashMap<>();
    private final Map<Integer, PaymentBatcher> suspectBatchersByCommittee = new HashMap<>();
    private boolean isStopping;

    public PaymentService(
            Environment environment,
            GatewayConfig config,
            Authorizer authorizer,
            AdmissionControl admission,
            Receiver receiver,
            CertificateStore certificates,
            RecentReversals reversals,
            ReversalKeyCache reversalKeys) {
        this.environment = environment;
        this.config = config;
        this.authorizer = authorizer;
        this.admission = admission;
        this.receiver = receiver;
        this.certificates = certificates;
        this.reversals = reversals;
        this.reversalKeys = reversalKeys;
        this.metrics = new PaymentMetrics(environment.getMetrics());
    }

    /**
     * Passes the outcome of {@code request} to {@code listener} exactly once, possibly inside this call, and at the
     * latest shortly after the request's timeout. The outcome is never {@code IN_PROGRESS}.
     *
     * @param connectionId distinguishes callers that have no credential
     */
    public void submitPayment(long connectionId, PaymentRequest request, PaymentListener listener) {
        long nowMillis = environment.getMonotonicMillis();
        RefusalCode refusal = authorizer.checkPayment(request);
        if (refusal == null && reversals.contains(request.payment().spend())) {
            refusal = RefusalCode.REVERSED;
        }
        if (refusal == null && reversalKeys.isKeyMissing(request.credential(), nowMillis)) {
            refusal = RefusalCode.REVERSAL_KEY_UNREGISTERED;
        }
        if (refusal == null) {
            PaymentAttempt running = attempts.findAttempt(request, nowMillis);
            refusal = running == null
                    ? startAttempt(connectionId, request, listener, nowMillis)
                    : joinAttempt(running, listener);
        }
        if (refusal != null) {
            PaymentOutcome outcome = PaymentOutcome.ofRefusal(refusal);
            metrics.countOutcome(outcome);
            listener.onOutcome(outcome);
        }
    }

    /** Returns false while every new payment is refused as unavailable. */
    public boolean isAdmitting() {
        return !isStopping && certificates.isWritable();
    }

    /** Refuses new payments from now on. Admitted ones continue. */
    public void stopAdmission() {
        isStopping = true;
    }

    private @Nullable RefusalCode joinAttempt(PaymentAttempt attempt, PaymentListener listener) {
        PaymentOutcome outcome = attempt.getOutcome();
        if (outcome == null) {
            return attempt.tryAddListener(listener) ? null : RefusalCode.OVERLOADED;
        }
        attempts.remove(attempt);
        // A stored acceptance is repeated later than it was decided, so the time bound must still allow it.
        listener.onOutcome(outcome.isAccepted() && checkTime(attempt) != null ? PaymentOutcome.PENDING : outcome);
        return null;
    }

    private @Nullable RefusalCode startAttempt(
            long connectionId, PaymentRequest request, PaymentListener listener, long nowMillis) {
        Spend spend = request.payment().spend();
        if (!isAdmitting()) {
            return RefusalCode.UNAVAILABLE;
        }
        RefusalCode refusal = receiver.checkCommittee(spend.committeeId());
        if (refusal != null) {
            return refusal;
        }
        int extraVotes =
                Math.max(request.extraVotes(), spend.amount() >= config.extraVoteAmount() ? config.extraVotes() : 0);
        long deadlineMillis = nowMillis + Math.min(request.timeoutMillis(), MAX_TIMEOUT_MILLIS);
        PaymentAttempt attempt = new PaymentAttempt(request, extraVotes, connectionId, nowMillis, deadlineMillis);
        if (!admission.tryAdmit(attempt)) {
            return RefusalCode.OVERLOADED;
        }
        attempt.tryAddListener(listener);
        attempts.add(attempt);
        (attempt.isSuspect ? suspectBatchersByCommittee : batchersByCommittee)
                .computeIfAbsent(spend.committeeId(), _ -> new PaymentBatcher(environment, config, this::startBatch))
                .add(attempt);
        return null;
    }

    private void startBatch(List<PaymentAttempt> admitted, Runnable onFinished) {
        metrics.recordBatchSize(admitted.size());
        long nowMillis = environment.getMonotonicMillis();
        long latestDeadlineMillis = nowMillis;
        Receiver.TimeCheck timeCheck = createTimeCheck();
        List<PaymentAttempt> batch = new ArrayList<>(admitted.size());
        for (PaymentAttempt attempt : admitted) {
            RefusalCode refusal = timeCheck.checkPayment(attempt.getPayment());
            if (refusal == null) {
                batch.add(attempt);
                latestDeadlineMillis = Math.max(latestDeadlineMillis, attempt.deadlineMillis);
            } else {
                endAttempt(attempt, PaymentOutcome.ofRefusal(refusal), nowMillis);
            }
        }
        if (batch.isEmpty()) {
            onFinished.run();
        } else {
            RunningBatch running = new RunningBatch(batch, onFinished);
            running.expireAttempts();
            receiver.collectCertificates(
                    batch,
                    CollectionPurpose.ACCEPTANCE,
                    Duration.ofMillis(latestDeadlineMillis - nowMillis),
                    decided -> storeCertified(decided, running));
        }
    }

    private void storeCertified(List<PaymentAttempt> decided, RunningBatch running) {
        long nowMillis = environment.getMonotonicMillis();
        Receiver.TimeCheck timeCheck = createTimeCheck();
        List<PaymentAttempt> certified = new ArrayList<>(decided.size());
        for (PaymentAttempt attempt : decided) {
            RefusalCode refusal =
                    attempt.getRefusal() == null ? timeCheck.checkPayment(attempt.getPayment()) : attempt.getRefusal();
            if (attempt.getOutcome() != null || nowMillis >= attempt.deadlineMillis) {
                endAttempt(attempt, attempt.getTimeoutOutcome(), nowMillis);
            } else if (refusal != null) {
                endAttempt(attempt, PaymentOutcome.ofRefusal(refusal), nowMillis);
            } else {
                metrics.recordQuorumLatency(nowMillis - attempt.startMillis);
                attempt.isStored = true;
                certified.add(attempt);
            }
        }
        running.countEnded(decided.size() - certified.size());
        certificates.storeCertificates(certified, (stored, isDurable) -> {
            acceptStored(stored, isDurable);
            running.countEnded(stored.size());
        });
    }

    private void acceptStored(List<PaymentAttempt> stored, boolean isDurable) {
        long nowMillis = environment.getMonotonicMillis();
        Receiver.TimeCheck timeCheck = createTimeCheck();
        for (PaymentAttempt attempt : stored) {
            PaymentOutcome outcome = PaymentOutcome.PENDING;
            if (isDurable && timeCheck.checkPayment(attempt.getPayment()) == null) {
                outcome = attempt.request.includeCertificate()
                        ? PaymentOutcome.ofCertificate(Objects.requireNonNull(attempt.getCertificate()))
                        : PaymentOutcome.ACCEPTED;
            }
            endAttempt(attempt, outcome, nowMillis);
        }
    }

    /** Ends the work on {@code attempt}. Its deadline may already have given it another outcome. */
    private void endAttempt(PaymentAttempt attempt, PaymentOutcome outcome, long nowMillis) {
        if (attempt.getOutcome() == null) {
            deliverOutcome(attempt, outcome, nowMillis);
        }
        admission.release(attempt, outcome, nowMillis);
    }

    private void deliverOutcome(PaymentAttempt attempt, PaymentOutcome outcome, long nowMillis) {
        long latencyMillis = nowMillis - attempt.startMillis;
        metrics.countOutcome(outcome);
        if (outcome.isAccepted()) {
            metrics.recordAcceptLatency(latencyMillis);
        }
        // A request that follows a timeout is a retry and gets a new attempt.
        if (attempt.finish(outcome) || nowMillis >= attempt.deadlineMillis) {
            attempts.remove(attempt);
        } else {
            attempts.removeLater(attempt, nowMillis);
        }
    }

    private @Nullable RefusalCode checkTime(PaymentAttempt attempt) {
        return createTimeCheck().checkPayment(attempt.getPayment());
    }

    private Receiver.TimeCheck createTimeCheck() {
        return receiver.createTimeCheck(certificates.getBacklogAgeMillis());
    }

    /** Tracks the attempts of one batch to their end, with one timer for all deadlines. */
    private final class RunningBatch {
        private final List<PaymentAttempt> batch;
        private final Runnable onFinished;
        private Cancellable timer = Cancellable.NONE;
        private int runningCount;

        RunningBatch(List<PaymentAttempt> batch, Runnable onFinished) {
            this.onFinished = onFinished;
            this.batch = batch;
            this.runningCount = batch.size();
        }

        void countEnded(int count) {
            runningCount -= count;
            if (runningCount == 0) {
                timer.cancel();
                onFinished.run();
            }
        }

        void expireAttempts() {
            long nowMillis = environment.getMonotonicMillis();
            long nextDeadlineMillis = Long.MAX_VALUE;
            for (PaymentAttempt attempt : batch) {
                if (attempt.getOutcome() == null && attempt.deadlineMillis <= nowMillis) {
                    admission.recordTimeout(attempt, nowMillis);
                    deliverOutcome(attempt, attempt.getTimeoutOutcome(), nowMillis);
                } else if (attempt.getOutcome() == null) {
                    nextDeadlineMillis = Math.min(nextDeadlineMillis, attempt.deadlineMillis);
                }
            }
            if (nextDeadlineMillis != Long.MAX_VALUE) {
                long delayMillis = Math.max(DEADLINE_RESOLUTION_MILLIS, nextDeadlineMillis - nowMillis);
                timer = environment.schedule(Duration.ofMillis(delayMillis), this::expireAttempts);
            }
        }
    }
}
