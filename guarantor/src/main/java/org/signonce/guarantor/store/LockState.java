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
import org.signonce.protocol.api.guarantor.RecordPage;
import org.signonce.protocol.api.guarantor.RecordedRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;

/**
 * The recorded ranges of one lock: exact records, which name their spend so that a retry gets a vote, and coalesced
 * intervals, which refuse every spend. All ranges are disjoint. When a union meets two overlapping ranges that are not
 * the same record, both become an interval, so neither spend gets a vote again.
 *
 * <p>A reversal mark is one bit of an exact record. It merges by OR and is dropped when the record becomes an interval.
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
    private static final int MARK = 3;
    private static final int SPEND_ID = 4;
    private static final int STRIDE = 8;

    /**
     * In the encoded record count, selects the format in which the lowest bit of each time is the record's mark. A decoder
     * that lacks this format rejects the count.
     */
    private static final int MARKED_FORMAT_FLAG = 2 * MAX_EXACT_RECORDS;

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

    /** Returns whether {@code [start, end)} overlaps anything but the record of the same spend. */
    public boolean conflictsWith(long start, long end, Hash spendId) {
        int index = findFirstEndingAfter(start);
        return overlapsRecord(index, end) ? !isSameRecord(index, start, end, spendId) : intervals.overlaps(start, end);
    }

    /** Returns the ID of a recorded spend that overlaps {@code [start, end)}, or null if none is known. */
    public @Nullable Hash findOverlappingSpend(long start, long end) {
        int index = findFirstEndingAfter(start);
        return overlapsRecord(index, end) ? getSpendId(index) : null;
    }

    /** Returns whether {@code [start, end)} is the marked record of {@code spendId}. */
    boolean isMarked(long start, long end, Hash spendId) {
        int index = findRecord(start, end, spendId);
        return index >= 0 && get(index, MARK) == 1;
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
        long seconds = 0;
        for (int index = 0; index < recordCount; index++) {
            seconds = Math.max(seconds, get(index, TIME));
        }
        return seconds;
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

    /** Adds a record by union and returns whether the state changed. */
    boolean addRecord(long start, long end, Hash spendId, long timeSeconds) {
        int index = findFirstEndingAfter(start);
        if (overlapsRecord(index, end)) {
            return !isSameRecord(index, start, end, spendId) && addInterval(start, end);
        }
        if (intervals.overlaps(start, end)) {
            return addInterval(start, end);
        }
        insertRecord(index, start, end, spendId, timeSeconds);
        coveredAmount += end - start;
        return true;
    }

    /** Marks the exact record, if it exists, and returns whether the state changed. */
    boolean markRecord(long start, long end, Hash spendId) {
        int index = findRecord(start, end, spendId);
        if (index < 0 || get(index, MARK) == 1) {
            return false;
        }
        records[index * STRIDE + MARK] = 1;
        return true;
    }

    /** Adds all of {@code other} by union and returns whether the state changed. */
    boolean addAll(LockState other) {
        boolean changed = false;
        for (int index = 0; index < other.intervals.getIntervalCount(); index++) {
            changed |= addInterval(other.intervals.getStart(index), other.intervals.getEnd(index));
        }
        for (int index = 0; index < other.recordCount; index++) {
            changed |= addRecord(
                    other.get(index, START), other.get(index, END), other.getSpendId(index), other.get(index, TIME));
            changed |= other.get(index, MARK) == 1
                    && markRecord(other.get(index, START), other.get(index, END), other.getSpendId(index));
        }
        return changed;
    }

    /** Returns whether this state has each record of {@code other} with its mark, or an interval over it, and each interval. */
    boolean containsAll(LockState other) {
        for (int index = 0; index < other.getIntervalCount(); index++) {
            if (!intervals.contains(other.intervals.getStart(index), other.intervals.getEnd(index))) {
                return false;
            }
        }
        for (int index = 0; index < other.recordCount; index++) {
            long start = other.get(index, START);
            long end = other.get(index, END);
            int ownIndex = findRecord(start, end, other.getSpendId(index));
            if (ownIndex < 0 ? !intervals.contains(start, end) : get(ownIndex, MARK) < other.get(index, MARK)) {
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
        if (oldCount > 0 && oldCount == recordCount) {
            long start = Math.min(get(0, START), getIntervalCount() == 0 ? Long.MAX_VALUE : intervals.getStart(0));
            if (spentRanges.contains(start, getNextOffset())) {
                setInterval(start, getNextOffset());
                return true;
            }
        }
        boolean changed = spentRanges.getIntervalCount() > 0 && coalesceOldest(oldCount, spentRanges, (_, _) -> false);
        int excessCount = countOldRecords(nowSeconds) - maxUnsettledCount;
        return (excessCount > 0 && coalesceOldest(excessCount, spentRanges, (_, _) -> true)) || changed;
    }

    /** See {@link RecordTable#limitOldRecords}. */
    boolean limitOldRecords(long nowSeconds, int protectedCount, RangePredicate isExcess) {
        int candidateCount = countOldRecords(nowSeconds) - protectedCount;
        return candidateCount > 0 && coalesceOldest(candidateCount, IntervalSet.EMPTY, isExcess);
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
        int markBitCount = 0;
        for (int index = 0; index < recordCount; index++) {
            markBitCount |= (int) get(index, MARK);
        }
        writer.writeVarint(coveredAmount)
                .write(intervals)
                .writeVarint(recordCount | (markBitCount * MARKED_FORMAT_FLAG));
        writer.writeVarint(recordCount == 0 ? 0 : oldestSeconds);
        long previousEnd = 0;
        for (int index = 0; index < recordCount; index++) {
            writer.writeVarint(get(index, START) - previousEnd);
            previousEnd = get(index, END);
            writer.writeVarint(previousEnd - get(index, START));
            writer.writeVarint(((get(index, TIME) - oldestSeconds) << markBitCount) | get(index, MARK));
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
        int flaggedCount = reader.readBoundedInt("record count", MARKED_FORMAT_FLAG | MAX_EXACT_RECORDS);
        int markBitCount = flaggedCount / MARKED_FORMAT_FLAG;
        recordCount = flaggedCount % MARKED_FORMAT_FLAG;
        ensureCapacity(recordCount);
        long baseSeconds = reader.readVarint();
        oldestSeconds = recordCount == 0 ? Long.MAX_VALUE : baseSeconds;
        long previousEnd = 0;
        for (int base = 0; base < recordCount * STRIDE; base += STRIDE) {
            records[base + START] = previousEnd + reader.readVarint();
            previousEnd = records[base + START] + reader.readVarint();
            records[base + END] = previousEnd;
            long timeAndMark = reader.readVarint();
            records[base + TIME] = baseSeconds + (timeAndMark >>> markBitCount);
            records[base + MARK] = timeAndMark & markBitCount;
            for (int word = SPEND_ID; word < STRIDE; word++) {
                records[base + word] = reader.readLong();
            }
        }
    }

    /** Adds an interval, which absorbs every record that it overlaps. */
    private boolean addInterval(long start, long end) {
        if (intervals.contains(start, end)) {
            return false;
        }
        intervals = intervals.add(start, end);
        int startIndex = findFirstEndingAfter(start);
        int endIndex = startIndex;
        while (overlapsRecord(endIndex, end)) {
            intervals = intervals.add(get(endIndex, START), get(endIndex, END));
            endIndex++;
        }
        System.arraycopy(records, endIndex * STRIDE, records, startIndex * STRIDE, (recordCount - endIndex) * STRIDE);
        recordCount -= endIndex - startIndex;
        updateCoveredAmount();
        return true;
    }

    /** Merges the intervals and the eligible ones of the {@code oldCount} oldest records in one pass over both. */
    private boolean coalesceOldest(int oldCount, IntervalSet spentRanges, RangePredicate isForced) {
        BitSet oldIndexes = findOldestRecords(oldCount);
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
            if (oldIndexes.get(index)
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

    private void insertRecord(int index, long start, long end, Hash spendId, long timeSeconds) {
        ensureCapacity(recordCount + 1);
        int base = index * STRIDE;
        System.arraycopy(records, base, records, base + STRIDE, (recordCount - index) * STRIDE);
        records[base + START] = start;
        records[base + END] = end;
        records[base + TIME] = timeSeconds;
        records[base + MARK] = 0;
        records[base + SPEND_ID] = spendId.word0();
        records[base + SPEND_ID + 1] = spendId.word1();
        records[base + SPEND_ID + 2] = spendId.word2();
        records[base + SPEND_ID + 3] = spendId.word3();
        recordCount++;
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
