package org.signonce.checker;

import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ObjLongConsumer;
import org.signonce.checker.wire.LedgerEntry;

/** The ledger entries about bonds, claims, the policy and bank references, which concern no single owner. Thread-safe. */
final class NetworkEntries {
    private record Position(long height, int partition, long order) {}

    private final Map<Position, LedgerEntry> entries =
            new ConcurrentSkipListMap<>(Comparator.comparingLong(Position::height)
                    .thenComparingInt(Position::partition)
                    .thenComparingLong(Position::order));

    void addEntry(LedgerEntry entry, int partition, long height, long order) {
        entries.put(new Position(height, partition, order), entry);
    }

    /** Passes each entry and its height to {@code consumer}. */
    void forEachInOrder(ObjLongConsumer<LedgerEntry> consumer) {
        entries.forEach((position, entry) -> consumer.accept(entry, position.height()));
    }
}
