package org.signonce.testkit.workload;

/** Range checks whose messages name the workload key. */
public final class RangeChecks {
    private RangeChecks() {}

    public static void requireRange(String key, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "%s must be in [%d, %d], got %d".formatted(key, minimum, maximum, value));
        }
    }

    public static void requireRange(String key, double value, double minimum, double maximum) {
        if (!(value >= minimum && value <= maximum)) {
            throw new IllegalArgumentException(
                    "%s must be in [%s, %s], got %s".formatted(key, minimum, maximum, value));
        }
    }

    public static void requireRatio(String key, double value) {
        requireRange(key, value, 0, 1);
    }
}
