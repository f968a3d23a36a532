package org.signonce.guarantor.member;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.KeyRange;

/** At most one {@link CopyPosition} for each key and source node. They outlast the splits, merges and moves of their shards. */
final class CopyPositions {
    private record Entry(KeyRange range, CopyPosition position, long updateMillis) {
        boolean hasSource(String nodeId) {
            return position.source().nodeId().equals(nodeId);
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    void putPosition(KeyRange range, CopyPosition position, long nowMillis) {
        removeKeys(range, position.source().nodeId());
        entries.add(new Entry(range, position, nowMillis));
    }

    /** Returns null unless every key of {@code range} has a position in the same process of {@code sourceNodeId}. */
    @Nullable
    CopyPosition findPosition(KeyRange range, String sourceNodeId) {
        List<Entry> parts = entries.stream()
                .filter(entry -> entry.hasSource(sourceNodeId) && entry.range().overlaps(range))
                .sorted(Comparator.comparingLong(entry -> entry.range().start()))
                .toList();
        CopyPosition combined = null;
        long nextKey = range.start();
        for (Entry part : parts) {
            if (part.range().start() > nextKey
                    || (combined != null
                            && !combined.source().equals(part.position().source()))) {
                return null;
            }
            combined = combined == null ? part.position() : combined.combineWith(part.position());
            nextKey = part.range().end();
        }
        return nextKey >= range.end() ? combined : null;
    }

    boolean isUpdatedAfter(KeyRange range, long thresholdMillis) {
        return entries.stream()
                .anyMatch(entry -> entry.range().overlaps(range) && entry.updateMillis() > thresholdMillis);
    }

    /** Removes the positions of the keys in {@code range}, for every source if {@code sourceNodeId} is null. */
    void removeKeys(KeyRange range, @Nullable String sourceNodeId) {
        for (Entry entry : List.copyOf(entries)) {
            if (entry.range().overlaps(range) && (sourceNodeId == null || entry.hasSource(sourceNodeId))) {
                entries.remove(entry);
                retainKeys(entry, entry.range().start(), range.start());
                retainKeys(entry, range.end(), entry.range().end());
            }
        }
    }

    private void retainKeys(Entry entry, long startKey, long endKey) {
        if (startKey < endKey) {
            entries.add(new Entry(new KeyRange(startKey, endKey), entry.position(), entry.updateMillis()));
        }
    }
}
