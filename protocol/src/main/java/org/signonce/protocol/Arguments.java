package org.signonce.protocol;

/** Argument checks whose messages name the parameter and its value. */
public final class Arguments {
    private Arguments() {}

    public static void requirePositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException(name + " must be positive, got " + value);
        }
    }

    public static void requireNonNegative(String name, long value) {
        if (value < 0) {
            throw new IllegalArgumentException(name + " must be non-negative, got " + value);
        }
    }

    /** Requires {@code min <= value <= max}. */
    public static void requireInRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException("%s must be in [%d, %d], got %d".formatted(name, min, max, value));
        }
    }
}
