package org.signonce.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.history.NetworkFacts;

/**
 * Finds the batch by which a failed tap's money must be back: the second <em>available</em> batch that begins after the
 * tap. docs/checker.md defines availability. Thread-safe.
 */
final class ReturnDeadlines {
    static final long NO_DEADLINE = Long.MAX_VALUE;

    private static final int BATCH_COUNT = 2;
    /** A call that a fault swallowed is repeated only after its timeout of up to 10 s, however short the batches are. */
    private static final long MIN_AVAILABLE_MILLIS = 15_000;

    private final long intervalMillis;
    private final NavigableMap<Long, Long> sealTimesMillis = new ConcurrentSkipListMap<>();
    private final OutageIntervals outages = new OutageIntervals();
    private final NavigableMap<Long, Long> deadlinesByStartMillis = new ConcurrentSkipListMap<>();

    private record AvailableBatch(long height, long startMillis) {}

    ReturnDeadlines(NetworkFacts facts) {
        this.intervalMillis = facts.batchIntervalMillis();
    }

    void addSeal(long height, long timeMillis) {
        sealTimesMillis.merge(height, timeMillis, Math::min);
    }

    /** Returns when the batch at {@code height} was first seen sealed, or null if the history does not say. */
    @Nullable
    Long findSealTimeMillis(long height) {
        Map.Entry<Long, Long> seal = sealTimesMillis.ceilingEntry(height);
        return seal == null ? null : seal.getValue();
    }

    void addOutage(long startMillis, long endMillis) {
        outages.addOutage(startMillis, endMillis);
    }

    boolean hasOutage(long startMillis, long endMillis) {
        return outages.overlaps(startMillis, endMillis);
    }

    /** Runs once, after all seals and outages have been added. */
    void computeDeadlines() {
        List<AvailableBatch> batches = new ArrayList<>();
        sealTimesMillis.forEach((height, endMillis) -> {
            Long startMillis = sealTimesMillis.get(height - 1);
            if (startMillis != null && isAvailable(startMillis, endMillis)) {
                batches.add(new AvailableBatch(height, startMillis));
            }
        });
        int batchCount = (int) Math.max(BATCH_COUNT, Math.ceilDiv(MIN_AVAILABLE_MILLIS, intervalMillis));
        for (int index = 0; index + batchCount <= batches.size(); index++) {
            deadlinesByStartMillis.put(batches.get(index).startMillis, batches.get(index + batchCount - 1).height);
        }
    }

    /** Returns the deadline's height for a tap that failed at {@code timeMillis}, or {@link #NO_DEADLINE}. */
    long findDeadline(long timeMillis) {
        Map.Entry<Long, Long> deadline = deadlinesByStartMillis.ceilingEntry(timeMillis);
        return timeMillis == 0 || deadline == null ? NO_DEADLINE : deadline.getValue();
    }

    /** A long batch means that the ledger stalled, and a short one that its start was observed late. */
    private boolean isAvailable(long startMillis, long endMillis) {
        return Math.abs(endMillis - startMillis - intervalMillis) <= intervalMillis / 4
                && !outages.overlaps(startMillis, endMillis);
    }
}
