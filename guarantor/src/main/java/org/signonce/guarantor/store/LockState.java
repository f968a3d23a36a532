package org.signonce.guarantor.store;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.RecordPage;
import org.signonce.protocol.api.guarantor.RecordedRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;

/**
 * The recorded ranges of one lock: exact records, which name their spend so that a retry gets a vote, and coalesced
 * intervals, which refuse every spend. All ranges are disjoint. A record states that no other spend has had a vote for its
 * coins, or will get one.
 *
 * <p>A record's status only rises, from open over marked (its spend is reversed) to blocked. A blocked record refuses its
 * own spend too, but statements still list it. A union works coin by coin: coins for which it meets two spends, or an
 * interval, become an interval, and the other coins of those records stay in blocked records. A spend and {@link
 * Statement#RELEASED} give a blocked record of the spend, which is true whichever of the two the operator has signed.
 *
 * <p>No operation ever shrinks the covered set. Record times and the ledger's spent ranges decide only which spend IDs
 * are forgotten and which gaps close, so wrong ones can cost a spend its vote but cannot cause a second signature.
 */
public final class LockState {
    /** As a limit on unsettled records, keeps them all. */
    public static final int UNLIMITED = Integer.MAX_VALUE;

    static final int EXACT_RETENTION_SECONDS = 60;
    /** A lock that is spent thousands of times per second keeps this many settled records, and not those of a minute. */
    static final int MAX_RECENT_RECORDS = 3_072;
    /** The last resort, for a lock whose spends do not settle. */
    static final int MAX_EXACT_RECORDS = 32_768;

    static final int MAX_INTERVALS = 2_048;

    private static final int START = 0;
    private static final int END = 1;
    private static final int TIME = 2;
    private static final int STATUS = 3;
    private static final int SPEND_ID = 4;
    private static final int STRIDE = 8;

    private static final int OPEN = 0;
    private static final int MARKED = 1;
    private static final int BLOCKED = 2;

    /**
     * The encoded record count includes this once for each low bit of the record times that holds the status: none if all
     * records are open, and two if any is blocked. A decoder that lacks the format rejects the count.
     */
    private static final int STATUS_FORMAT_UNIT = 2 * MAX_EXACT_RECORDS;

    /** A test of the coins {@code [start, end)}. */
    @FunctionalInterface
    public interface RangePredicate {
        boolean test(long start, long end);
    }

    private IntervalSet intervals = IntervalSet.EMPTY;
    /** Exact records, sorted by offset. */
    private long[] records = new long[4 * STRIDE];

    private int recordCount;
    private long coveredAmount;
    /** A lower bound on the record times. */
    private long oldestSeconds = Long.MAX_VALUE;

    /** Returns whether {@code [start, end)} overlaps anything but an unblocked record of the same spend. */
    public boolean conflictsWith(long start, long end, Hash spendId) {
        int index = findFirstEndingAfter(start);
        return overlapsRecord(index, end)
                ? !isSameRecord(index, start, end, spendId) || get(index, STATUS) == BLOCKED
                : intervals.overlaps(start, end);
    }

    /** Returns the ID of a recorded spend that overlaps {@code [start, end)}, or null if none is known. */
    public @Nullable Hash findOverlappingSpend(long start, long end) {
        int index = findFirstEndingAfter(start);
        return overlapsRecord(index, end) ? getSpendId(index) : null;
    }

    /** Returns whether {@code [start, end)} is the marked record of {@code spendId}. */
    boolean isMarked(long start, long end, Hash spendId) {
        int index = findRecord(start, end, spendId);
        return index >= 0 && get(index, STATUS) == MARKED;
    }

    /** Returns the lowest {@code maxCount} of the records and intervals that overlap {@code [start, end)}. */
    public RecordPage listRecords(long start, long end, int maxCount) {
        List<RecordedRange> ranges = listRanges(start, end, maxCount + 1);
        return new RecordPage(ranges.subList(0, Math.min(maxCount, ranges.size())), ranges.size() > maxCount);
    }

