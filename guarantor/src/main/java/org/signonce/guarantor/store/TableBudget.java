package org.signonce.guarantor.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps a table within {@code max_table_bytes}, whatever adds to it: votes, replication, copies or a replay. While the table is
 * nearly full, a cursor cycles through its locks, frees unused slots and coalesces records. The work is in proportion to the table's growth, so
 * there is no long pause. The fuller the table is, the more useful are the records that it gives up.
 */
public final class TableBudget {
    /** The thresholds are multiples of the limit divided by this. The table grows by less than one such step in a cycle. */
    private static final int STEP_COUNT = 32;

    private static final int SOFT_LIMIT_STEPS = 26;
    private static final int FIRST_STAGE_STEPS = 27;

    /** A replay starts later, so that it adds nothing to the coalescings that its log already holds. */
    private static final int FIRST_REPLAY_STAGE_STEPS = 29;

    /** The rest is for the spends of known locks, which let those locks close. */
    private static final int NEW_LOCK_STEPS = 31;

    /** In the units of {@link LockSegment#estimateVisitCost}. */
    private static final long COST_PER_ADDED_BYTE = 2;

    private static final long COPIED_BYTES_PER_COST = 32;

    /** A refused vote adds no byte, but its work must let the table drain. */
    private static final long COST_PER_REFUSAL = 256;

    /** In each cycle, each power of two of the amounts keeps one record for this many bytes of the limit. */
    private static final long BYTES_PER_KEPT_RECORD = 4_096;

    /** Each stage starts one step after the previous one. */
    private enum Stage {
        OLD_RECORDS(LockState.EXACT_RETENTION_SECONDS, true),
        /** Leaves the records of the taps in progress. */
        RECENT_RECORDS(10, true),
        ALL_RECORDS(Integer.MIN_VALUE, false);

        final long minAgeSeconds;
        final boolean keepsQuotas;

        Stage(long minAgeSeconds, boolean keepsQuotas) {
            this.minAgeSeconds = minAgeSeconds;
            this.keepsQuotas = keepsQuotas;
        }
    }

    private static final Stage[] STAGES = Stage.values();

    private final RecordTable table;
    private final long maxBytes;

    /** Indexed by the number of leading zeros of an amount, so that small spends displace no larger ones. */
    private final long[] keptCounts = new long[Long.SIZE];

    private ScanCursor cursor = ScanCursor.START;
    private long chargedBytes;

    /** Negative after a lock that cost more than remained. */
    private long remainingCost;

    TableBudget(RecordTable table, long maxBytes) {
        this.table = table;
        this.maxBytes = maxBytes;
    }

    /** Returns the size above which a node gives up standby copies and the least valuable old records. */
    public static long getSoftLimitBytes(long maxBytes) {
        return computeThresholdBytes(maxBytes, SOFT_LIMIT_STEPS);
    }

    TableLevel getLevel() {
        long liveBytes = table.getLiveBytes();
        if (liveBytes > maxBytes) {
            return TableLevel.REFUSES_NEW_RECORDS;
        }
        return liveBytes > computeThresholdBytes(maxBytes, NEW_LOCK_STEPS)
                ? TableLevel.REFUSES_NEW_LOCKS
                : TableLevel.HAS_ROOM;
    }

    /** See {@link LockStore#admitSpend}. A repeated vote needs no room. */
    boolean admitSpend(SpendRecord spend, TableLevel backupLevel) {
        TableLevel ownLevel = getLevel();
        TableLevel level = backupLevel.compareTo(ownLevel) > 0 ? backupLevel : ownLevel;
        if (level == TableLevel.HAS_ROOM) {
            return true;
        }
        for (SpendRecord.Range range : spend.ranges()) {
            LockState state = table.findLock(range.lock());
            if (state == null
                    || (level == TableLevel.REFUSES_NEW_RECORDS
                            && state.findOverlappingSpend(range.start(), range.end()) == null)) {
                remainingCost += COST_PER_REFUSAL;
                return false;
            }
        }
        return true;
    }

