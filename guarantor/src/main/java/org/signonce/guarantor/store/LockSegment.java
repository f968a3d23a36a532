package org.signonce.guarantor.store;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * The locks of one narrow key range. A lock is stored as a {@link LockValue}, with two exceptions that have an empty
 * value. A lock that is one interval is given by its slot's totals. A lock with many records that had to be read stays
 * decoded, so that a retry or a late spend does not cost time in proportion to its record count.
 */
final class LockSegment {
    /** Decoding this many records costs less than a signature check. */
    static final int MAX_ENCODED_RECORDS = 256;
    /** The ledger is asked again about an unsettled record after a quarter of its age, and at least this often. */
    private static final long MAX_RETRY_SECONDS = 600;

    /** An old record waits this long for the newer ones of its lock, so that one step coalesces them all. */
    private static final long MAX_GROUPING_SECONDS = 20;

    /** A lock with a minute's records of this size is more likely than not to change between two passes of a standby copy. */
    private static final int MIN_DEFERRED_BYTES = 256;

    static final int MIN_BUSY_RECORDS = 4_096;
    /** A shorter value has room for another exact record. Even the largest value fits in one block of the pool. */
    private static final int MAX_APPENDABLE_BYTES = LockState.MAX_EXACT_RECORDS * LockValue.MIN_RECORD_BYTES;

    private static final int MIN_FREE_SHARE_DIVISOR = 32;
    private static final long MAX_COMPACTED_BYTES = 16 << 20;

    /** The buffers and the change counter that all segments of a table share. */
    static final class Context {
        final NetworkId networkId;
        final long hashSeed;
        final BlockPool pool = new BlockPool();
        final ByteWriter writer = new ByteWriter();
        final LockState importedState = new LockState();
        final Set<LockKey> busyLocks = new LinkedHashSet<>();
        LockState scratchState = new LockState();
        /** Even, like the sequence number of every change. That of a deferral is odd. */
        long sequence;
        /** Keeps the compiler from removing the loads. */
        long prefetchChecksum;

        int protectedRecordCount = RecordTable.PROTECTED_RECORDS;

        // Sums over all segments. addedBytes counts every increase of liveBytes.
        long liveBytes;
        long freeSlotBytes;
        long addedBytes;

        Context(NetworkId networkId, long hashSeed) {
            this.networkId = networkId;
            this.hashSeed = hashSeed;
        }
    }

    private final Context context;
    private final KeyRange keys;
    private final SlotArray slots;
    private final Int2ObjectOpenHashMap<LockState> decodedStates = new Int2ObjectOpenHashMap<>(0);
    private final SettlementSchedule schedule;
    /** The {@link SpentPrefix#end} of each scheduled slot, or 0. It is in no log or copy, and empty except on a primary. */
    private long[] spentEnds = LongArrays.EMPTY_ARRAY;

    /** The index of slot 0 in a {@link ScanCursor}. It exceeds those of the segments that this one has replaced. */
    private final int firstCursorIndex;

    private long decodedBytes;

    // This segment's share of the sums in the context.
    private long countedLiveBytes;
    private long countedFreeSlotBytes;

    private long coveredAmount;
    private long maxSequence;
    private long minFallbackTimeMillis = Long.MAX_VALUE;
    private boolean mayHoldSeparateMarks;
    private boolean mayHoldRestrictions;

    LockSegment(Context context, KeyRange keys, int firstCursorIndex) {
        this.firstCursorIndex = firstCursorIndex;
        this.context = context;
        this.keys = keys;
        this.slots = new SlotArray(keys.start(), context.hashSeed, context.pool);
        this.schedule = new SettlementSchedule(slots);
    }

    KeyRange getKeys() {
        return keys;
    }

    SlotArray getSlots() {
        return slots;
    }

    ScanCursor createCursor(int slot) {
        return new ScanCursor(RecordTable.getSegmentId(this), firstCursorIndex + slot);
    }

    /** Returns the slot at which a scan continues, which is 0 if {@code cursor} points into an earlier or a replaced segment. */
    int findStartSlot(ScanCursor cursor) {
        return cursor.segmentId() == RecordTable.getSegmentId(this) ? Math.max(0, cursor.slot() - firstCursorIndex) : 0;
    }

