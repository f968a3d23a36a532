package org.signonce.runtime;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** Capped exponential backoff with jitter: each delay is between half of the current limit and the limit. */
public final class Backoff {
    private final long initialNanos;
    private final long maxNanos;
    private final RandomGenerator random;
    private long limitNanos;

    public Backoff(Duration initialDelay, Duration maxDelay, RandomGenerator random) {
        if (!initialDelay.isPositive() || maxDelay.compareTo(initialDelay) < 0) {
            throw new IllegalArgumentException(
                    "expected 0 < initialDelay <= maxDelay, got %s and %s".formatted(initialDelay, maxDelay));
        }
        this.initialNanos = initialDelay.toNanos();
        this.maxNanos = maxDelay.toNanos();
        this.random = random;
        this.limitNanos = initialNanos;
    }

    /** Returns the delay before the next attempt and doubles the limit. */
    public Duration nextDelay() {
        long delayNanos = random.nextLong(limitNanos / 2, limitNanos + 1);
        limitNanos = Math.min(maxNanos, limitNanos * 2);
        return Duration.ofNanos(delayNanos);
    }

    /** Restores the initial limit after a successful attempt. */
    public void reset() {
        limitNanos = initialNanos;
    }
}
