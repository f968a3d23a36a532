package org.signonce.runtime.metrics;

import java.util.concurrent.atomic.LongAdder;

/** One series of a monotonically increasing count. */
public final class Counter {
    private final LongAdder count = new LongAdder();

    Counter() {}

    public void increment() {
        count.increment();
    }

    public void add(long amount) {
        count.add(amount);
    }

    public long getValue() {
        return count.sum();
    }
}
