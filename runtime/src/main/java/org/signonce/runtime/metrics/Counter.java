package org.signonce.runtime.metrics;

/** A monotonically increasing count. Not thread-safe. */
public final class Counter {
    private long value;

    Counter() {}

    public void increment() {
        value++;
    }

    public void add(long amount) {
        value += amount;
    }

    public long getValue() {
        return value;
    }
}
