package org.signonce.testkit.report;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Thread-safe counts by snake_case name. A name that starts with {@code max_} holds a maximum instead of a sum. */
public final class RunCounters {
    private final Map<String, Long> values = new ConcurrentHashMap<>();

    public void add(String name, long value) {
        values.merge(name, value, name.startsWith("max_") ? Math::max : Long::sum);
    }

    public void increment(String name) {
        add(name, 1);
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