    /** Returns, by offset, the intervals and the lowest {@code maxRecordCount} records that overlap {@code [start, end)}. */
    List<RecordedRange> listRanges(long start, long end, int maxRecordCount) {
        List<RecordedRange> ranges = new ArrayList<>();
        int firstIndex = findFirstEndingAfter(start);
        for (int index = firstIndex; index < firstIndex + maxRecordCount && overlapsRecord(index, end); index++) {
            ranges.add(new RecordedRange(get(index, START), get(index, END), getSpendId(index)));
        }
        for (int index = 0; index < getIntervalCount(); index++) {
            if (intervals.getStart(index) < end && start < intervals.getEnd(index)) {
                ranges.add(new RecordedRange(intervals.getStart(index), intervals.getEnd(index), null));
            }
        }
        ranges.sort(Comparator.comparingLong(RecordedRange::start));
        return ranges;
    }

    /** Returns the end of the highest recorded range. */
    public long getNextOffset() {
        long recordEnd = recordCount == 0 ? 0 : get(recordCount - 1, END);
        return Math.max(recordEnd, intervals.getHighestEnd());
    }

    /** Returns the time of the record with the highest offset, or 0 if there is none. */
    long getLastRecordSeconds() {
        return recordCount == 0 ? 0 : get(recordCount - 1, TIME);
    }

    /** Returns the time of the oldest record, or {@link Long#MAX_VALUE} if there is none. */
    long getOldestRecordSeconds() {
        long seconds = Long.MAX_VALUE;
        for (int index = 0; index < recordCount; index++) {
            seconds = Math.min(seconds, get(index, TIME));
        }
        return seconds;
    }

    /** Returns the time of the newest record, or 0 if there is none. */
    long getNewestRecordSeconds() {
        return recordCount == 0 ? 0 : get(findNewestRecord(), TIME);
    }

    int getRecordCount() {
        return recordCount;
    }

    int getIntervalCount() {
        return intervals.getIntervalCount();
    }

    long getHeapBytes() {
        return (records.length + 2L * getIntervalCount()) * Long.BYTES;
    }

    /** Frees the spare capacity if it exceeds what the records occupy. */
    void trimCapacity() {
        if (records.length > 2 * recordCount * STRIDE) {
            records = Arrays.copyOf(records, recordCount * STRIDE);
        }
    }

    /** Returns the number of units in records and intervals. */
    long getCoveredAmount() {
        return coveredAmount;
    }

    /** Replaces this state by the interval {@code [start, end)}, which may be empty. */
    void setInterval(long start, long end) {
        intervals = start == end ? IntervalSet.EMPTY : IntervalSet.ofBounds(start, end);
        recordCount = 0;
        coveredAmount = end - start;
        oldestSeconds = Long.MAX_VALUE;
    }

    /** Adds an open record by union and returns whether the state changed. */
    boolean addRecord(long start, long end, Hash spendId, long timeSeconds) {
        return addRecord(start, end, spendId, timeSeconds, OPEN);
    }

    /** Like {@link #addRecord}, for a record above all ranges. */
    void appendRecord(long start, long end, Hash spendId, long timeSeconds) {
        insertRecord(recordCount, start, end, spendId, timeSeconds, OPEN);
        coveredAmount += end - start;
    }

    private boolean addRecord(long start, long end, Hash spendId, long timeSeconds, long status) {
        int index = findFirstEndingAfter(start);
        if (!overlapsRecord(index, end) && !intervals.overlaps(start, end)) {
            insertRecord(index, start, end, spendId, timeSeconds, status);
            coveredAmount += end - start;
            return true;
        }
        if (overlapsRecord(index, end) && isSameRecord(index, start, end, spendId)) {
            return raiseStatus(index, status);
        }
        if (containsRecord(start, end, spendId, status)) {
            return false;
        }
        mergeOverlappingRecord(start, end, spendId, timeSeconds);
        return true;
    }

    /** Marks the exact record, if it exists, and returns whether the state changed. */
    boolean markRecord(long start, long end, Hash spendId) {
        int index = findRecord(start, end, spendId);
        return index >= 0 && raiseStatus(index, MARKED);
    }

    /** Adds all of {@code other} by union and returns whether the state changed. */
    boolean addAll(LockState other) {
        boolean changed = false;
        for (int index = 0; index < other.intervals.getIntervalCount(); index++) {
            changed |= addInterval(other.intervals.getStart(index), other.intervals.getEnd(index));
        }
        for (int index = 0; index < other.recordCount; index++) {
            changed |= addRecord(
                    other.get(index, START),
                    other.get(index, END),
                    other.getSpendId(index),
                    other.get(index, TIME),
                    other.get(index, STATUS));
        }
        return changed;
    }

