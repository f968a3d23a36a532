package org.signonce.gateway.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.gateway.GatewayConfig;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Gathers items into batches. An item that finds the batcher idle leaves in the same turn of the event loop; under load
 * a batch leaves once per interval, or when it is full. See journal/gateway-batching.md.
 */
final class PaymentBatcher<T> {
    private final Environment environment;
    private final int maxBatchSize;
    private final long intervalNanos;
    private final Consumer<List<T>> consumer;
    private List<T> items = new ArrayList<>();
    private Cancellable timer = Cancellable.NONE;
    private long nextFlushNanos;

    PaymentBatcher(Environment environment, GatewayConfig config, Consumer<List<T>> consumer) {
        this.environment = environment;
        this.maxBatchSize = config.maxBatchSize();
        this.intervalNanos = config.batchIntervalMicros() * 1_000L;
        this.consumer = consumer;
        this.nextFlushNanos = environment.getMonotonicNanos();
    }

    void add(T item) {
        items.add(item);
        if (items.size() >= maxBatchSize) {
            timer.cancel();
            flush();
        } else if (items.size() == 1) {
            long delayNanos = Math.max(0, nextFlushNanos - environment.getMonotonicNanos());
            timer = environment.schedule(Duration.ofNanos(delayNanos), this::flush);
        }
    }

    private void flush() {
        List<T> batch = items;
        items = new ArrayList<>(batch.size());
        nextFlushNanos = environment.getMonotonicNanos() + intervalNanos;
        consumer.accept(batch);
    }
}
