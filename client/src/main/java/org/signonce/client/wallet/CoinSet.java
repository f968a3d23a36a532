package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.crypto.Hash;

/** A growing set of coins of several locks, which assigns each coin to the first range that contains it. */
final class CoinSet {
    /** For each lock, the ends of disjoint intervals by their starts. */
    private final Map<Hash, NavigableMap<Long, Long>> intervalsByLock = new HashMap<>();

    /** Returns the coins that the ledger has consumed. */
    static CoinSet ofSettledCoins(WalletState state) {
        CoinSet coins = new CoinSet();
        state.locks.values().forEach(held -> coins.addIntervals(held.id, held.settledRanges));
        return coins;
    }

    void addIntervals(Hash lockId, IntervalSet intervals) {
        for (int index = 0; index < intervals.getIntervalCount(); index++) {
            add(new Input(lockId, intervals.getStart(index), intervals.getEnd(index) - intervals.getStart(index)));
        }
    }

    /** Adds {@code range} and returns its parts that were not in the set. */
    List<Input> add(Input range) {
        NavigableMap<Long, Long> intervals = intervalsByLock.computeIfAbsent(range.lockId(), _ -> new TreeMap<>());
        Map.Entry<Long, Long> previous = intervals.floorEntry(range.offset());
        long start = previous != null && previous.getValue() >= range.offset() ? previous.getKey() : range.offset();
        NavigableMap<Long, Long> overlapped = intervals.subMap(start, true, range.end(), true);
        List<Input> added = new ArrayList<>();
        long offset = range.offset();
        for (Map.Entry<Long, Long> interval : overlapped.entrySet()) {
            if (offset < interval.getKey()) {
                added.add(new Input(range.lockId(), offset, interval.getKey() - offset));
            }
            offset = interval.getValue();
        }
        if (offset < range.end()) {
            added.add(new Input(range.lockId(), offset, range.end() - offset));
        }
        overlapped.clear();
        intervals.put(start, Math.max(offset, range.end()));
        return added;
    }

    /** Adds {@code ranges} and returns their parts that were not in the set. */
    List<Input> addAll(List<Input> ranges) {
        List<Input> added = new ArrayList<>();
        ranges.forEach(range -> added.addAll(add(range)));
        return added;
    }

    /** Adds the coins of a lock below {@code offset} and returns those that were not in the set. */
    List<Input> addPrefix(Hash lockId, long offset) {
        return offset == 0 ? List.of() : add(new Input(lockId, 0, offset));
    }
}
