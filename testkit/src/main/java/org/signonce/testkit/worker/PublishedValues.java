package org.signonce.testkit.worker;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The encoded values that one worker has published, each once under its own name. Thread-safe. */
final class PublishedValues {
    private final Map<String, byte[]> valuesByName = new HashMap<>();

    synchronized void putValue(String name, byte[] value) {
        if (valuesByName.putIfAbsent(name, value) != null) {
            throw new IllegalStateException("value " + name + " is already published");
        }
        notifyAll();
    }

    /** Returns null if the value is not published within {@code timeout}. */
    synchronized byte @Nullable [] awaitValue(String name, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!valuesByName.containsKey(name) && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return valuesByName.get(name);
    }
}