    /** Returns whether {@link RecordTable#compactSegment} would free enough, pause briefly and leave room for its cursors. */
    boolean isWorthCompacting() {
        return countedFreeSlotBytes > countedLiveBytes / MIN_FREE_SHARE_DIVISOR
                && countedLiveBytes <= MAX_COMPACTED_BYTES
                && firstCursorIndex < Integer.MAX_VALUE / 4;
    }

    /** Frees the memory of all locks. The segment must not be used afterwards. */
    void freeBlocks() {
        slots.freeBlocks();
        setCountedBytes(0, 0);
    }

    private void updateCountedBytes() {
        setCountedBytes(slots.getLiveBytes() + decodedBytes, slots.getFreeSlotBytes());
    }

    private void setCountedBytes(long liveBytes, long freeSlotBytes) {
        context.addedBytes += Math.max(0, liveBytes - countedLiveBytes);
        context.liveBytes += liveBytes - countedLiveBytes;
        context.freeSlotBytes += freeSlotBytes - countedFreeSlotBytes;
        countedLiveBytes = liveBytes;
        countedFreeSlotBytes = freeSlotBytes;
    }

    private long getDecodedBytes(int slot) {
        return isDecoded(slot) ? decodedStates.get(slot).getHeapBytes() : 0;
    }

    /** Reads what a change of a lock needs outside of {@link #getSlots}. */
    long prefetchSchedule() {
        return decodedStates.size() + schedule.prefetchEnd();
    }

    long getSpentEnd(int slot) {
        return slot < spentEnds.length ? spentEnds[slot] : 0;
    }

    private void clearSpentEnd(int slot) {
        if (slot < spentEnds.length) {
            spentEnds[slot] = 0;
        }
    }

    /** Returns whether this segment has never had a lock. */
    boolean isUnused() {
        return maxSequence == 0;
    }

    long getMaxSequence() {
        return maxSequence;
    }

    /** Returns false if no lock here has ever had the form of a separate reversal mark, the single coin 0. */
    boolean mayHoldSeparateMarks() {
        return mayHoldSeparateMarks;
    }

    /** Returns false if no lock here has ever had the form of a restriction: see {@link RestrictionRecords}. */
    boolean mayHoldRestrictions() {
        return mayHoldRestrictions;
    }

    /** Returns the state of {@code slot}. It is valid until the next call on any segment of the table. */
    LockState loadState(int slot) {
        LockState state = decodeState(slot);
        if (state.getRecordCount() > MAX_ENCODED_RECORDS && slots.getValueLength(slot) > 0) {
            state.trimCapacity();
            decodedStates.put(slot, state);
            slots.setValue(slot, context.writer.getBuffer(), 0, 0);
            context.scratchState = new LockState();
            decodedBytes += state.getHeapBytes();
            updateCountedBytes();
        }
        return state;
    }

    /** Adds a record by union, to a lock that is created if absent, and returns its slot. */
    int addRecord(SpendRecord.Range range, Hash spendId, boolean isMarked, long timeSeconds) {
        ByteWriter writer = context.writer.reset();
        int slot = slots.findSlot(range.lock());
        if (slot == SlotArray.ABSENT) {
            slot = slots.addSlot(range.lock());
        }
        raiseFallbackTime(slot, range.fallbackTimeMillis());
        schedule.addSlot(slot, getSettlementSeconds(timeSeconds));
        if (isInterval(slot)) {
            writeState(slot, writer);
        }
        long gap = range.start() - slots.getNextOffset(slot);
        int length = slots.getValueLength(slot) + writer.size();
        // An appended record has no mark bit.
        if (isMarked || gap < 0 || length == 0 || length >= MAX_APPENDABLE_BYTES) {
            applyChange(slot, loadState(slot), state -> {
                boolean added = LockValue.addNewestRecord(state, range.start(), range.end(), spendId, timeSeconds);
                added |= isMarked && state.markRecord(range.start(), range.end(), spendId);
                if (state.getRecordCount() >= MIN_BUSY_RECORDS) {
                    context.busyLocks.add(range.lock());
                }
                return state.enforceLimits() || added;
            });
            raiseSequence(slot);
            return slot;
        }
        if (length >= MIN_BUSY_RECORDS * LockValue.MIN_RECORD_BYTES) {
            context.busyLocks.add(range.lock());
        }
        long amount = range.end() - range.start();
        LockValue.writeAppendedRecord(writer, gap, amount, spendId, timeSeconds);
        slots.appendToValue(slot, writer.getBuffer(), writer.size());
        recordChange(slot, range.end(), slots.getCoveredAmount(slot) + amount);
        return slot;
    }

