package org.signonce.guarantor.store;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.signonce.protocol.KeyRange;

/**
 * Maps lock keys to stable slots, each with a few fields and a byte string, in three primitive arrays: the slots, an
 * open-addressing index over them, and an arena for the byte strings.
 */
final class SlotArray {
    static final int ABSENT = -1;

    private static final int PARTITION_KEY = 0;
    private static final int ID_HIGH = 1;
    private static final int ID_LOW = 2;
    private static final int FALLBACK_TIME = 3;
    private static final int SEQUENCE = 4;
    /** The arena offset in the high half and the length in the low half. */
    private static final int LOCATION = 5;

    private static final int NEXT_OFFSET = 6;
    private static final int COVERED_AMOUNT = 7;
    private static final int STRIDE = 8;
    private static final long FREE_PARTITION_KEY = -1;
    /** Capacity for 1, 2, 4, 8, 12 and 16 records, so that a growing value moves five times and not with each record. */
    private static final int[] SMALL_CAPACITIES = {0, 48, 96, 176, 336, 496, 656};

    /** Keeps an owner who chooses lock IDs from choosing their index positions. */
    private final long hashSeed;

    private final IntArrayList freeSlots = new IntArrayList();
    private long[] fields = new long[2 * STRIDE];
    private int slotLimit;
    /** A slot plus one, or 0. At most half full. */
    private int[] index = new int[4];

    private byte[] arena = new byte[0];
    private int arenaEnd;
    private int liveBytes;

    SlotArray(long hashSeed) {
        this.hashSeed = hashSeed;
    }

    int getSize() {
        return slotLimit - freeSlots.size();
    }

    /** Returns an exclusive upper bound of the slots in use. */
    int getSlotLimit() {
        return slotLimit;
    }

    /** Returns the bytes that the slots in use and their values occupy. */
    long getLiveBytes() {
        return (long) getSize() * STRIDE * Long.BYTES + liveBytes;
    }

    int findSlot(LockKey key) {
        int mask = index.length - 1;
        for (int position = hash(key.idHigh(), key.idLow()) & mask;
                index[position] != 0;
                position = (position + 1) & mask) {
            int slot = index[position] - 1;
            if (get(slot, ID_HIGH) == key.idHigh()
                    && get(slot, ID_LOW) == key.idLow()
                    && get(slot, PARTITION_KEY) == key.partitionKey()) {
                return slot;
            }
        }
        return ABSENT;
    }

    /** Returns the first slot that {@link #findSlot} would examine, or {@link #ABSENT}. */
    int findFirstCandidate(LockKey key) {
        return index[hash(key.idHigh(), key.idLow()) & (index.length - 1)] - 1;
    }

    /** Returns the end of the value of {@code slot}, or 0. It reads both cache lines that the slot may span. */
    int peekValueEnd(int slot) {
        return slot != ABSENT && (get(slot, PARTITION_KEY) | get(slot, COVERED_AMOUNT)) >= 0
                ? getValueOffset(slot) + getValueLength(slot)
                : 0;
    }

    /** Adds an absent key with an empty value and returns its slot. */
    int addSlot(LockKey key) {
        int slot = freeSlots.isEmpty() ? slotLimit++ : freeSlots.popInt();
        if (slotLimit * STRIDE > fields.length) {
            fields = Arrays.copyOf(fields, (slotLimit + slotLimit / 4 + 2) * STRIDE);
        }
        Arrays.fill(fields, slot * STRIDE, (slot + 1) * STRIDE, 0);
        set(slot, PARTITION_KEY, key.partitionKey());
        set(slot, ID_HIGH, key.idHigh());
        set(slot, ID_LOW, key.idLow());
        if (2 * getSize() > index.length) {
            rebuildIndex(2 * index.length);
        } else {
            addToIndex(slot);
        }
        return slot;
    }

    void removeSlots(IntArrayList slots) {
        for (int position = 0; position < slots.size(); position++) {
            int slot = slots.getInt(position);
            liveBytes -= getCapacity(getValueLength(slot));
            set(slot, PARTITION_KEY, FREE_PARTITION_KEY);
            set(slot, LOCATION, 0);
            freeSlots.add(slot);
        }
        rebuildIndex(index.length);
        if (liveBytes < arena.length / 2) {
            compactArena();
        }
    }

    /** Returns whether {@code slot} is in use and its key is in {@code range}. */
    boolean isInRange(int slot, KeyRange range) {
        return range.contains(get(slot, PARTITION_KEY));
    }

