package org.signonce.runtime.simulated;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** A uniformly distributed delay in {@code [min, max]}. */
public record DelayRange(Duration min, Duration max) {
    public DelayRange {
        if (min.isNegative() || max.compareTo(min) < 0) {
            throw new IllegalArgumentException("expected 0 <= min <= max, got min=%s max=%s".formatted(min, max));
        }
    }

    public static DelayRange ofMicros(long minMicros, long maxMicros) {
        return new DelayRange(Duration.ofNanos(minMicros * 1000), Duration.ofNanos(maxMicros * 1000));
    }

    public static DelayRange ofMillis(long minMillis, long maxMillis) {
        return new DelayRange(Duration.ofMillis(minMillis), Duration.ofMillis(maxMillis));
    }

    public long drawNanos(RandomGenerator random) {
        return random.nextLong(min.toNanos(), max.toNanos() + 1);
    }
}
