package org.signonce.simulator.common;

import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Counts what really happened in a run, so that a run that tested nothing shows as such. */
public final class Counters {
    private final Map<String, Long> counts = new TreeMap<>();

    public void increment(String name) {
        add(name, 1);
    }

    /** Increments the counter {@code prefix.value}. */
    public void increment(String prefix, Enum<?> value) {
        increment(prefix + "." + value.name().toLowerCase(Locale.ROOT));
    }

    public void add(String name, long amount) {
        counts.merge(name, amount, Long::sum);
    }

    public Map<String, Long> toMap() {
        return Collections.unmodifiableMap(counts);
    }
}
