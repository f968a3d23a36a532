package org.signonce.gateway.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.signonce.gateway.GatewayConfig;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Gathers payments into batches. One that finds the batcher idle leaves in the same turn of the event loop. Under load a
 * batch leaves once per interval or when it is full, and waits longer while several earlier batches are unfinished:
 * larger batches spread the fixed costs of messages, signatures and fsyncs further, which raises capacity when it is
 * short. See journal/gateway-batching.md.
 */
final class PaymentBatcher {
    private static final int MAX_RUNNING_BATCHES = 3;
    private static final long MAX_INTERVAL_NANOS = 25_000_000;

    private final Environment environment;
    private final int maxBatchSize;
    private final long minIntervalNanos;
    private final BiConsumer<List<PaymentAttempt>, Runnable> consumer;
    private List<PaymentAttempt> attempts = new ArrayList<>();
    private Cancellable timer = Cancellable.NONE;
    private long lastFlushNanos;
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
        long intervalNanos = runningBatchCount < MAX_RUNNING_BATCHES
                ? minIntervalNanos
                : Math.max(minIntervalNanos, MAX_INTERVAL_NANOS);
        long delayNanos = Math.max(0, lastFlushNanos + intervalNanos - environment.getMonotonicNanos());
        timer.cancel();
        timer = environment.schedule(Duration.ofNanos(delayNanos), this::flush);
    }

    private void flush() {
        timer.cancel();
        List<PaymentAttempt> batch = attempts;
        attempts = new ArrayList<>(batch.size());
        lastFlushNanos = environment.getMonotonicNanos();
        runningBatchCount++;
        consumer.accept(batch, this::finishBatch);
    }

    private void finishBatch() {
        runningBatchCount--;
        if (runningBatchCount == MAX_RUNNING_BATCHES - 1 && !attempts.isEmpty()) {
            scheduleFlush();
        }
    }
}
