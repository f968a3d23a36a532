package org.signonce.protocol.crypto;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.signonce.ed25519.FixedPointTable;

/** The tables of the keys whose signatures are often verified singly: those of the operators and the ledger. Thread-safe. */
final class KeyTableCache {
    /** A table costs about four verifications, so no pattern of keys adds more than an eighth to their cost. */
    static final int MIN_USE_COUNT = 32;

    /** 18 MB of tables. */
    static final int MAX_TABLE_COUNT = 128;

    private static final int MAX_COUNTED_KEYS = 4096;

    private final Map<Hash, FixedPointTable> tables = new ConcurrentHashMap<>();
    private final Map<Hash, Integer> useCounts = new ConcurrentHashMap<>();

    /** Returns the table of {@code key}, or null if it has none yet. A full map starts again empty. */
    @Nullable
    FixedPointTable recordUse(PublicKey key) {
        Hash point = key.point();
        FixedPointTable table = tables.get(point);
        if (table != null) {
            return table;
        }
        if (useCounts.size() >= MAX_COUNTED_KEYS) {
            useCounts.clear();
        }
        if (useCounts.merge(point, 1, Integer::sum) < MIN_USE_COUNT) {
            return null;
        }
        useCounts.remove(point);
        if (tables.size() >= MAX_TABLE_COUNT) {
            tables.clear();
        }
        return tables.computeIfAbsent(point, FixedPointTable::createForKey);
    }
}
