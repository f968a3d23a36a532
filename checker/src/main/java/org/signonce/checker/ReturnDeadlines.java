package org.signonce.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.history.NetworkFacts;

/**
 * Finds the batch by which a failed tap's money must be back: the second <em>available</em> batch that begins after the
 * tap. docs/checker.md defines availability. Thread-safe; all records must be added before the first query.
 */
final class ReturnDeadlines {
    static final long NO_DEADLINE = Long.MAX_VALUE;

    private static final int BATCH_COUNT = 2;
    /** A call that a fault swallowed is repeated only after its timeout of up to 10 s, however short the batches are. */
    private static final long MIN_AVAILABLE_MILLIS = 15_000;
    /** A committee is unavailable in a second in which more than one in this many honest taps failed. */
    private static final int TAPS_PER_TOLERATED_FAILURE = 100;
    /** A committee that returns more taps per second than this is working off a backlog at its capacity. */
    private static final int BACKLOG_RETURNS_PER_SECOND = 2_000;

    private final long intervalMillis;
    private final NavigableMap<Long, Long> sealTimesMillis = new ConcurrentSkipListMap<>();
    private final OutageIntervals outages = new OutageIntervals();
    private final Map<Integer, CommitteeActivity> activities = new ConcurrentHashMap<>();
    private final Map<Integer, List<AvailableBatch>> availableBatches = new ConcurrentHashMap<>();

    private record AvailableBatch(long height, long startMillis, boolean hasBacklog) {}

    private record TapCounts(LongAdder total, LongAdder failed) {}

    private record CommitteeActivity(Map<Long, TapCounts> tapsBySecond, Map<Long, LongAdder> returnsByHeight) {}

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

    void addHonestTap(int committeeId, long timeMillis, boolean isAccepted) {
        TapCounts counts = getActivity(committeeId)
                .tapsBySecond
                .computeIfAbsent(timeMillis / 1_000, _ -> new TapCounts(new LongAdder(), new LongAdder()));
        counts.total.increment();
        counts.failed.add(isAccepted ? 0 : 1);
    }

    void addReturn(int committeeId, long height) {
        getActivity(committeeId)
                .returnsByHeight
                .computeIfAbsent(height, _ -> new LongAdder())
                .increment();
    }

    /** Returns the deadline's height for a tap that failed at {@code timeMillis}, or {@link #NO_DEADLINE}. */
    long findDeadline(int committeeId, long timeMillis, boolean countsBacklogBatches) {
        if (timeMillis == 0) {
            return NO_DEADLINE;
        }
        long remainingCount = Math.max(BATCH_COUNT, Math.ceilDiv(MIN_AVAILABLE_MILLIS, intervalMillis));
        for (AvailableBatch batch : availableBatches.computeIfAbsent(committeeId, this::listAvailableBatches)) {
            if (batch.startMillis >= timeMillis
                    && (countsBacklogBatches || !batch.hasBacklog)
                    && --remainingCount == 0) {
                return batch.height;
            }
        }
        return NO_DEADLINE;
    }

    private List<AvailableBatch> listAvailableBatches(int committeeId) {
        CommitteeActivity activity = getActivity(committeeId);
        List<AvailableBatch> batches = new ArrayList<>();
        sealTimesMillis.forEach((height, endMillis) -> {
            Long startMillis = sealTimesMillis.get(height - 1);
            if (startMillis != null && isAvailable(activity, startMillis, endMillis)) {
                long returnCount = activity.returnsByHeight
                        .getOrDefault(height, new LongAdder())
                        .sum();
                batches.add(new AvailableBatch(
                        height, startMillis, returnCount * 1_000 > BACKLOG_RETURNS_PER_SECOND * intervalMillis));
            }
        });
        return batches;
    }

    /** A long batch means that the ledger stalled, and a short one that its start was observed late. */
    private boolean isAvailable(CommitteeActivity activity, long startMillis, long endMillis) {
        if (Math.abs(endMillis - startMillis - intervalMillis) > intervalMillis / 4
                || outages.overlaps(startMillis, endMillis)) {
            return false;
        }
        for (long second = startMillis / 1_000; second <= endMillis / 1_000; second++) {
            TapCounts counts = activity.tapsBySecond.get(second);
            if (counts != null && counts.failed.sum() * TAPS_PER_TOLERATED_FAILURE > counts.total.sum()) {
                return false;
            }
        }
        return true;
    }

    private CommitteeActivity getActivity(int committeeId) {
        return activities.computeIfAbsent(
                committeeId, _ -> new CommitteeActivity(new ConcurrentHashMap<>(), new ConcurrentHashMap<>()));
    }
}