    /** Adds a lock by union. */
    void addLock(PageLock lock) {
        boolean addsInterval = isInterval(lock);
        int slot = slots.findSlot(lock.key());
        if (slot == SlotArray.ABSENT) {
            slot = slots.addSlot(lock.key());
            replaceValue(slot, lock, addsInterval);
        } else if (!hasSameValue(slot, lock)) {
            mergeLock(slot, lock, addsInterval);
        }
        raiseSequence(slot);
        raiseFallbackTime(slot, lock.fallbackTimeMillis());
        if (!addsInterval) {
            schedule.addSlot(slot, 0);
        }
    }

    /**
     * If {@code lock} is a later state of the stored one, it is their union and its bytes are kept. The next copy of a busy lock
     * then extends those bytes, and needs no decoding. Nor does an interval from coin 0 that absorbs the stored lock.
     */
    private void mergeLock(int slot, PageLock lock, boolean addsInterval) {
        int length = slots.getValueLength(slot);
        boolean isAbsorbed = addsInterval
                && lock.coveredAmount() == lock.nextOffset()
                && slots.getNextOffset(slot) <= lock.nextOffset();
        if (length > 0
                && (isAbsorbed
                        || (length < lock.length() && slots.hasValue(slot, lock.array(), lock.offset(), length)))) {
            replaceValue(slot, lock, addsInterval);
            return;
        }
        LockState imported = lock.readState(context.networkId, context.importedState);
        LockState stored = decodeState(slot);
        if (!isDecoded(slot) && imported.containsAll(stored)) {
            replaceValue(slot, lock, addsInterval);
        } else {
            applyChange(slot, stored, state -> {
                boolean added = state.addAll(imported);
                return state.enforceLimits() || added;
            });
        }
    }

    private void replaceValue(int slot, PageLock lock, boolean isInterval) {
        slots.setValue(slot, lock.array(), lock.offset(), isInterval ? 0 : lock.length());
        recordChange(slot, lock.nextOffset(), lock.coveredAmount());
    }

    /** Returns whether the stored lock refuses every spend that {@code lock} refuses, for at least as long. */
    boolean containsLock(PageLock lock) {
        int slot = slots.findSlot(lock.key());
        return slot != SlotArray.ABSENT
                && slots.getFallbackTimeMillis(slot) >= lock.fallbackTimeMillis()
                && (hasSameValue(slot, lock)
                        || decodeState(slot).containsAll(lock.readState(context.networkId, context.importedState)));
    }

    private boolean hasSameValue(int slot, PageLock lock) {
        return slots.getNextOffset(slot) == lock.nextOffset()
                && slots.getCoveredAmount(slot) == lock.coveredAmount()
                && (isInterval(slot)
                        ? isInterval(lock)
                        : slots.hasValue(slot, lock.array(), lock.offset(), lock.length()));
    }

    private boolean isInterval(PageLock lock) {
        ByteWriter interval = context.writer.reset();
        LockState.writeInterval(interval, lock.nextOffset() - lock.coveredAmount(), lock.nextOffset());
        return Arrays.equals(
                interval.getBuffer(), 0, interval.size(), lock.array(), lock.offset(), lock.offset() + lock.length());
    }

    /** Encodes a lock whose value is empty. */
    private void writeState(int slot, ByteWriter writer) {
        if (isInterval(slot)) {
            LockState.writeInterval(writer, getIntervalStart(slot), slots.getNextOffset(slot));
        } else {
            decodedStates.get(slot).write(writer);
        }
    }

    private long getIntervalStart(int slot) {
        return slots.getNextOffset(slot) - slots.getCoveredAmount(slot);
    }

    /**
     * If the lock of {@code slot} is large and has changed since its last deferral, gives it a new sequence number and returns
     * true. Every scan in progress may then omit the lock, because the next one will find it as a change.
     */
    boolean tryDeferExport(int slot) {
        if (slots.getSequence(slot) % 2 == 1 || (slots.getValueLength(slot) < MIN_DEFERRED_BYTES && !isDecoded(slot))) {
            return false;
        }
        context.sequence += 2;
        maxSequence = context.sequence - 1;
        slots.setSequence(slot, maxSequence);
        return true;
    }