    /** Makes room for what the table has gained since the last call, and returns the locks that have lost records. */
    List<LockKey> enforceLimit(long nowSeconds) {
        return isWorkDue(FIRST_STAGE_STEPS) ? coalesceRecords(FIRST_STAGE_STEPS, nowSeconds) : List.of();
    }

    /** {@code logSeconds} is the time of the replayed entries, so that a record is recent for the same closures as before. */
    void enforceLimitInReplay(long logSeconds) {
        if (isWorkDue(FIRST_REPLAY_STAGE_STEPS)) {
            coalesceRecords(FIRST_REPLAY_STAGE_STEPS, logSeconds);
        }
    }

    private boolean isWorkDue(int firstStageSteps) {
        long addedBytes = table.getAddedBytes() - chargedBytes;
        chargedBytes += addedBytes;
        remainingCost = exceedsSteps(firstStageSteps) ? remainingCost + COST_PER_ADDED_BYTE * addedBytes : 0;
        return remainingCost > 0;
    }

    private List<LockKey> coalesceRecords(int firstStageSteps, long nowSeconds) {
        List<LockKey> locks = new ArrayList<>();
        int cycleCount = 0;
        while (remainingCost > 0 && cycleCount <= STAGES.length && exceedsSteps(firstStageSteps)) {
            LockSegment segment = table.findSegmentFrom(cursor.segmentId());
            if (segment == null) {
                cursor = ScanCursor.START;
                Arrays.fill(keptCounts, 0);
                cycleCount++;
                continue;
            }
            long segmentId = RecordTable.getSegmentId(segment);
            if (segment.isWorthCompacting()) {
                compactSegment(segment, firstStageSteps);
                continue;
            }
            int slot = segment.findStartSlot(cursor);
            int slotLimit = segment.getSlots().getSlotLimit();
            for (; slot < slotLimit && remainingCost > 0 && exceedsSteps(firstStageSteps); slot++) {
                remainingCost -= segment.estimateVisitCost(slot);
                Stage stage = selectStage(firstStageSteps);
                if (segment.coalesceExcessRecords(
                        slot,
                        nowSeconds,
                        stage.minAgeSeconds,
                        (start, end) -> !stage.keepsQuotas || exceedsQuota(end - start))) {
                    locks.add(segment.getSlots().getKey(slot));
                }
            }
            cursor = slot < slotLimit ? segment.createCursor(slot) : new ScanCursor(segmentId + 1, 0);
        }
        remainingCost = Math.min(remainingCost, 0);
        return locks;
    }

    /** The segment keeps its records in this cycle, unless the live bytes alone are too many. */
    private void compactSegment(LockSegment segment, int firstStageSteps) {
        table.compactSegment(segment);
        long copiedBytes = table.getAddedBytes() - chargedBytes;
        chargedBytes += copiedBytes;
        remainingCost -= copiedBytes / COPIED_BYTES_PER_COST;
        if (table.getLiveBytes() <= computeThresholdBytes(maxBytes, firstStageSteps)) {
            cursor = new ScanCursor(RecordTable.getSegmentId(segment) + 1, 0);
        }
    }

    /** No coalescing frees the slots of removed locks, so those never cost the records of the taps in progress. */
    private Stage selectStage(int firstStageSteps) {
        int index = STAGES.length - 1;
        if (table.getLiveBytes() <= computeThresholdBytes(maxBytes, firstStageSteps + index)) {
            index--;
        }
        while (index > 0 && !exceedsSteps(firstStageSteps + index)) {
            index--;
        }
        return STAGES[index];
    }

    /** Counts a record of {@code amount}. */
    private boolean exceedsQuota(long amount) {
        return ++keptCounts[Long.numberOfLeadingZeros(amount)] > maxBytes / BYTES_PER_KEPT_RECORD;
    }

    private boolean exceedsSteps(int stepCount) {
        return table.getOccupiedBytes() > computeThresholdBytes(maxBytes, stepCount);
    }

    private static long computeThresholdBytes(long maxBytes, int stepCount) {
        return maxBytes / STEP_COUNT * stepCount;
    }
}
