package org.signonce.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import org.signonce.checker.history.NetworkFacts;

/**
 * Finds the batch by which a failed tap's money must be back: the second <em>available</em> batch that begins after the
 * tap. docs/checker.md defines availability. Thread-safe; all records must be added before the first query.
 */
final class ReturnDeadlines {
    static final long NO_DEADLINE = Long.MAX_VALUE;

    private static final int BATCH_COUNT = 2;
    /** A call that a fault swallowed is repeated only after its timeout of up to 10 s, however short the batches are. */
    private static final long MIN_AVAILABLE_MS = 15_000;
    /** A committee is unavailable in a second in which more than one in this many honest taps failed. */
    private static final int TAPS_PER_TOLERATED_FAILURE = 100;
    /** A committee that returns more taps per second than this is working off a backlog at its capacity. */
    private static final int BACKLOG_RETURNS_PER_SECOND = 2_000;

    private final long intervalMs;
    private final NavigableMap<Long, Long> sealTimesMs = new ConcurrentSkipListMap<>();
    private final OutageIntervals outages = new OutageIntervals();
    private final Map<Integer, CommitteeActivity> activities = new ConcurrentHashMap<>();
    private final Map<Integer, List<AvailableBatch>> availableBatches = new ConcurrentHashMap<>();

    private record AvailableBatch(long height, long startMs, boolean hasBacklog) {}

    private record TapCounts(LongAdder total, LongAdder failed) {}

    private record CommitteeActivity(Map<Long, TapCounts> tapsBySecond, Map<Long, LongAdder> returnsByHeight) {}

    ReturnDeadlines(NetworkFacts facts) {
        this.intervalMs = facts.batchIntervalMs();
    }

    void addSeal(long height, long timeMs) {
        sealTimesMs.merge(height, timeMs, Math::min);
    }

    void addOutage(long startMs, long endMs) {
        outages.addOutage(startMs, endMs);
    }

    void addHonestTap(int committeeId, long timeMs, boolean isAccepted) {
        TapCounts counts = getActivity(committeeId)
                .tapsBySecond
                .computeIfAbsent(timeMs / 1_000, _ -> new TapCounts(new LongAdder(), new LongAdder()));
        counts.total.increment();
        counts.failed.add(isAccepted ? 0 : 1);
    }

    void addReturn(int committeeId, long height) {
        getActivity(committeeId)
                .returnsByHeight
                .computeIfAbsent(height, _ -> new LongAdder())
                .increment();
    }

    /** Returns the deadline's height for a tap that failed at {@code timeMs}, or {@link #NO_DEADLINE}. */
    long findDeadline(int committeeId, long timeMs, boolean countsBacklogBatches) {
        if (timeMs == 0) {
            return NO_DEADLINE;
        }
        long remainingCount = Math.max(BATCH_COUNT, Math.ceilDiv(MIN_AVAILABLE_MS, intervalMs));
        for (AvailableBatch batch : availableBatches.computeIfAbsent(committeeId, this::listAvailableBatches)) {
            if (batch.startMs >= timeMs && (countsBacklogBatches || !batch.hasBacklog) && --remainingCount == 0) {
                return batch.height;
            }
        }
        return NO_DEADLINE;
    }

    private List<AvailableBatch> listAvailableBatches(int committeeId) {
        CommitteeActivity activity = getActivity(committeeId);
        List<AvailableBatch> batches = new ArrayList<>();
        sealTimesMs.forEach((height, endMs) -> {
            Long startMs = sealTimesMs.get(height - 1);
            if (startMs != null && isAvailable(activity, startMs, endMs)) {
                long returnCount = activity.returnsByHeight
                        .getOrDefault(height, new LongAdder())
                        .sum();
                batches.add(new AvailableBatch(
                        height, startMs, returnCount * 1_000 > BACKLOG_RETURNS_PER_SECOND * intervalMs));
            }
        });
        return batches;
    }

    /** A long batch means that the ledger stalled, and a short one that its start was observed late. */
    private boolean isAvailable(CommitteeActivity activity, long startMs, long endMs) {
        if (Math.abs(endMs - startMs - intervalMs) > intervalMs / 4 || outages.overlaps(startMs, endMs)) {
            return false;
        }
        for (long second = startMs / 1_000; second <= endMs / 1_000; second++) {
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