    /** Returns the lock of {@code slot}. It is valid until the next call on any segment of the table. */
    PageLock exportLock(int slot) {
        ByteWriter writer = context.writer.reset();
        boolean isEncoded = slots.getValueLength(slot) > 0;
        if (!isEncoded) {
            writeState(slot, writer);
        }
        return new PageLock(
                slots.getKey(slot),
                slots.getFallbackTimeMillis(slot),
                slots.getNextOffset(slot),
                slots.getCoveredAmount(slot),
                isEncoded ? slots.getValueArray(slot) : writer.getBuffer(),
                isEncoded ? slots.getValueOffset(slot) : 0,
                isEncoded ? slots.getValueLength(slot) : writer.size());
    }

    /** Returns {@code summary} plus the locks of {@code range} that are at or above its floor. */
    RangeSummary addToSummary(RangeSummary summary, KeyRange range) {
        if (range.contains(keys) && minFallbackTimeMillis >= summary.floorMillis()) {
            return summary.plus(slots.getSize(), coveredAmount);
        }
        long lockCount = 0;
        long amount = 0;
        for (int slot = 0; slot < slots.getSlotLimit(); slot++) {
            if (slots.isInRange(slot, range) && slots.getFallbackTimeMillis(slot) >= summary.floorMillis()) {
                lockCount++;
                amount += slots.getCoveredAmount(slot);
            }
        }
        return summary.plus(lockCount, amount);
    }

    /** Returns {@code summary} plus the locks of {@code range} that changed after {@code afterSequence}. */
    RangeSummary addChangesToSummary(RangeSummary summary, KeyRange range, long afterSequence) {
        IntArrayList changedSlots = slots.listChangedSlots(0, slots.getSlotLimit(), afterSequence);
        boolean isContained = range.contains(keys);
        long lockCount = 0;
        long amount = 0;
        for (int index = 0; index < changedSlots.size(); index++) {
            int slot = changedSlots.getInt(index);
            if (isContained || slots.isInRange(slot, range)) {
                lockCount++;
                amount += slots.getCoveredAmount(slot);
            }
        }
        return summary.plus(lockCount, amount);
    }

    /** Removes the locks of {@code range} whose fallback time is at most {@code maxFallbackTimeMillis}. */
    void removeLocks(KeyRange range, long maxFallbackTimeMillis) {
        if (minFallbackTimeMillis > maxFallbackTimeMillis) {
            return;
        }
        minFallbackTimeMillis = Long.MAX_VALUE;
        for (int slot = 0; slot < slots.getSlotLimit(); slot++) {
            if (slots.isInRange(slot, range) && slots.getFallbackTimeMillis(slot) <= maxFallbackTimeMillis) {
                removeSlot(slot);
            } else if (slots.isUsed(slot)) {
                minFallbackTimeMillis = Math.min(minFallbackTimeMillis, slots.getFallbackTimeMillis(slot));
            }
        }
    }

    void removeSlot(int slot) {
        coveredAmount -= slots.getCoveredAmount(slot);
        decodedBytes -= getDecodedBytes(slot);
        decodedStates.remove(slot);
        clearSpentEnd(slot);
        slots.removeSlot(slot);
        updateCountedBytes();
    }

    /** See {@link RecordTable#addSpentPrefixes}. */
    void addSpentPrefix(SpentPrefix prefix) {
        int slot = slots.findSlot(prefix.lock());
        if (slot != SlotArray.ABSENT && schedule.containsSlot(slot)) {
            if (slot >= spentEnds.length) {
                spentEnds = Arrays.copyOf(spentEnds, slots.getSlotLimit() + slots.getSlotLimit() / 8);
            }
            spentEnds[slot] = Math.max(spentEnds[slot], prefix.end());
        }
    }