    /** Returns whether this state permits no vote and no entry of a statement that {@code other} rules out. */
    boolean containsAll(LockState other) {
        for (int index = 0; index < other.getIntervalCount(); index++) {
            if (!intervals.contains(other.intervals.getStart(index), other.intervals.getEnd(index))) {
                return false;
            }
        }
        for (int index = 0; index < other.recordCount; index++) {
            if (!containsRecord(
                    other.get(index, START),
                    other.get(index, END),
                    other.getSpendId(index),
                    other.get(index, STATUS))) {
                return false;
            }
        }
        return true;
    }

    /** Absorbs every record and gap below the highest interval, and returns whether the state changed. */
    boolean extendHighestIntervalToZero() {
        return getIntervalCount() > 0 && addInterval(0, intervals.getHighestEnd());
    }

    /** Returns how many records are not recent, so that only an unsettled spend needs them. */
    int countOldRecords(long nowSeconds) {
        int recentCount = 0;
        for (int index = 0; index < recordCount; index++) {
            recentCount += get(index, TIME) >= nowSeconds - EXACT_RETENTION_SECONDS ? 1 : 0;
        }
        return recordCount - Math.min(recentCount, MAX_RECENT_RECORDS);
    }

    /**
     * Coalesces the old records that lie within {@code spentRanges}, and closes the gaps within {@code spentRanges}
     * between the intervals. Of the other old records it keeps the newest {@code maxUnsettledCount}. Returns whether the
     * state changed.
     */
    boolean coalesceOldRecords(IntervalSet spentRanges, long nowSeconds, int maxUnsettledCount) {
        int oldCount = countOldRecords(nowSeconds);
        if (oldCount > 0 && tryCoalesceLowest(oldCount, spentRanges, nowSeconds)) {
            return true;
        }
        boolean changed = spentRanges.getIntervalCount() > 0 && coalesceOldest(oldCount, spentRanges, (_, _) -> false);
        int excessCount = countOldRecords(nowSeconds) - maxUnsettledCount;
        return (excessCount > 0 && coalesceOldest(excessCount, spentRanges, (_, _) -> true)) || changed;
    }

    /** The usual case: the {@code oldCount} old records are the lowest, and they and the intervals lie within one spent range. */
    private boolean tryCoalesceLowest(int oldCount, IntervalSet spentRanges, long nowSeconds) {
        for (int index = 0; index < oldCount; index++) {
            if (get(index, TIME) >= nowSeconds - EXACT_RETENTION_SECONDS) {
                return false;
            }
        }
        long start = Math.min(get(0, START), getIntervalCount() == 0 ? Long.MAX_VALUE : intervals.getStart(0));
        long end = Math.max(get(oldCount - 1, END), intervals.getHighestEnd());
        if (overlapsRecord(oldCount, end) || !spentRanges.contains(start, end)) {
            return false;
        }
        intervals = IntervalSet.ofBounds(start, end);
        moveRecords(oldCount, 0);
        updateCoveredAmount();
        oldestSeconds = getOldestRecordSeconds();
        return true;
    }

    /** See {@link RecordTable#limitOldRecords}. */
    boolean limitOldRecords(long nowSeconds, int protectedCount, RangePredicate isExcess) {
        int candidateCount = countOldRecords(nowSeconds) - protectedCount;
        return candidateCount > 0 && coalesceOldest(candidateCount, IntervalSet.EMPTY, isExcess);
    }

    /**
     * Coalesces the records that are older than {@code minAgeSeconds} and that {@code isExcess} accepts, and returns whether
     * there were any. The newest record stays while it is recent, because it keeps a closure from deleting the votes for
     * another lock with the same key: see {@link LockSegment#hasRecentRecord}.
     */
    boolean coalesceExcessRecords(long nowSeconds, long minAgeSeconds, RangePredicate isExcess) {
        BitSet candidateIndexes = new BitSet();
        for (int index = 0; index < recordCount; index++) {
            if (get(index, TIME) < nowSeconds - minAgeSeconds) {
                candidateIndexes.set(index);
            }
        }
        if (getNewestRecordSeconds() >= nowSeconds - EXACT_RETENTION_SECONDS) {
            candidateIndexes.clear(findNewestRecord());
        }
        return !candidateIndexes.isEmpty() && coalesceRecords(candidateIndexes, IntervalSet.EMPTY, isExcess);
    }

