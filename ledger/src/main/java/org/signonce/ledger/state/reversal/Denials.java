package org.signonce.ledger.state.reversal;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Statement;
import org.signonce.protocol.crypto.Hash;

/** The rule that decides which coins no certificate can need any more. */
final class Denials {
    private Denials() {}

    /**
     * Returns the coins of {@code range} at which the entries, minus the largest number that name one unvoided spend, are
     * at least {@code threshold}. A spend that no entry names is denied by all of them, so fewer entries never suffice.
     *
     * @param statements at most one for each member of the committee
     */
    static IntervalSet findDeniedCoins(
            Input range, List<Statement> statements, int threshold, Predicate<Hash> isVoided) {
        TreeMap<Long, List<Statement.Entry>> entriesByBound = new TreeMap<>();
        for (Statement statement : statements) {
            for (Statement.Entry entry : statement.entries()) {
                entriesByBound
                        .computeIfAbsent(entry.start(), _ -> new ArrayList<>())
                        .add(entry);
                entriesByBound
                        .computeIfAbsent(entry.end(), _ -> new ArrayList<>())
                        .add(entry);
            }
        }
        Map<Hash, Integer> holderCountsBySpend = new HashMap<>();
        int entryCount = 0;
        IntervalSet denied = IntervalSet.EMPTY;
        while (entriesByBound.size() > 1) {
            Map.Entry<Long, List<Statement.Entry>> bound = entriesByBound.pollFirstEntry();
            for (Statement.Entry entry : bound.getValue()) {
                int change = entry.start() == bound.getKey() ? 1 : -1;
                entryCount += change;
                if (!entry.spendId().equals(Statement.RELEASED) && !isVoided.test(entry.spendId())) {
                    holderCountsBySpend.merge(entry.spendId(), change, Integer::sum);
                    holderCountsBySpend.remove(entry.spendId(), 0);
                }
            }
            long start = Math.max(bound.getKey(), range.offset());
            long end = Math.min(entriesByBound.firstKey(), range.end());
            int maxHolderCount = holderCountsBySpend.values().stream().reduce(0, Math::max);
            if (start < end && entryCount - maxHolderCount >= threshold) {
                denied = denied.add(start, end);
            }
        }
        return denied;
    }
}
