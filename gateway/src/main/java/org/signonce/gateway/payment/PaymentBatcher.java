package org.signonce.gateway.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Gathers payments into batches. One that finds the batcher idle leaves in the same turn of the event loop. Under load a
 * batch leaves once per interval or when it is full, and waits longer while more batches are unfinished than the network's latency explains:
 * larger batches spread the fixed costs of messages, signatures and fsyncs further, which raises capacity when it is
 * short. See journal/gateway-batching.md.
 */
final class PaymentBatcher {
    /** How many batches may be unfinished beyond those that fit in {@link #baseDurationNanos}. */
    private static final int MAX_EXCESS_BATCHES = 3;

    /** The base duration moves by these steps, so it settles where one batch in 20 is faster. */
    private static final long BASE_INCREASE_NANOS = 10_000;

    private static final long BASE_DECREASE_NANOS = 200_000;

    /** Exceeds the round trips between sites, so that lasting congestion does not pass for latency. */
    private static final long MAX_BASE_DURATION_NANOS = 50_000_000;

    private static final long MAX_INTERVAL_NANOS = 25_000_000;

    private final Environment environment;
    private final int maxBatchSize;
    private final long minIntervalNanos;
    private final BiConsumer<List<PaymentAttempt>, Runnable> consumer;
    private List<PaymentAttempt> attempts = new ArrayList<>();
    private Cancellable timer = Cancellable.NONE;
    private long lastFlushNanos;
    private long baseDurationNanos;
    private int runningBatchCount;

    /** {@code consumer} receives each batch, and a task to run once when that batch is finished. */
    PaymentBatcher(Environment environment, GatewayConfig config, BiConsumer<List<PaymentAttempt>, Runnable> consumer) {
        this.environment = environment;
        this.maxBatchSize = config.maxBatchSize();
        this.minIntervalNanos = config.batchIntervalMicros() * 1_000L;
        this.consumer = consumer;
        this.lastFlushNanos = environment.getMonotonicNanos() - minIntervalNanos;
    }

    void add(PaymentAttempt attempt) {
        attempts.add(attempt);
        if (attempts.size() >= maxBatchSize) {
            flush();
        } else if (attempts.size() == 1) {
            scheduleFlush();
        }
    }

    private void scheduleFlush() {
        long intervalNanos = isCongested() ? Math.max(minIntervalNanos, MAX_INTERVAL_NANOS) : minIntervalNanos;
        long delayNanos = Math.max(0, lastFlushNanos + intervalNanos - environment.getMonotonicNanos());
        timer.cancel();
        timer = environment.schedule(Duration.ofNanos(delayNanos), this::flush);
    }

    private void flush() {
        timer.cancel();
        List<PaymentAttempt> batch = attempts;
        attempts = new ArrayList<>(batch.size());
        long startNanos = environment.getMonotonicNanos();
        lastFlushNanos = startNanos;
        runningBatchCount++;
        consumer.accept(batch, () -> finishBatch(environment.getMonotonicNanos() - startNanos));
    }

    private boolean isCongested() {
        return runningBatchCount
                >= MAX_EXCESS_BATCHES + (minIntervalNanos == 0 ? 0 : baseDurationNanos / minIntervalNanos);
    }

    private void finishBatch(long durationNanos) {
        boolean wasCongested = isCongested();
        runningBatchCount--;
        long stepNanos = durationNanos > baseDurationNanos ? BASE_INCREASE_NANOS : -BASE_DECREASE_NANOS;
        baseDurationNanos = Math.clamp(baseDurationNanos + stepNanos, 0, MAX_BASE_DURATION_NANOS);
        if (wasCongested && !isCongested() && !attempts.isEmpty()) {
            scheduleFlush();
        }
    }
}
