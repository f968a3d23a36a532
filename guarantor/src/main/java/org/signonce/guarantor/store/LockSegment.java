package org.signonce.guarantor.store;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Predicate;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * The locks of one narrow key range. A lock's state is stored encoded, except that the state of a busy lock stays
 * decoded, so that a spend of it does not cost time in proportion to its record count.
 */
final class LockSegment {
    private static final int MAX_ENCODED_RECORDS = 48;
    /** No state with more than the minimum number of exact records has a shorter encoding. */
    private static final int MIN_COMPACTABLE_BYTES = (LockState.MIN_EXACT_RECORDS + 1) * (Hash.BYTES + 3);

    /** The buffers and the change counter that all segments of a table share. */
    static final class Context {
        final NetworkId networkId;
        final long hashSeed;
        final ByteWriter writer = new ByteWriter();
        LockState scratchState = new LockState();
        long sequence;

        Context(NetworkId networkId, long hashSeed) {
            this.networkId = networkId;
            this.hashSeed = hashSeed;
        }
    }

    private final Context context;
    private final KeyRange keys;
    private final SlotArray slots;
    private final Int2ObjectOpenHashMap<LockState> decodedStates = new Int2ObjectOpenHashMap<>(0);
    private long coveredAmount;
    private long maxSequence;
    private long minFallbackTimeMillis = Long.MAX_VALUE;
    private boolean compactable;

    LockSegment(Context context, KeyRange keys) {
        this.context = context;
        this.keys = keys;
        this.slots = new SlotArray(context.hashSeed);
    }

    KeyRange getKeys() {
        return keys;
    }

    SlotArray getSlots() {
        return slots;
    }

    long getMaxSequence() {
        return maxSequence;
    }

    /** Returns the state of {@code slot}. It is valid until the next call on any segment of the table. */
    LockState loadState(int slot) {
        if (slots.getValueLength(slot) == 0) {
            return decodedStates.get(slot);
        }
        context.scratchState.read(createReader(slot));
        return context.scratchState;
    }

    /** Applies {@code change}, which returns whether it changed the state, to a lock that is created if absent. */
    void update(LockKey key, long fallbackTimeMillis, Predicate<LockState> change) {
        int slot = slots.findSlot(key);
        LockState state;
        if (slot == SlotArray.ABSENT) {
            slot = slots.addSlot(key);
            state = context.scratchState;
            state.clear();
        } else {
            state = loadState(slot);
        }
        raiseFallbackTime(slot, fallbackTimeMillis);
        applyChange(slot, state, change);
    }

    /** Adds an absent lock from its encoded state, without decoding it. */
    void addEncoded(LockKey key, long fallbackTimeMillis, byte[] source, int offset, int length) {
        int slot = slots.addSlot(key);
        raiseFallbackTime(slot, fallbackTimeMillis);
        slots.setValue(slot, source, offset, length);
        coveredAmount += getCoveredAmount(slot);
        compactable |= length >= MIN_COMPACTABLE_BYTES;
        markChanged(slot);
    }

    /** Writes the key, the fallback time and the length-prefixed state of {@code slot}. */
    void writeLock(int slot, ByteWriter output) {
        output.write(slots.getKey(slot)).writeVarint(slots.getFallbackTimeMillis(slot));
        int length = slots.getValueLength(slot);
        if (length == 0) {
            decodedStates.get(slot).write(context.writer.reset());
            output.writeVarint(context.writer.size()).writeRaw(context.writer.getBuffer(), 0, context.writer.size());
        } else {
            output.writeVarint(length).writeRaw(slots.getArena(), slots.getValueOffset(slot), length);
        }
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
                amount += getCoveredAmount(slot);
            }
        }
        return summary.plus(lockCount, amount);
    }

    /** Removes the locks of {@code range} whose fallback time is at most {@code maxFallbackTimeMillis}. */
    void removeLocks(KeyRange range, long maxFallbackTimeMillis) {
        if (minFallbackTimeMillis > maxFallbackTimeMillis) {
            return;
        }
        IntArrayList removedSlots = new IntArrayList();
        minFallbackTimeMillis = Long.MAX_VALUE;
        for (int slot = 0; slot < slots.getSlotLimit(); slot++) {
            if (slots.isInRange(slot, range) && slots.getFallbackTimeMillis(slot) <= maxFallbackTimeMillis) {
                coveredAmount -= getCoveredAmount(slot);
                decodedStates.remove(slot);
                removedSlots.add(slot);
            } else if (slots.isInRange(slot, keys)) {
                minFallbackTimeMillis = Math.min(minFallbackTimeMillis, slots.getFallbackTimeMillis(slot));
            }
        }
        if (!removedSlots.isEmpty()) {
            slots.removeSlots(removedSlots);
        }
    }

    /** Coalesces the old records of locks that are no longer being spent. */
    void compactStates(long nowSeconds) {
        if (!compactable) {
            return;
        }
        compactable = false;
        for (int slot = 0; slot < slots.getSlotLimit(); slot++) {
            int length = slots.getValueLength(slot);
            if (slots.isInRange(slot, keys) && (length == 0 || length >= MIN_COMPACTABLE_BYTES)) {
                applyChange(slot, loadState(slot), state -> state.compact(nowSeconds));
            }
        }
    }

    private void applyChange(int slot, LockState state, Predicate<LockState> change) {
        long oldAmount = state.getCoveredAmount();
        boolean changed = change.test(state);
        compactable |= state.getRecordCount() > LockState.MIN_EXACT_RECORDS;
        if (changed) {
            coveredAmount += state.getCoveredAmount() - oldAmount;
            storeState(slot, state);
            markChanged(slot);
        }
    }

    private void storeState(int slot, LockState state) {
        if (state.getRecordCount() <= MAX_ENCODED_RECORDS) {
            decodedStates.remove(slot);
            state.write(context.writer.reset());
            slots.setValue(slot, context.writer.getBuffer(), 0, context.writer.size());
        } else if (decodedStates.put(slot, state) == null) {
            slots.setValue(slot, context.writer.getBuffer(), 0, 0);
            context.scratchState = new LockState();
        }
    }

    private void raiseFallbackTime(int slot, long fallbackTimeMillis) {
        if (fallbackTimeMillis >= slots.getFallbackTimeMillis(slot)) {
            slots.setFallbackTimeMillis(slot, fallbackTimeMillis);
            minFallbackTimeMillis = Math.min(minFallbackTimeMillis, fallbackTimeMillis);
        }
    }

    private void markChanged(int slot) {
        maxSequence = ++context.sequence;
        slots.setSequence(slot, maxSequence);
    }

    private long getCoveredAmount(int slot) {
        return slots.getValueLength(slot) == 0
                ? decodedStates.get(slot).getCoveredAmount()
                : LockState.readCoveredAmount(createReader(slot));
    }

    private ByteReader createReader(int slot) {
        return new ByteReader(
                context.networkId, slots.getArena(), slots.getValueOffset(slot), slots.getValueLength(slot));
    }
}