    /** Returns the intervals and the newest record. Their union with an earlier state repeats every coalescing since. */
    LockState copyIntervalsAndNewestRecord() {
        LockState copy = new LockState();
        copy.intervals = intervals;
        if (recordCount > 0) {
            int index = findNewestRecord();
            copy.insertRecord(
                    0, get(index, START), get(index, END), getSpendId(index), get(index, TIME), get(index, STATUS));
        }
        copy.updateCoveredAmount();
        return copy;
    }

    /** Returns the highest index with the newest time, or 0 if there is no record. */
    private int findNewestRecord() {
        int newestIndex = 0;
        for (int index = 1; index < recordCount; index++) {
            if (get(index, TIME) >= get(newestIndex, TIME)) {
                newestIndex = index;
            }
        }
        return newestIndex;
    }

    /** Applies the limits on records and intervals, and returns whether the state changed. */
    boolean enforceLimits() {
        // A quarter is freed at once, so that the cost per record stays constant.
        boolean changed = recordCount > MAX_EXACT_RECORDS
                && coalesceOldest(recordCount - MAX_EXACT_RECORDS * 3 / 4, IntervalSet.EMPTY, (_, _) -> true);
        int excessCount = intervals.getIntervalCount() - MAX_INTERVALS;
        if (excessCount > 0) {
            // Wallets spend from left to right, so the lowest gaps are the oldest.
            addInterval(intervals.getStart(0), intervals.getEnd(excessCount));
            changed = true;
        }
        return changed;
    }

    void write(ByteWriter writer) {
        int statusBitCount = Long.SIZE - Long.numberOfLeadingZeros(getMaxStatus());
        writer.writeVarint(coveredAmount)
                .write(intervals)
                .writeVarint(recordCount + (long) statusBitCount * STATUS_FORMAT_UNIT);
        writer.writeVarint(recordCount == 0 ? 0 : oldestSeconds);
        long previousEnd = 0;
        for (int index = 0; index < recordCount; index++) {
            writer.writeVarint(get(index, START) - previousEnd);
            previousEnd = get(index, END);
            writer.writeVarint(previousEnd - get(index, START));
            writer.writeVarint(((get(index, TIME) - oldestSeconds) << statusBitCount) | get(index, STATUS));
            for (int word = SPEND_ID; word < STRIDE; word++) {
                writer.writeLong(get(index, word));
            }
        }
    }

    /** Writes what {@link #write} would after {@link #setInterval}. */
    static void writeInterval(ByteWriter writer, long start, long end) {
        writer.writeVarint(end - start).writeVarint(start == end ? 0 : 1);
        if (start < end) {
            writer.writeVarint(start).writeVarint(end - start);
        }
        writer.writeVarint(0).writeVarint(0);
    }

    /** Replaces this state by one that {@link #write} encoded. */
    void read(ByteReader reader) {
        coveredAmount = reader.readVarint();
        intervals = IntervalSet.readFrom(reader);
        int flaggedCount = reader.readBoundedInt("record count", 2 * STATUS_FORMAT_UNIT + MAX_EXACT_RECORDS);
        int statusBitCount = flaggedCount / STATUS_FORMAT_UNIT;
        recordCount = flaggedCount % STATUS_FORMAT_UNIT;
        ensureCapacity(recordCount);
        long baseSeconds = reader.readVarint();
        oldestSeconds = recordCount == 0 ? Long.MAX_VALUE : baseSeconds;
        long previousEnd = 0;
        for (int base = 0; base < recordCount * STRIDE; base += STRIDE) {
            records[base + START] = previousEnd + reader.readVarint();
            previousEnd = records[base + START] + reader.readVarint();
            records[base + END] = previousEnd;
            long timeAndStatus = reader.readVarint();
            records[base + TIME] = baseSeconds + (timeAndStatus >>> statusBitCount);
            records[base + STATUS] = timeAndStatus & ((1L << statusBitCount) - 1);
            for (int word = SPEND_ID; word < STRIDE; word++) {
                records[base + word] = reader.readLong();
            }
        }
    }

    private boolean containsRecord(long start, long end, Hash spendId, long status) {
        long containedAmount = intervals.getOverlapLength(start, end);
        for (int index = findFirstEndingAfter(start); overlapsRecord(index, end); index++) {
            boolean isBlocked = get(index, STATUS) == BLOCKED;
            boolean hasSameId = getSpendId(index).equals(spendId);
            if (isSameRecord(index, start, end, spendId)) {
                return get(index, STATUS) >= status;
            }
            if (spendId.equals(Statement.RELEASED) ? hasSameId || isBlocked : hasSameId && isBlocked) {
                containedAmount += Math.min(end, get(index, END)) - Math.max(start, get(index, START));
            }
        }
        return containedAmount == end - start;
    }