    /** See {@link RecordTable#sweep}. Returns false if due locks remain after {@code maxCount}. */
    boolean sweepDueLocks(
            KeyRange range,
            long nowSeconds,
            int maxCount,
            Consumer<LockSettlement> onCoalesced,
            Consumer<LockKey> onUnsettled) {
        IntArrayList dueSlots = schedule.listDueSlots(nowSeconds, maxCount);
        prefetchSlots(dueSlots);
        for (int index = 0; index < dueSlots.size(); index++) {
            context.prefetchChecksum += getSpentEnd(dueSlots.getInt(index));
        }
        return schedule.visitDueSlots(nowSeconds, maxCount, slot -> {
            if (slots.isUsed(slot) && !slots.isInRange(slot, range)) {
                return nowSeconds;
            }
            long dueSeconds = !slots.isUsed(slot) || isInterval(slot)
                    ? SettlementSchedule.NEVER
                    : sweepLock(slot, nowSeconds, onCoalesced, onUnsettled);
            if (dueSeconds == SettlementSchedule.NEVER) {
                clearSpentEnd(slot);
            }
            return dueSeconds;
        });
    }

    /** See {@link LockPrefetcher}. */
    void prefetchSlots(IntArrayList slotList) {
        int[] pageBlocks = new int[slotList.size()];
        Arrays.setAll(pageBlocks, index -> slots.getPageBlock(slotList.getInt(index)));
        context.prefetchChecksum += SlotArray.prefetchSlots(
                context.pool, pageBlocks, slotList.elements(), slotList.size(), /* includesValues= */ true);
    }

    /** Returns the next due time of {@code slot}. */
    private long sweepLock(
            int slot, long nowSeconds, Consumer<LockSettlement> onCoalesced, Consumer<LockKey> onUnsettled) {
        LockState state = decodeState(slot);
        long dueSeconds = getDueSeconds(state);
        if (dueSeconds > nowSeconds) {
            return dueSeconds;
        }
        long spentEnd = getSpentEnd(slot);
        if (spentEnd > 0) {
            IntervalSet spentRanges = IntervalSet.ofBounds(0, spentEnd);
            long previousSequence = context.sequence;
            int oldCount = coalesceState(slot, state, spentRanges, nowSeconds, LockState.UNLIMITED);
            if (context.sequence > previousSequence) {
                onCoalesced.accept(new LockSettlement.Spent(slots.getKey(slot), spentRanges));
            }
            if (oldCount == 0) {
                return getDueSeconds(state);
            }
        }
        onUnsettled.accept(slots.getKey(slot));
        // Each sweep must count the records that fall under the node's limit.
        return state.getRecordCount() > context.protectedRecordCount
                ? nowSeconds
                : nowSeconds + Math.min((nowSeconds - dueSeconds) / 4, MAX_RETRY_SECONDS);
    }

    private static long getDueSeconds(LockState state) {
        return state.getRecordCount() == 0
                ? SettlementSchedule.NEVER
                : getSettlementSeconds(Math.min(
                        state.getNewestRecordSeconds(), state.getOldestRecordSeconds() + MAX_GROUPING_SECONDS));
    }

    /** See {@link RecordTable#coalesceLock}. */
    int coalesceLock(int slot, IntervalSet spentRanges, long nowSeconds, int maxUnsettledCount) {
        LockState state = decodeState(slot);
        long previousSequence = context.sequence;
        int oldCount = coalesceState(slot, state, spentRanges, nowSeconds, maxUnsettledCount);
        if (oldCount == 0 && state.getRecordCount() > 0 && context.sequence > previousSequence) {
            schedule.postponeSlot(slot);
        }
        return oldCount;
    }

    private int coalesceState(
            int slot, LockState decoded, IntervalSet spentRanges, long nowSeconds, int maxUnsettledCount) {
        applyChange(slot, decoded, state -> {
            boolean changed = state.coalesceOldRecords(spentRanges, nowSeconds, maxUnsettledCount);
            return state.enforceLimits() || changed;
        });
        return decoded.countOldRecords(nowSeconds);
    }

    /** See {@link RecordTable#limitOldRecords}. */
    boolean limitOldRecords(int slot, long nowSeconds, LockState.RangePredicate isExcess) {
        return tryCoalesce(slot, state -> state.limitOldRecords(nowSeconds, context.protectedRecordCount, isExcess));
    }

    /** See {@link LockState#coalesceExcessRecords}. {@code slot} may be unused. */
    boolean coalesceExcessRecords(int slot, long nowSeconds, long minAgeSeconds, LockState.RangePredicate isExcess) {
        return !isInterval(slot)
                && tryCoalesce(slot, state -> state.coalesceExcessRecords(nowSeconds, minAgeSeconds, isExcess));
    }

