package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;

/** Chooses the ranges of a spend. It changes no lock. */
final class InputSelector {
    static final Comparator<HeldLock> LARGEST_FIRST =
            Comparator.comparingLong(HeldLock::getUnsignedAmount).reversed();
    static final Comparator<HeldLock> EARLIEST_FIRST = Comparator.comparingLong(held -> held.lock.fallbackTimeMillis());

    private InputSelector() {}

    /**
     * Returns inputs of one committee that total {@code amount}, or an empty list. Committees are tried in the order in
     * which {@code locks} first names them. Locks that expire first are spent first, unless that needs too many inputs.
     */
    static List<Input> selectInputs(List<HeldLock> locks, long amount) {
        for (List<HeldLock> committeeLocks : groupByCommittee(locks)) {
            for (Comparator<HeldLock> order : List.of(EARLIEST_FIRST, LARGEST_FIRST)) {
                List<Input> inputs =
                        takeInputs(committeeLocks.stream().sorted(order).toList(), amount);
                if (sumAmounts(inputs) == amount) {
                    return inputs;
                }
            }
        }
        return List.of();
    }

    /** Takes up to {@code maxAmount} from the first 8 of {@code locks} that have unsigned coins. */
    static List<Input> takeInputs(List<HeldLock> locks, long maxAmount) {
        List<Input> inputs = new ArrayList<>();
        long missingAmount = maxAmount;
        for (HeldLock held : locks) {
            if (missingAmount == 0 || inputs.size() == Spend.MAX_INPUTS) {
                break;
            }
            long amount = Math.min(missingAmount, held.getUnsignedAmount());
            if (amount > 0) {
                inputs.add(new Input(held.id, held.nextOffset, amount));
                missingAmount -= amount;
            }
        }
        inputs.sort(Comparator.comparing(Input::lockId));
        return inputs;
    }

    /** Returns the inputs of spends that take up to {@code maxAmount} in all from {@code locks}, which have unsigned coins. */
    static List<List<Input>> splitIntoSpends(List<HeldLock> locks, long maxAmount) {
        return splitIntoSpends(locks, maxAmount, Long.MAX_VALUE);
    }

    /** Each spend takes at most {@code maxSpendAmount}. A lock is in one spend at most, so it may keep coins. */
    static List<List<Input>> splitIntoSpends(List<HeldLock> locks, long maxAmount, long maxSpendAmount) {
        List<List<Input>> spends = new ArrayList<>();
        long budget = maxAmount;
        for (List<HeldLock> group : groupByCommittee(locks)) {
            for (int start = 0;
                    start < group.size() && budget > 0;
                    start += spends.getLast().size()) {
                spends.add(takeInputs(group.subList(start, group.size()), Math.min(budget, maxSpendAmount)));
                budget -= sumAmounts(spends.getLast());
            }
        }
        return spends;
    }

    static Collection<List<HeldLock>> groupByCommittee(List<HeldLock> locks) {
        Map<Integer, List<HeldLock>> locksByCommittee = new LinkedHashMap<>();
        for (HeldLock held : locks) {
            locksByCommittee
                    .computeIfAbsent(held.lock.committeeId(), _ -> new ArrayList<>())
                    .add(held);
        }
        return locksByCommittee.values();
    }

    static long sumAmounts(List<Input> ranges) {
        return ranges.stream().mapToLong(Input::amount).sum();
    }

    static long sumUnsigned(List<HeldLock> locks) {
        return locks.stream().mapToLong(HeldLock::getUnsignedAmount).sum();
    }
}
