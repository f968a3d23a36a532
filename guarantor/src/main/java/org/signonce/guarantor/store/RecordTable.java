package org.signonce.guarantor.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.store.LockPrefetcher.Target;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.RecordedRange;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * The records of all locks on one node, in memory. Tables merge by union, so copies may arrive in any order and more than
 * once. The table is divided by partition key into small segments: no operation rehashes or moves more than one, and a
 * scan of a range visits only that range. Each change has a sequence number, from which a copy finds its delta. A write
 * of records that the table already has counts as a change, because they may only now get their vote.
 *
 * <p>A closed lock is only a number in a {@link ClosedLockSet}. A union may bring some of its records back, so the records
 * of a lock are complete only if {@link #isClosed} is false for its number.
 */
public final class RecordTable {
    /** This many old unsettled records of each lock do not count toward a node's limit. */
    public static final int PROTECTED_RECORDS = 16;

    /** Gives 1,024 segments for each committee. */
    private static final int SEGMENT_KEY_BITS = SlotArray.KEY_BITS;

    /** In a scan, the chunks of closed locks follow all segments, with this added to their IDs. */
    private static final long FIRST_CHUNK_SEGMENT_ID = PartitionKey.LIMIT >>> SEGMENT_KEY_BITS;

    /** Skipping an unchanged slot costs about as much as writing this many bytes of a page. */
    private static final int PAGE_BYTES_PER_SCANNED_SLOT = 2;

    private static final int MIN_SCANNED_SLOTS_PER_PAGE = 1 << 10;

    /** The values of a batch are loaded into the CPU cache together. */
    private static final int SCANNED_SLOTS_PER_BATCH = 256;

    /** How much less a lock takes in a page than in its slot and the index. */
    private static final int PAGE_SAVING_BYTES_PER_LOCK = 40;

    private static final int SWEPT_LOCKS_PER_DUE_LOCK = 8;

    private static final SlotArray EMPTY_SLOTS = new SlotArray(0, 0, new BlockPool());

    private final LockSegment.Context context;
    private final Long2ObjectOpenHashMap<LockSegment> segmentsById = new Long2ObjectOpenHashMap<>();
    private final ClosedLockSet closedLocks;
    private final ByteWriter pageWriter = new ByteWriter();
    private final NavigableMap<Long, LockSegment> sortedSegments = new TreeMap<>();
    private final LockPrefetcher prefetcher;

    public RecordTable(NetworkId networkId, long hashSeed) {
        context = new LockSegment.Context(networkId, hashSeed);
        closedLocks = new ClosedLockSet(context);
        prefetcher = new LockPrefetcher(context.pool, this::findSegment);
    }

    public NetworkId getNetworkId() {
        return context.networkId;
    }

    /** Returns the sequence number of the latest change. */
    public long getSequence() {
        return context.sequence;
    }

    /** Returns the state of a lock, valid until the next call on this table, or null if it has no record. */
    public @Nullable LockState findLock(LockKey key) {
        return findLock(key, 0);
    }

    /** Returns null, without decoding the lock, if it has no recorded coin at or above {@code minOffset}. */
    private @Nullable LockState findLock(LockKey key, long minOffset) {
        LockSegment segment = findSegment(key);
        if (segment == null) {
            return null;
        }
        int slot = segment.getSlots().findSlot(key);
        return slot == SlotArray.ABSENT || segment.getSlots().getNextOffset(slot) <= minOffset
                ? null
                : segment.loadState(slot);
    }

    /** Returns the state of the lock if {@code range} of spend {@code spendId} conflicts with it, otherwise null. */
    public @Nullable LockState findConflictingLock(SpendRecord.Range range, Hash spendId) {
        LockState state = findLock(range.lock(), range.start());
        return state != null && state.conflictsWith(range.start(), range.end(), spendId) ? state : null;
    }

    /**
     * Returns a record with which any table refuses {@code spend}: the record of a conflicting spend, or else one coin as
     * {@code RELEASED}, which blocks a record and erases no spend ID. Returns null if nothing conflicts with {@code spend}.
     */
    public @Nullable SpendRecord findRefusingRecord(SpendRecord spend) {
        for (SpendRecord.Range range : spend.ranges()) {
            LockState state = findConflictingLock(range, spend.spendId());
            if (state != null) {
                RecordedRange first = state.listRecords(range.start(), range.end(), 1)
                        .records()
                        .getFirst();
                Hash otherId = spend.spendId().equals(first.spendId()) ? null : first.spendId();
                long start = otherId == null ? Math.max(first.start(), range.start()) : first.start();
                long end = otherId == null ? start + 1 : first.end();
                return new SpendRecord(
                        otherId == null ? Statement.RELEASED : otherId,
                        List.of(new SpendRecord.Range(range.lock(), range.fallbackTimeMillis(), start, end)));
            }
        }
        return null;
    }

    /** Returns whether a record of {@code spend} has the mark bit. */
    boolean hasMarkBit(SpendRecord spend) {
        for (int index = 0; index < spend.ranges().size(); index++) {
            SpendRecord.Range range = spend.ranges().get(index);
            LockState state = findLock(range.lock(), range.start());
            if (state != null && state.isMarked(range.start(), range.end(), spend.spendId())) {
                return true;
            }
        }
        return false;
    }

    /** Returns the fallback time of a lock, or {@code defaultMillis} if it has no record. */
    public long getFallbackTimeMillis(LockKey key, long defaultMillis) {
        SlotArray slots = getSlots(key);
        int slot = slots.findSlot(key);
        return slot == SlotArray.ABSENT ? defaultMillis : slots.getFallbackTimeMillis(slot);
    }

    /** Returns false if the owner of {@code lock} has no restriction in its committee. */
    boolean mayHoldRestriction(LockKey lock) {
        LockSegment segment = findSegment(lock);
        return segment != null && segment.mayHoldRestrictions();
    }

    boolean containsSeparateMark(LockKey key) {
        LockSegment segment = findSegment(key);
        return segment != null
                && segment.mayHoldSeparateMarks()
                && segment.getSlots().findSlot(key) != SlotArray.ABSENT;
    }

    /**
     * Returns the number that {@link #addProvenSpend} has stored for the lock {@code lockId}, or {@link LockNumber#NONE}. An
     * owner could find two IDs with one {@code key}, but not with a third equal word.
     */
    public long getProvenNumber(LockKey key, Hash lockId) {
        SlotArray slots = getSlots(key);
        int slot = slots.findSlot(key);
        return slot == SlotArray.ABSENT || slots.getProvenIdWord(slot) != lockId.word2()
                ? LockNumber.NONE
                : slots.getLockNumber(slot);
    }

    /** Names the lock to which the number of the latest {@link #addProvenSpend} under {@code key} belongs. */
    public void setProvenId(LockKey key, Hash lockId) {
        SlotArray slots = getSlots(key);
        slots.setProvenIdWord(slots.findSlot(key), lockId.word2());
    }

    public boolean isClosed(long lockNumber) {
        return closedLocks.contains(lockNumber);
    }

    public long getClosedLockCount() {
        return closedLocks.getSize();
    }

    /** Forgets closed locks whose fallback time is before {@code floorMillis}. */
    public void removeExpiredClosedLocks(long floorMillis) {
        closedLocks.removeExpired(floorMillis);
    }

    /** Loads the first lock of each of {@code spends} into the CPU cache. */
    public void prefetchLocks(List<SpendRecord> spends) {
        prefetcher.prefetchLocks(spends, spend -> spend.ranges().getFirst().lock(), Target.VALUE_AND_SCHEDULE);
    }

    /** Like {@link #prefetchLocks}, but loads only what {@link #getProvenNumber} reads. */
    public void prefetchProvenNumbers(List<SpendRecord> spends) {
        prefetcher.prefetchLocks(spends, spend -> spend.ranges().getFirst().lock(), Target.SLOT);
    }

    /** Adds the ranges of {@code entry} whose locks {@code isSelected} accepts. */
    void addSpends(LogEntry.Spends entry, Predicate<LockKey> isSelected) {
        record SpentRange(SpendRecord spend, SpendRecord.Range range) {}
        List<SpentRange> selected = new ArrayList<>(entry.spends().size());
        for (SpendRecord spend : entry.spends()) {
            for (int index = 0; index < spend.ranges().size(); index++) {
                SpendRecord.Range range = spend.ranges().get(index);
                if (isSelected.test(range.lock())) {
                    selected.add(new SpentRange(spend, range));
                }
            }
        }
        prefetcher.forEach(
                selected,
                spent -> spent.range().lock(),
                Target.VALUE_AND_SCHEDULE,
                spent -> getOrCreateSegment(spent.range().lock())
                        .addRecord(
                                spent.range(),
                                spent.spend().spendId(),
                                spent.spend().isMarked(),
                                entry.timeSeconds()));
    }

    public void addSpend(SpendRecord spend, long timeSeconds) {
        for (SpendRecord.Range range : spend.ranges()) {
            getOrCreateSegment(range.lock()).addRecord(range, spend.spendId(), spend.isMarked(), timeSeconds);
        }
    }

    /**
     * Like {@link #addSpend}, and remembers the number from the verified proof of each range's lock. The numbers are in
     * no log or copy.
     */
    public void addProvenSpend(SpendRecord spend, long[] lockNumbers, long timeSeconds) {
        for (int index = 0; index < lockNumbers.length; index++) {
            SpendRecord.Range range = spend.ranges().get(index);
            LockSegment segment = getOrCreateSegment(range.lock());
            int slot = segment.addRecord(range, spend.spendId(), spend.isMarked(), timeSeconds);
            segment.getSlots().setLockNumber(slot, lockNumbers[index]);
        }
    }

    /** Counts a write of {@code spends}, which are in the table, as a change of their locks. */
    public void raiseSequences(List<SpendRecord> spends) {
        for (SpendRecord spend : spends) {
            for (int index = 0; index < spend.ranges().size(); index++) {
                LockKey key = spend.ranges().get(index).lock();
                LockSegment segment = findSegment(key);
                int slot =
                        segment == null ? SlotArray.ABSENT : segment.getSlots().findSlot(key);
                if (segment != null && slot != SlotArray.ABSENT) {
                    segment.raiseSequence(slot);
                }
            }
        }
    }

    /** Adds a page by union. */
    public void addLocks(LogEntry.Page page) {
        addLocks(page, _ -> true);
    }

    void addLocks(LogEntry.Page page, Predicate<LockKey> isSelected) {
        switch (page) {
            case LogEntry.ClosedLocks _ -> closedLocks.addChunks(page.content());
            case LogEntry.Locks locks -> {
                List<PageLock> selected = new ArrayList<>();
                PageLock.forEachLock(context.networkId, locks, lock -> {
                    if (isSelected.test(lock.key())) {
                        selected.add(lock);
                    }
                });
                prefetcher.forEach(
                        selected,
                        PageLock::key,
                        Target.VALUE_AND_SCHEDULE,
                        lock -> getOrCreateSegment(lock.key()).addLock(lock));
            }
        }
    }

    /** Returns whether the stored form of this table refuses every spend that {@code page} refuses. */
    public boolean containsPage(LogEntry.Page page) {
        return switch (page) {
            case LogEntry.ClosedLocks _ -> closedLocks.containsChunks(page.content());
            case LogEntry.Locks locks -> containsLocks(PageLock.listLocks(context.networkId, locks));
        };
    }

    private boolean containsLocks(List<PageLock> locks) {
        for (PageLock lock : locks) {
            LockSegment segment = findSegment(lock.key());
            if (segment == null || !segment.containsLock(lock)) {
                return false;
            }
        }
        return true;
    }

    public void applySettlements(LogEntry.Settlements settlements) {
        prefetcher.forEach(settlements.locks(), LockSettlement::lock, Target.VALUE_AND_SCHEDULE, settlement -> {
            switch (settlement) {
                case LockSettlement.Spent spent ->
                    coalesceLock(spent.lock(), spent.spentRanges(), settlements.timeSeconds(), LockState.UNLIMITED);
                case LockSettlement.Closed closed -> closeLock(closed, settlements.timeSeconds());
            }
        });
    }

    private void closeLock(LockSettlement.Closed closed, long timeSeconds) {
        for (long lockNumber : closed.lockNumbers()) {
            closedLocks.addNumber(lockNumber, closed.fallbackTimeMillis());
        }
        int slot = getSlots(closed.lock()).findSlot(closed.lock());
        // A recent record may belong to another lock with this key, which the ledger did not have yet.
        if (slot != SlotArray.ABSENT && !getOrCreateSegment(closed.lock()).hasRecentRecord(slot, timeSeconds)) {
            getOrCreateSegment(closed.lock()).removeSlot(slot);
        }
    }

    /**
     * Returns about {@code maxBytes} of the locks in {@code range} that changed after {@code afterSequence}. A scan from
     * {@link ScanCursor#START} to its last page returns every change that preceded its first page. The closed
     * locks come last, so a lock that closes before the scan reaches it is among them.
     */
    public LockPage readPage(KeyRange range, long afterSequence, ScanCursor cursor, int maxBytes, long floorMillis) {
        return readPage(range, afterSequence, cursor, maxBytes, floorMillis, /* defersBusyLocks= */ false);
    }

    /**
     * With {@code defersBusyLocks}, a scan is not complete: it leaves large locks that keep changing to the next scan, which
     * would otherwise read all their records again.
     */
    LockPage readPage(
            KeyRange range,
            long afterSequence,
            ScanCursor cursor,
            int maxBytes,
            long floorMillis,
            boolean defersBusyLocks) {
        ByteWriter output = pageWriter.reset();
        if (isAtClosedLocks(cursor)) {
            long nextChunkId = closedLocks.writeChunks(
                    cursor.segmentId() - FIRST_CHUNK_SEGMENT_ID, afterSequence, maxBytes, output);
            return new LockPage(
                    new LogEntry.ClosedLocks(floorMillis, output.toByteArray()),
                    nextChunkId < 0 ? null : new ScanCursor(FIRST_CHUNK_SEGMENT_ID + nextChunkId, 0));
        }
        int lockCount = 0;
        int remainingSlotCount = Math.max(MIN_SCANNED_SLOTS_PER_PAGE, maxBytes / PAGE_BYTES_PER_SCANNED_SLOT);
        for (LockSegment segment : getSegments(range, cursor.segmentId())) {
            SlotArray slots = segment.getSlots();
            int slotLimit = segment.getMaxSequence() > afterSequence ? slots.getSlotLimit() : 0;
            int startSlot = segment.findStartSlot(cursor);
            while ((startSlot = slots.skipUnchangedPages(startSlot, slotLimit, afterSequence)) < slotLimit) {
                if (output.size() >= maxBytes || remainingSlotCount <= 0) {
                    return new LockPage(
                            new LogEntry.Locks(floorMillis, lockCount, output.toByteArray()),
                            segment.createCursor(startSlot));
                }
                int endSlot = Math.min(slotLimit, startSlot + SCANNED_SLOTS_PER_BATCH);
                IntArrayList changedSlots = slots.listChangedSlots(startSlot, endSlot, afterSequence);
                segment.prefetchSlots(changedSlots);
                for (int index = 0; index < changedSlots.size(); index++) {
                    int slot = changedSlots.getInt(index);
                    if (output.size() >= maxBytes) {
                        endSlot = slot;
                        break;
                    }
                    if (slots.isInRange(slot, range) && !(defersBusyLocks && segment.tryDeferExport(slot))) {
                        segment.exportLock(slot).writeTo(output);
                        lockCount++;
                    }
                }
                remainingSlotCount -= endSlot - startSlot;
                startSlot = endSlot;
            }
        }
        return new LockPage(
                new LogEntry.Locks(floorMillis, lockCount, output.toByteArray()),
                closedLocks.getSize() == 0 ? null : new ScanCursor(FIRST_CHUNK_SEGMENT_ID, 0));
    }

    public static boolean isAtClosedLocks(ScanCursor cursor) {
        return cursor.segmentId() >= FIRST_CHUNK_SEGMENT_ID;
    }

    /** Divides {@code page} into pages of about {@code maxBytes}, which together have its effect. */
    public List<LogEntry.Page> splitPage(LogEntry.Page page, int maxBytes) {
        return page instanceof LogEntry.Locks locks
                ? PageLock.splitPage(context.networkId, locks, maxBytes)
                : List.of(page);
    }

    /**
     * Adds the keys of the next {@code maxCount} locks of {@code range} to {@code output}. Returns the cursor at which to
     * continue, or null at the end of the range.
     */
    public @Nullable ScanCursor listLocks(KeyRange range, ScanCursor cursor, int maxCount, List<LockKey> output) {
        for (LockSegment segment : getSegments(range, cursor.segmentId())) {
            SlotArray slots = segment.getSlots();
            for (int slot = segment.findStartSlot(cursor); slot < slots.getSlotLimit(); slot++) {
                if (output.size() == maxCount) {
                    return segment.createCursor(slot);
                }
                if (slots.isInRange(slot, range)) {
                    output.add(slots.getKey(slot));
                }
            }
        }
        return null;
    }

    /** Returns the totals of the locks in {@code range} whose fallback time is at least {@code floorMillis}. */
    public RangeSummary summarize(KeyRange range, long floorMillis) {
        RangeSummary summary = new RangeSummary(floorMillis, 0, 0);
        for (LockSegment segment : getSegments(range, 0)) {
            summary = segment.addToSummary(summary, range);
        }
        return summary;
    }

    /** Returns the totals of the locks in {@code range} that changed after {@code afterSequence}. It scans their slots. */
    public RangeSummary summarizeChanges(KeyRange range, long afterSequence) {
        RangeSummary summary = new RangeSummary(0, 0, 0);
        for (LockSegment segment : getSegments(range, 0)) {
            summary = segment.addChangesToSummary(summary, range, afterSequence);
        }
        return summary;
    }

    public long countLocks(KeyRange range) {
        return summarize(range, 0).lockCount();
    }

    /** Returns the bytes of the encoded and the decoded locks, without the free blocks of the pool. */
    public long getLiveBytes() {
        return context.liveBytes + closedLocks.getLiveBytes();
    }

    /** Like {@link #getLiveBytes}, with the slots of removed locks, whose memory no record can use. */
    long getOccupiedBytes() {
        return getLiveBytes() + context.freeSlotBytes;
    }

    /** Returns the sum of all increases of the locks' bytes. */
    long getAddedBytes() {
        return context.addedBytes;
    }

    /** Writes a present lock as a part of a page, with only what {@link LockState#copyIntervalsAndNewestRecord} returns. */
    void writeIntervals(LockKey key, ByteWriter output) {
        getOrCreateSegment(key).writeIntervals(getSlots(key).findSlot(key), output);
    }

    /** Returns the first segment whose ID is at least {@code minSegmentId}, or null. */
    @Nullable
    LockSegment findSegmentFrom(long minSegmentId) {
        Map.Entry<Long, LockSegment> entry = sortedSegments.ceilingEntry(minSegmentId);
        return entry == null ? null : entry.getValue();
    }

    /**
     * Frees the slots of removed locks, by replacing {@code segment} with a copy. A scan that has stopped within the segment
     * starts it again. Like any copy, it has no proven numbers and no spent prefixes.
     */
    void compactSegment(LockSegment segment) {
        LogEntry.Page locks = readPage(segment.getKeys(), 0, ScanCursor.START, Integer.MAX_VALUE, 0)
                .locks();
        int firstCursorIndex =
                segment.createCursor(segment.getSlots().getSlotLimit()).slot();
        RangeSummary expectedSummary = summarize(segment.getKeys(), 0);
        removeSegment(segment);
        if (locks.lockCount() > 0) {
            addSegment(getSegmentId(segment), firstCursorIndex);
            addLocks(locks);
        }
        if (!summarize(segment.getKeys(), 0).equals(expectedSummary)) {
            throw new IllegalStateException("the compaction of range %s has changed its totals %s"
                    .formatted(segment.getKeys(), expectedSummary));
        }
    }

    /** Returns roughly the size of all pages. */
    long estimatePageBytes() {
        return getLiveBytes() - PAGE_SAVING_BYTES_PER_LOCK * countLocks(KeyRange.ALL);
    }

    /** Returns the bytes that the table has reserved for slots and values. It keeps them when locks are removed. */
    public long getReservedValueBytes() {
        return context.pool.getCapacityBytes();
    }

    void removeRange(KeyRange range) {
        for (LockSegment segment : List.copyOf(getSegments(range, 0))) {
            if (range.contains(segment.getKeys())) {
                removeSegment(segment);
            } else {
                removeLocks(segment, range, Long.MAX_VALUE);
            }
        }
    }

    /** Remembers {@code prefixes} for the sweeps of the locks that have exact records. */
    public void addSpentPrefixes(List<SpentPrefix> prefixes) {
        prefetcher.forEach(prefixes, SpentPrefix::lock, Target.SPENT_END, prefix -> {
            LockSegment segment = findSegment(prefix.lock());
            if (segment != null) {
                segment.addSpentPrefix(prefix);
            }
        });
    }

    /**
     * Visits about {@code maxLockCount} locks from the start of {@code range}, and returns the remaining keys, or null. It removes
     * the locks whose fallback time is before {@code floorMillis}. It coalesces the old records within a {@link SpentPrefix}, and
     * passes each such change to {@code onCoalesced}. The locks with other old records go to {@code onUnsettled}.
     * It stops within a segment that has many due locks. The remaining keys may then equal {@code range}, and the next call resumes.
     */
    public @Nullable KeyRange sweep(
            KeyRange range,
            long floorMillis,
            long nowSeconds,
            int maxLockCount,
            Consumer<LockSettlement> onCoalesced,
            Consumer<LockKey> onUnsettled) {
        List<LockSegment> segments = new ArrayList<>();
        KeyRange remainingKeys = null;
        int lockCount = 0;
        for (LockSegment segment : getSegments(range, 0)) {
            if (lockCount >= maxLockCount) {
                remainingKeys = new KeyRange(segment.getKeys().start(), range.end());
                break;
            }
            segments.add(segment);
            lockCount += segment.getSlots().getSize();
        }
        int maxDueCount = Math.ceilDiv(maxLockCount, SWEPT_LOCKS_PER_DUE_LOCK);
        for (LockSegment segment : segments) {
            removeLocks(segment, range, floorMillis - 1);
            // An empty segment has been freed.
            if (segment.getSlots().getSize() > 0
                    && !segment.sweepDueLocks(range, nowSeconds, maxDueCount, onCoalesced, onUnsettled)) {
                return new KeyRange(Math.max(range.start(), segment.getKeys().start()), range.end());
            }
        }
        return remainingKeys;
    }

    /** Returns the locks with thousands of records that were spent since the last call. */
    public List<LockKey> drainBusyLocks() {
        List<LockKey> locks = List.copyOf(context.busyLocks);
        context.busyLocks.clear();
        return locks;
    }

    /** Applies {@link LockState#coalesceOldRecords} to a lock, if present. Returns how many old records remain. */
    public int coalesceLock(LockKey key, IntervalSet spentRanges, long nowSeconds, int maxUnsettledCount) {
        LockSegment segment = findSegment(key);
        int slot = segment == null ? SlotArray.ABSENT : segment.getSlots().findSlot(key);
        return segment == null || slot == SlotArray.ABSENT || segment.isInterval(slot)
                ? 0
                : segment.coalesceLock(slot, spentRanges, nowSeconds, maxUnsettledCount);
    }

    /** Sets how many of each lock's newest old records are exempt from {@link #limitOldRecords}. */
    public void setProtectedRecordCount(int recordCount) {
        context.protectedRecordCount = recordCount;
    }

    /**
     * Passes the coins of each old record of a lock, except the protected ones, to {@code isExcess}, and
     * coalesces the record if that returns true. Returns whether it has coalesced any.
     */
    public boolean limitOldRecords(LockKey key, long nowSeconds, LockState.RangePredicate isExcess) {
        return isCoalescible(key)
                && getOrCreateSegment(key).limitOldRecords(getSlots(key).findSlot(key), nowSeconds, isExcess);
    }

    /** Returns whether a lock has an exact record or a gap. */
    public boolean isCoalescible(LockKey key) {
        int slot = getSlots(key).findSlot(key);
        return slot != SlotArray.ABSENT && !getOrCreateSegment(key).isInterval(slot);
    }

    private @Nullable LockSegment findSegment(LockKey key) {
        return segmentsById.get(key.partitionKey() >>> SEGMENT_KEY_BITS);
    }

    private SlotArray getSlots(LockKey key) {
        LockSegment segment = findSegment(key);
        return segment == null ? EMPTY_SLOTS : segment.getSlots();
    }

    private void removeLocks(LockSegment segment, KeyRange range, long maxFallbackTimeMillis) {
        segment.removeLocks(range, maxFallbackTimeMillis);
        if (segment.getSlots().getSize() == 0) {
            removeSegment(segment);
        }
    }

    private void removeSegment(LockSegment segment) {
        segment.freeBlocks();
        segmentsById.remove(getSegmentId(segment));
        sortedSegments.remove(getSegmentId(segment));
    }

    private Collection<LockSegment> getSegments(KeyRange range, long minSegmentId) {
        long firstId = Math.max(minSegmentId, range.start() >>> SEGMENT_KEY_BITS);
        long lastId = (range.end() - 1) >>> SEGMENT_KEY_BITS;
        return firstId > lastId
                ? List.of()
                : sortedSegments.subMap(firstId, true, lastId, true).values();
    }

    private LockSegment getOrCreateSegment(LockKey key) {
        LockSegment segment = findSegment(key);
        return segment == null ? addSegment(key.partitionKey() >>> SEGMENT_KEY_BITS, 0) : segment;
    }

    private LockSegment addSegment(long segmentId, int firstCursorIndex) {
        var keys = new KeyRange(segmentId << SEGMENT_KEY_BITS, (segmentId + 1) << SEGMENT_KEY_BITS);
        var segment = new LockSegment(context, keys, firstCursorIndex);
        segmentsById.put(segmentId, segment);
        sortedSegments.put(segmentId, segment);
        return segment;
    }

    static long getSegmentId(LockSegment segment) {
        return segment.getKeys().start() >>> SEGMENT_KEY_BITS;
    }
}