    /** Returns the work of {@link #coalesceExcessRecords}, in units of about one record. */
    long estimateVisitCost(int slot) {
        return isInterval(slot)
                ? 1
                : 4 + (slots.getValueLength(slot) + getDecodedBytes(slot)) / LockValue.MIN_RECORD_BYTES;
    }

    /** See {@link RecordTable#writeIntervals}. */
    void writeIntervals(int slot, ByteWriter output) {
        LockState state = decodeState(slot).copyIntervalsAndNewestRecord();
        ByteWriter value = context.writer.reset();
        state.write(value);
        output.write(new PageLock(
                slots.getKey(slot),
                slots.getFallbackTimeMillis(slot),
                state.getNextOffset(),
                state.getCoveredAmount(),
                value.getBuffer(),
                0,
                value.size()));
    }

    private boolean tryCoalesce(int slot, Predicate<LockState> coalescing) {
        long previousSequence = context.sequence;
        applyChange(slot, decodeState(slot), state -> {
            boolean changed = coalescing.test(state);
            return state.enforceLimits() || changed;
        });
        return context.sequence > previousSequence;
    }

    boolean hasRecentRecord(int slot, long nowSeconds) {
        return !isInterval(slot) && getSettlementSeconds(decodeState(slot).getNewestRecordSeconds()) > nowSeconds;
    }

    /** Returns the first time at which a record of {@code recordSeconds} is old. */
    private static long getSettlementSeconds(long recordSeconds) {
        return recordSeconds + LockState.EXACT_RETENTION_SECONDS + 1;
    }

    /** Returns whether the lock has no exact record and at most one interval. */
    boolean isInterval(int slot) {
        return slots.getValueLength(slot) == 0 && !isDecoded(slot);
    }

    private boolean isDecoded(int slot) {
        return !decodedStates.isEmpty() && decodedStates.containsKey(slot);
    }

    /** Like {@link #loadState}, for a rare access that should leave an encoded lock encoded. */
    private LockState decodeState(int slot) {
        if (isInterval(slot)) {
            context.scratchState.setInterval(getIntervalStart(slot), slots.getNextOffset(slot));
            return context.scratchState;
        }
        int length = slots.getValueLength(slot);
        if (length == 0) {
            return decodedStates.get(slot);
        }
        LockValue.readState(
                new ByteReader(context.networkId, slots.getValueArray(slot), slots.getValueOffset(slot), length),
                context.scratchState);
        return context.scratchState;
    }

    /** Applies {@code change}, which returns whether it changed {@code state}. */
    private void applyChange(int slot, LockState state, Predicate<LockState> change) {
        long previousBytes = getDecodedBytes(slot);
        if (change.test(state)) {
            boolean isDecoded = isDecoded(slot);
            if (!isDecoded || state.getRecordCount() <= MAX_ENCODED_RECORDS) {
                if (isDecoded) {
                    decodedStates.remove(slot);
                }
                context.writer.reset();
                if (state.getRecordCount() > 0 || state.getIntervalCount() > 1) {
                    state.write(context.writer);
                }
                slots.setValue(slot, context.writer.getBuffer(), 0, context.writer.size());
            } else {
                state.trimCapacity();
            }
            decodedBytes += getDecodedBytes(slot) - previousBytes;
            recordChange(slot, state.getNextOffset(), state.getCoveredAmount());
        }
    }

    private void raiseFallbackTime(int slot, long fallbackTimeMillis) {
        if (fallbackTimeMillis >= slots.getFallbackTimeMillis(slot)) {
            slots.setFallbackTimeMillis(slot, fallbackTimeMillis);
            minFallbackTimeMillis = Math.min(minFallbackTimeMillis, fallbackTimeMillis);
        }
    }

    private void recordChange(int slot, long nextOffset, long lockAmount) {
        coveredAmount += lockAmount - slots.getCoveredAmount(slot);
        slots.setTotals(slot, nextOffset, lockAmount);
        updateCountedBytes();
        mayHoldSeparateMarks |= nextOffset == 1;
        mayHoldRestrictions |= nextOffset > RestrictionRecords.FIRST_COIN;
        raiseSequence(slot);
    }

    /** Makes the next pass of every copy read the lock of {@code slot}. */
    void raiseSequence(int slot) {
        context.sequence += 2;
        maxSequence = context.sequence;
        slots.setSequence(slot, maxSequence);
    }
}
