package org.signonce.checker;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** A histogram of the time from a tap's acceptance to the seal that confirms it. Thread-safe. */
final class SettlementLags {
    /** A lag is rounded up to this many leading bits, which is by less than 2%. */
    private static final int SIGNIFICANT_BITS = 7;

    private final Map<Long, LongAdder> countsByLagMillis = new ConcurrentHashMap<>();

    void addLag(long lagMillis, long count) {
        long positiveMillis = Math.max(0, lagMillis);
        long step = Math.max(1, Long.highestOneBit(positiveMillis) >> (SIGNIFICANT_BITS - 1));
        countsByLagMillis
                .computeIfAbsent(Math.ceilDiv(positiveMillis, step) * step, _ -> new LongAdder())
                .add(count);
    }

    Map<Long, Long> toSortedMap() {
        Map<Long, Long> counts = new TreeMap<>();
        countsByLagMillis.forEach((lagMillis, count) -> counts.put(lagMillis, count.sum()));
        return counts;
    }
}
