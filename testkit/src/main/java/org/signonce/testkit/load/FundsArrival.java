package org.signonce.testkit.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Money on its way to a wallet: a transfer, a refund or the coins of a failed tap. */
final class FundsArrival {
    static final long NOT_STARTED = Long.MAX_VALUE;
    private static final int MAX_SUBSETS = 4_096;

    final long amount;

    /** When the transfer was accepted or the return was requested, on the clock of the {@link LatencyRecorder}. */
    long startNanos;

    FundsArrival(long amount, long startNanos) {
        this.amount = amount;
        this.startNanos = startNanos;
    }

    /** Returns arrivals whose amounts add up to {@code total}, preferring the first ones, or none if there are no such arrivals. */
    static List<FundsArrival> selectByTotal(List<FundsArrival> arrivals, long total) {
        if (arrivals.stream().mapToLong(arrival -> arrival.amount).sum() == total) {
            return List.copyOf(arrivals);
        }
        Map<Long, List<FundsArrival>> subsetsByTotal = new HashMap<>(Map.of(0L, List.of()));
        for (FundsArrival arrival : arrivals) {
            if (subsetsByTotal.containsKey(total) || subsetsByTotal.size() > MAX_SUBSETS) {
                break;
            }
            Map.copyOf(subsetsByTotal).forEach((sum, subset) -> {
                if (sum + arrival.amount <= total) {
                    subsetsByTotal.computeIfAbsent(
                            sum + arrival.amount,
                            _ -> Stream.concat(subset.stream(), Stream.of(arrival))
                                    .toList());
                }
            });
        }
        return subsetsByTotal.getOrDefault(total, List.of());
    }
}