    /** Rebuilds the coins {@code [start, end)} in one pass, because one record can overlap thousands. */
    private void mergeOverlappingRecord(long start, long end, Hash spendId, long timeSeconds) {
        splitRecord(start);
        splitRecord(end);
        LockState merged = new LockState();
        BitSet conflictIndexes = new BitSet();
        int startIndex = findFirstEndingAfter(start);
        int endIndex = startIndex;
        long offset = start;
        for (RecordedRange recorded : listRanges(start, end, recordCount)) {
            merged.appendBlockedRecord(offset, recorded.start(), spendId, timeSeconds);
            offset = recorded.end();
            Hash recordedId = recorded.spendId();
            if (recordedId != null) {
                Hash mergedId = recordedId.equals(Statement.RELEASED) ? spendId : recordedId;
                conflictIndexes.set(
                        startIndex + merged.recordCount,
                        !spendId.equals(Statement.RELEASED) && !spendId.equals(mergedId));
                merged.appendBlockedRecord(recorded.start(), offset, mergedId, get(endIndex++, TIME));
            }
        }
        merged.appendBlockedRecord(offset, end, spendId, timeSeconds);
        moveRecords(endIndex, startIndex + merged.recordCount);
        System.arraycopy(merged.records, 0, records, startIndex * STRIDE, merged.recordCount * STRIDE);
        oldestSeconds = Math.min(oldestSeconds, timeSeconds);
        coalesceRecords(conflictIndexes, IntervalSet.EMPTY, (_, _) -> true);
    }

    /** Appends a record above all others, unless {@code [start, end)} is empty. */
    private void appendBlockedRecord(long start, long end, Hash spendId, long timeSeconds) {
        if (start < end) {
            insertRecord(recordCount, start, end, spendId, timeSeconds, getBlockedStatus(spendId));
        }
    }

    /** Divides the record that has coins on both sides of {@code offset}, if any, into two blocked records. */
    private void splitRecord(long offset) {
        int index = findFirstEndingAfter(offset);
        if (overlapsRecord(index, offset)) {
            Hash spendId = getSpendId(index);
            insertRecord(index + 1, offset, get(index, END), spendId, get(index, TIME), getBlockedStatus(spendId));
            records[index * STRIDE + END] = offset;
            raiseStatus(index, getBlockedStatus(spendId));
        }
    }

    /** No spend has the ID {@code RELEASED}, so such a record refuses all without the status. */
    private static int getBlockedStatus(Hash spendId) {
        return spendId.equals(Statement.RELEASED) ? OPEN : BLOCKED;
    }

    private boolean raiseStatus(int index, long status) {
        if (status <= get(index, STATUS)) {
            return false;
        }
        records[index * STRIDE + STATUS] = status;
        return true;
    }

    private long getMaxStatus() {
        long status = OPEN;
        for (int index = 0; index < recordCount; index++) {
            status = Math.max(status, get(index, STATUS));
        }
        return status;
    }

    /** Adds an interval, which absorbs the records and parts of records within it. */
    private boolean addInterval(long start, long end) {
        if (intervals.contains(start, end)) {
            return false;
        }
        splitRecord(start);
        splitRecord(end);
        intervals = intervals.add(start, end);
        moveRecords(findFirstEndingAfter(end), findFirstEndingAfter(start));
        updateCoveredAmount();
        return true;
    }

    private boolean coalesceOldest(int oldCount, IntervalSet spentRanges, RangePredicate isForced) {
        return coalesceRecords(findOldestRecords(oldCount), spentRanges, isForced);
    }