    LockKey getKey(int slot) {
        return new LockKey(get(slot, PARTITION_KEY), get(slot, ID_HIGH), get(slot, ID_LOW));
    }

    long getFallbackTimeMillis(int slot) {
        return get(slot, FALLBACK_TIME);
    }

    void setFallbackTimeMillis(int slot, long fallbackTimeMillis) {
        set(slot, FALLBACK_TIME, fallbackTimeMillis);
    }

    long getSequence(int slot) {
        return get(slot, SEQUENCE);
    }

    void setSequence(int slot, long sequence) {
        set(slot, SEQUENCE, sequence);
    }

    long getNextOffset(int slot) {
        return get(slot, NEXT_OFFSET);
    }

    long getCoveredAmount(int slot) {
        return get(slot, COVERED_AMOUNT);
    }

    void setTotals(int slot, long nextOffset, long coveredAmount) {
        set(slot, NEXT_OFFSET, nextOffset);
        set(slot, COVERED_AMOUNT, coveredAmount);
    }

    /** Returns the array that holds the values; it is valid until the next change. */
    byte[] getArena() {
        return arena;
    }

    int getValueOffset(int slot) {
        return (int) (get(slot, LOCATION) >>> 32);
    }

    int getValueLength(int slot) {
        return (int) get(slot, LOCATION);
    }

    boolean hasValue(int slot, byte[] source, int sourceOffset, int length) {
        int offset = getValueOffset(slot);
        return Arrays.equals(arena, offset, offset + getValueLength(slot), source, sourceOffset, sourceOffset + length);
    }

    void setValue(int slot, byte[] source, int sourceOffset, int length) {
        int offset = resizeValue(slot, length, 0);
        System.arraycopy(source, sourceOffset, arena, offset, length);
    }

    /** Appends the first {@code length} bytes of {@code source} to the value of {@code slot}. */
    void appendToValue(int slot, byte[] source, int length) {
        int oldLength = getValueLength(slot);
        int offset = resizeValue(slot, oldLength + length, oldLength);
        System.arraycopy(source, 0, arena, offset + oldLength, length);
    }

    /** Returns the new offset of the value, of which the first {@code keptLength} bytes are preserved. */
    private int resizeValue(int slot, int length, int keptLength) {
        int offset = getValueOffset(slot);
        int oldCapacity = getCapacity(getValueLength(slot));
        int capacity = getCapacity(length);
        liveBytes += capacity - oldCapacity;
        if (capacity > oldCapacity) {
            byte[] oldArena = arena;
            if (arena.length - arenaEnd < capacity) {
                set(slot, LOCATION, 0);
                compactArena();
            }
            System.arraycopy(oldArena, offset, arena, arenaEnd, keptLength);
            offset = arenaEnd;
            arenaEnd += capacity;
        }
        set(slot, LOCATION, (long) offset << 32 | length);
        return offset;
    }

    private void compactArena() {
        byte[] newArena = new byte[Math.addExact(liveBytes, liveBytes / 2)];
        arenaEnd = 0;
        for (int slot = 0; slot < slotLimit; slot++) {
            int length = getValueLength(slot);
            System.arraycopy(arena, getValueOffset(slot), newArena, arenaEnd, length);
            set(slot, LOCATION, (long) arenaEnd << 32 | length);
            arenaEnd += getCapacity(length);
        }
        arena = newArena;
    }

    private void rebuildIndex(int capacity) {
        index = new int[capacity];
        for (int slot = 0; slot < slotLimit; slot++) {
            if (get(slot, PARTITION_KEY) != FREE_PARTITION_KEY) {
                addToIndex(slot);
            }
        }
    }

    private void addToIndex(int slot) {
        int mask = index.length - 1;
        int position = hash(get(slot, ID_HIGH), get(slot, ID_LOW)) & mask;
        while (index[position] != 0) {
            position = (position + 1) & mask;
        }
        index[position] = slot + 1;
    }

    private int hash(long idHigh, long idLow) {
        return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(idHigh ^ hashSeed) ^ idLow);
    }

    private static int getCapacity(int length) {
        for (int capacity : SMALL_CAPACITIES) {
            if (length <= capacity) {
                return capacity;
            }
        }
        // Geometric steps keep the cost of an append constant.
        int alignment = Integer.highestOneBit(length) / 2;
        return (length + alignment - 1) & -alignment;
    }

    private long get(int slot, int field) {
        return fields[slot * STRIDE + field];
    }

    private void set(int slot, int field, long value) {
        fields[slot * STRIDE + field] = value;
    }
}
