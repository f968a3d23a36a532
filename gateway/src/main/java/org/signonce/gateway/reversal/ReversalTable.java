package org.signonce.gateway.reversal;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Environment;

/** The reversals that a request may join: those that await the ledger, and the most recently requested of those that it has applied. */
final class ReversalTable {
    private static final long RETENTION_MILLIS = 60_000;

    private record Entry(Reversal reversal, long requestMillis) {}

    private final Environment environment;

    /** In the order of their last requests. */
    private final SequencedMap<Reversal.Key, Entry> entriesByKey = new LinkedHashMap<>();

    ReversalTable(Environment environment) {
        this.environment = environment;
    }

    /** Returns null if the request must start a new reversal. */
    @Nullable
    Reversal findReversal(Reversal.Key key) {
        long minRequestMillis = environment.getMonotonicMillis() - RETENTION_MILLIS;
        while (!entriesByKey.isEmpty()
                && (entriesByKey.firstEntry().getValue().requestMillis < minRequestMillis
                        || entriesByKey.size() > ReversalLimits.MAX_REVERSALS)) {
            entriesByKey.pollFirstEntry();
        }
        Entry entry = entriesByKey.get(key);
        return entry == null ? null : entry.reversal;
    }

    void putReversal(Reversal reversal) {
        entriesByKey.putLast(reversal.key, new Entry(reversal, environment.getMonotonicMillis()));
    }

    void removeReversal(Reversal reversal) {
        entriesByKey.computeIfPresent(reversal.key, (_, entry) -> entry.reversal.equals(reversal) ? null : entry);
    }
}
