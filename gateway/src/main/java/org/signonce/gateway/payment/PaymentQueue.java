package org.signonce.gateway.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Gatherers;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.Environment;

/**
 * The one queue in which the admitted payments of a committee wait. Once per interval it starts a batch of as many as its
 * {@link PaymentWindow} allows; a payment that finds it idle starts at once. In an overload the newest payments go first,
 * so those that start have most of their time left, and the others are refused when theirs runs out.
 */
final class PaymentQueue {
    /** A batch that has run for this many deadlines waits for a lost message, and no longer occupies the window. */
    private static final int ABANDONED_DEADLINES = 2;

    /** A batch's fixed cost equals that of hundreds of payments, so waiting longer pays once batches have several. */
    private static final long MAX_INTERVAL_FACTOR = 3;

    private static final long MIN_RETRY_NANOS = 1_000_000;

    interface Listener {
        /** The listener must pass each attempt of {@code batch} to {@link Batch#finishAttempts} once. */
        void startBatch(Batch batch);

        void refuseAttempt(PaymentAttempt attempt);
    }

    private final Environment environment;
    private final GatewayConfig config;
    private final Listener listener;
    private final PaymentWindow window;
    private final ClientLimiter runningPayments = new ClientLimiter();
    private final SequencedSet<Batch> runningBatches = new LinkedHashSet<>();
    private List<PaymentAttempt> waiting = new ArrayList<>();
    private long nextBatchNanos;
    private boolean isScheduled;

    /** Payments that started together. */
    final class Batch {
        final List<PaymentAttempt> attempts;
        private final long startMillis;
        private int runningCount;

        private Batch(List<PaymentAttempt> attempts, long startMillis) {
            this.attempts = attempts;
            this.startMillis = startMillis;
            this.runningCount = attempts.size();
        }

        /** Frees the part of the window that {@code finished} occupied. No work remains on them. */
        void finishAttempts(List<PaymentAttempt> finished) {
            double acceptedWeight = 0;
            for (PaymentAttempt attempt : finished) {
                releaseAttempt(attempt);
                PaymentOutcome outcome = attempt.getOutcome();
                if (outcome != null && outcome.isAccepted()) {
                    acceptedWeight += window.computeWeight(attempt.deadlineMillis - attempt.permit.startMillis());
                }
            }
            if (acceptedWeight > 0) {
                long nowMillis = environment.getMonotonicMillis();
                window.recordAcceptance(nowMillis, nowMillis - startMillis, acceptedWeight);
            }
            runningCount -= finished.size();
            if (isFinished()) {
                runningBatches.remove(this);
            }
        }

        boolean isFinished() {
            return runningCount == 0;
        }
    }

    PaymentQueue(Environment environment, GatewayConfig config, Listener listener) {
        this.environment = environment;
        this.config = config;
        this.listener = listener;
        this.window = new PaymentWindow(config);
        this.nextBatchNanos = environment.getMonotonicNanos();
    }

    void addAttempt(PaymentAttempt attempt) {
        waiting.add(attempt);
        scheduleBatches();
    }

    /** Returns whether payments have recently waited for the window. */
    boolean isLimiting() {
        return window.isLimiting(environment.getMonotonicMillis(), 0);
    }

    private void scheduleBatches() {
        if (!isScheduled && !waiting.isEmpty()) {
            isScheduled = true;
            long delayNanos = Math.max(0, nextBatchNanos - environment.getMonotonicNanos());
            environment.schedule(Duration.ofNanos(delayNanos), this::startBatches);
        }
    }

    private void startBatches() {

        long nowMillis = environment.getMonotonicMillis();
        int limit = window.computeLimit(nowMillis, computeOldestAgeMillis(nowMillis), runningPayments.getTotalCount());
        long minDeadlineMillis = nowMillis + window.estimateMinLatencyMillis(nowMillis);
        long intervalMillis = MAX_INTERVAL_FACTOR * config.batchIntervalMicros() / 1_000;
        List<PaymentAttempt> started = new ArrayList<>(waiting.size());
        List<PaymentAttempt> refused = new ArrayList<>();
        List<PaymentAttempt> heldBack = new ArrayList<>();
        for (PaymentAttempt attempt : waiting.reversed()) {
            if (attempt.deadlineMillis <= minDeadlineMillis) {
                refused.add(attempt);
            } else if (runningPayments.tryAcquire(attempt.permit, limit)) {
                attempt.occupiesWindow = true;
                started.add(attempt);
            } else {
                window.recordLimiting(nowMillis);
                (attempt.deadlineMillis <= minDeadlineMillis + intervalMillis ? refused : heldBack).add(attempt);
            }
        }
        long intervalNanos = Math.min(MAX_INTERVAL_FACTOR, waiting.size()) * config.batchIntervalMicros() * 1_000L;
        nextBatchNanos =
                environment.getMonotonicNanos() + Math.max(intervalNanos, heldBack.isEmpty() ? 0 : MIN_RETRY_NANOS);
        waiting = new ArrayList<>(heldBack.reversed());
        isScheduled = false;
        scheduleBatches();
        // Of two spends that conflict, the one that arrived first should get the votes.
        started.reversed().stream()
                .gather(Gatherers.windowFixed(config.maxBatchSize()))
                .forEach(attempts -> {
                    Batch batch = new Batch(attempts, nowMillis);
                    runningBatches.add(batch);
                    listener.startBatch(batch);
                });
        refused.forEach(listener::refuseAttempt);
    }

    /** Also frees the window of abandoned batches. */
    private long computeOldestAgeMillis(long nowMillis) {
        while (!runningBatches.isEmpty()) {
            long ageMillis = nowMillis - runningBatches.getFirst().startMillis;
            if (ageMillis < (long) ABANDONED_DEADLINES * config.deadlineMillis()) {
                return ageMillis;
            }
            runningBatches.removeFirst().attempts.forEach(this::releaseAttempt);
        }
        return 0;
    }

    private void releaseAttempt(PaymentAttempt attempt) {
        if (attempt.occupiesWindow) {
            attempt.occupiesWindow = false;
            runningPayments.release(attempt.permit);
        }
    }
}
