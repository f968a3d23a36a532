package org.signonce.client.deferred;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;

/** The coins of the spends that a terminal has seen, for the locks that it has seen last. */
final class SeenCoins {
    private static final int MAX_LOCKS = 100_000;

    /** A lock with more gaps counts as seen up to its highest coin, which an honest wallet never goes below. */
    private static final int MAX_INTERVALS = 256;

    private final SequencedMap<Hash, IntervalSet> rangesByLockId = new LinkedHashMap<>();

    boolean overlaps(Spend spend) {
        return spend.inputs().stream().anyMatch(input -> getRanges(input).overlaps(input.offset(), input.end()));
    }

    void add(List<Input> inputs) {
        for (Input input : inputs) {
            IntervalSet ranges = getRanges(input).add(input.offset(), input.end());
            rangesByLockId.putLast(
                    input.lockId(),
                    ranges.getIntervalCount() > MAX_INTERVALS
                            ? IntervalSet.ofBounds(0, ranges.getHighestEnd())
                            : ranges);
            if (rangesByLockId.size() > MAX_LOCKS) {
                rangesByLockId.pollFirstEntry();
            }
        }
    }

    int getLockCount() {
        return rangesByLockId.size();
    }

    /** Adding the result restores the ranges and the order of their locks. */
    Stream<Input> streamRanges() {
        return rangesByLockId.entrySet().stream().flatMap(entry -> {
            IntervalSet ranges = entry.getValue();
            return IntStream.range(0, ranges.getIntervalCount())
                    .mapToObj(index -> new Input(
                            entry.getKey(), ranges.getStart(index), ranges.getEnd(index) - ranges.getStart(index)));
        });
    }

    private IntervalSet getRanges(Input input) {
        return rangesByLockId.getOrDefault(input.lockId(), IntervalSet.EMPTY);
    }
}