    /** Merges the intervals and the eligible records among {@code candidateIndexes} in one pass over both. */
    private boolean coalesceRecords(BitSet candidateIndexes, IntervalSet spentRanges, RangePredicate isForced) {
        LongArrayList bounds = new LongArrayList();
        int intervalIndex = 0;
        int keptCount = 0;
        long keptEnd = 0;
        for (int index = 0; index <= recordCount; index++) {
            long start = index < recordCount ? get(index, START) : Long.MAX_VALUE;
            for (; intervalIndex < getIntervalCount() && intervals.getStart(intervalIndex) < start; intervalIndex++) {
                appendInterval(
                        bounds,
                        intervals.getStart(intervalIndex),
                        intervals.getEnd(intervalIndex),
                        keptEnd,
                        spentRanges);
            }
            if (candidateIndexes.get(index)
                    && (isForced.test(start, get(index, END)) || spentRanges.contains(start, get(index, END)))) {
                appendInterval(bounds, start, get(index, END), keptEnd, spentRanges);
            } else if (index < recordCount) {
                keptEnd = get(index, END);
                System.arraycopy(records, index * STRIDE, records, keptCount++ * STRIDE, STRIDE);
            }
        }
        IntervalSet previous = intervals;
        intervals = IntervalSet.ofBounds(bounds.toLongArray());
        recordCount = keptCount;
        updateCoveredAmount();
        return !intervals.equals(previous);
    }

    /** Extends the last interval instead if the gap before {@code start} is spent and holds no remaining record. */
    private static void appendInterval(
            LongArrayList bounds, long start, long end, long keptEnd, IntervalSet spentRanges) {
        int lastIndex = bounds.size() - 1;
        long lastEnd = lastIndex < 0 ? -1 : bounds.getLong(lastIndex);
        if (lastEnd == start || (lastEnd >= keptEnd && spentRanges.contains(lastEnd, start))) {
            bounds.set(lastIndex, end);
        } else {
            bounds.add(start);
            bounds.add(end);
        }
    }

    /** Among records of equal time, those with the lower offsets count as older. */
    private BitSet findOldestRecords(int count) {
        BitSet oldestIndexes = new BitSet();
        if (count == 0 || count == recordCount) {
            oldestIndexes.set(0, count);
            return oldestIndexes;
        }
        int[] indexes = IntStream.range(0, recordCount).toArray();
        IntArrays.stableSort(indexes, (first, second) -> Long.compare(get(first, TIME), get(second, TIME)));
        Arrays.stream(indexes, 0, count).forEach(oldestIndexes::set);
        return oldestIndexes;
    }

    private void updateCoveredAmount() {
        coveredAmount = intervals.getTotalLength();
        for (int index = 0; index < recordCount; index++) {
            coveredAmount += get(index, END) - get(index, START);
        }
    }

    /** Moves the records from {@code sourceIndex} on to {@code targetIndex}, which removes records or makes room for some. */
    private void moveRecords(int sourceIndex, int targetIndex) {
        int movedCount = recordCount - sourceIndex;
        recordCount = targetIndex + movedCount;
        ensureCapacity(recordCount);
        System.arraycopy(records, sourceIndex * STRIDE, records, targetIndex * STRIDE, movedCount * STRIDE);
    }

    private void insertRecord(int index, long start, long end, Hash spendId, long timeSeconds, long status) {
        moveRecords(index, index + 1);
        int base = index * STRIDE;
        records[base + START] = start;
        records[base + END] = end;
        records[base + TIME] = timeSeconds;
        records[base + STATUS] = status;
        records[base + SPEND_ID] = spendId.word0();
        records[base + SPEND_ID + 1] = spendId.word1();
        records[base + SPEND_ID + 2] = spendId.word2();
        records[base + SPEND_ID + 3] = spendId.word3();
        oldestSeconds = Math.min(oldestSeconds, timeSeconds);
    }

    private void ensureCapacity(int requiredCount) {
        if (requiredCount * STRIDE > records.length) {
            records = Arrays.copyOf(records, (requiredCount + requiredCount / 2) * STRIDE);
        }
    }

    private int findFirstEndingAfter(long offset) {
        int low = 0;
        int high = recordCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (get(middle, END) > offset) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Returns the index of the exact record, or -1. */
    private int findRecord(long start, long end, Hash spendId) {
        int index = findFirstEndingAfter(start);
        return overlapsRecord(index, end) && isSameRecord(index, start, end, spendId) ? index : -1;
    }

    private boolean overlapsRecord(int index, long end) {
        return index < recordCount && get(index, START) < end;
    }

    private boolean isSameRecord(int index, long start, long end, Hash spendId) {
        return get(index, START) == start
                && get(index, END) == end
                && getSpendId(index).equals(spendId);
    }

    private Hash getSpendId(int index) {
        return new Hash(
                get(index, SPEND_ID), get(index, SPEND_ID + 1), get(index, SPEND_ID + 2), get(index, SPEND_ID + 3));
    }

    private long get(int index, int field) {
        return records[index * STRIDE + field];
    }
}
