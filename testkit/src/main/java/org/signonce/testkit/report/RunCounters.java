package org.signonce.testkit.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Thread-safe counts by snake_case name. A name that starts with {@code max_} holds a maximum instead of a sum. */
public final class RunCounters {
    private static final MathContext DURATION_PRECISION = new MathContext(3, RoundingMode.CEILING);

    private final Map<String, Long> values = new ConcurrentHashMap<>();

    public void add(String name, long value) {
        values.merge(name, value, name.startsWith("max_") ? Math::max : Long::sum);
    }

    public void increment(String name) {
        add(name, 1);
    }

    /** Counts a duration under {@code prefix} and its milliseconds, rounded up to three digits. */
    public void addDuration(String prefix, long durationNanos) {
        increment(prefix + new BigDecimal(Math.ceilDiv(durationNanos, 1_000_000), DURATION_PRECISION).longValue());
    }

    public void addAll(Map<String, Long> counts) {
        counts.forEach(this::add);
    }

    public long getValue(String name) {
        return values.getOrDefault(name, 0L);
    }

    public Map<String, Long> toSortedMap() {
        return new TreeMap<>(values);
    }
}
