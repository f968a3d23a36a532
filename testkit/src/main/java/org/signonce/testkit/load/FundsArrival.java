package org.signonce.testkit.load;

import java.util.BitSet;
import java.util.List;

/** Money on its way to a wallet: a transfer, a refund or the coins of a failed tap. */
final class FundsArrival {
    static final long NOT_STARTED = Long.MAX_VALUE;
    private static final int MAX_SEARCHED_ARRIVALS = 12;

    final long amount;

    /** When the transfer was accepted or the return was requested, on the clock of the {@link LatencyRecorder}. */
    long startNanos;

    FundsArrival(long amount, long startNanos) {
        this.amount = amount;
        this.startNanos = startNanos;
    }

    static long sumAmounts(List<FundsArrival> arrivals) {
        return arrivals.stream().mapToLong(arrival -> arrival.amount).sum();
    }

    /**
     * Returns arrivals whose amounts add up to {@code total}, preferring the first ones, or none if there are no such arrivals. Only the
     * first {@link #MAX_SEARCHED_ARRIVALS} may overtake each other. If there are more and no subset fits, it returns the longest prefix
     * within {@code total}.
     */
    static List<FundsArrival> selectByTotal(List<FundsArrival> arrivals, long total) {
        int prefixCount = 0;
        long remainder = total;
        while (prefixCount < arrivals.size() && arrivals.get(prefixCount).amount <= remainder) {
            remainder -= arrivals.get(prefixCount++).amount;
        }
        if (remainder > 0) {
            List<FundsArrival> subset =
                    findSubset(arrivals.subList(0, Math.min(arrivals.size(), MAX_SEARCHED_ARRIVALS)), total);
            if (!subset.isEmpty() || arrivals.size() <= MAX_SEARCHED_ARRIVALS) {
                return subset;
            }
        }
        return List.copyOf(arrivals.subList(0, prefixCount));
    }

    private static List<FundsArrival> findSubset(List<FundsArrival> arrivals, long total) {
        long[] sumsByMask = new long[1 << arrivals.size()];
        for (int mask = 1; mask < sumsByMask.length; mask++) {
            sumsByMask[mask] = sumsByMask[mask & (mask - 1)] + arrivals.get(Integer.numberOfTrailingZeros(mask)).amount;
            if (sumsByMask[mask] == total) {
                return BitSet.valueOf(new long[] {mask}).stream()
                        .mapToObj(arrivals::get)
                        .toList();
            }
        }
        return List.of();
    }
}
