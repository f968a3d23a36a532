package org.signonce.guarantor.store;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.signonce.protocol.KeyRange;

/**
 * Maps lock keys to stable slots, each with a few fields and a byte string: pages of slots, an open-addressing index over
 * them, and values. Pages and values are blocks of a shared pool, so the garbage collector copies only the index.
 */
final class SlotArray {
    static final int ABSENT = -1;

    /** The partition keys of one array differ in this many low bits. */
    static final int KEY_BITS = 22;

    /** The flags of {@link SettlementSchedule}. They outlive the removal of a lock. */
    static final int SCHEDULED_FLAG = 1 << 24;

    static final int POSTPONED_FLAG = 1 << 25;

    /** The low bits of the partition key, above the fallback time. */
    private static final int KEY_AND_FALLBACK_TIME = 0;

    private static final int ID_HIGH = 1;
    private static final int ID_LOW = 2;
    private static final int LOCK_NUMBER = 3;
    private static final int SEQUENCE = 4;
    /** The block in the high half, and the flags above the length in the low half. */
    private static final int LOCATION = 5;

    private static final int NEXT_OFFSET = 6;
    private static final int COVERED_AMOUNT = 7;

    /** The third word of the ID of the lock whose proof stated {@link #LOCK_NUMBER}. */
    private static final int PROVEN_ID_WORD = 8;

    private static final int STRIDE = 9;
    private static final int LENGTH_MASK = (1 << 24) - 1;
    private static final int APPENDED_RECORD_BYTES = 40;
    private static final long FREE_SEQUENCE = -1;
    private static final int FALLBACK_TIME_BITS = Long.SIZE - KEY_BITS;
    /** Stands for every time from the year 2109 on. */
    private static final long MAX_FALLBACK_TIME = (1L << FALLBACK_TIME_BITS) - 1;

    /** A page then fills a block of 4 KiB. */
    private static final int PAGE_SLOTS = 56;

    /** Aligns the fields of a page, after the header of its block. */
    private static final int PAGE_PADDING_BYTES = 3;

    /** After its slots, a page has the highest sequence number that any has had, so that a scan for few changes reads few pages. */
    private static final int PAGE_SEQUENCE = PAGE_SLOTS * STRIDE;

    private static final int PAGE_BYTES = PAGE_PADDING_BYTES + (PAGE_SEQUENCE + 1) * Long.BYTES;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    /** Keeps an owner who chooses lock IDs from choosing their index positions. */
    private final long hashSeed;

    private final long firstKey;
    private final BlockPool pool;
    private final IntArrayList freeSlots = new IntArrayList();
    private int[] pageBlocks = new int[1];
    private int slotLimit;
    /**
     * An entry is 0, or a slot plus one in the bits of {@link #getSlotMask} and its hash in the others, so that a probe seldom
     * reads another key's slot. The index grows from three quarters to half full, and so takes at most 8 bytes for a slot.
     */
    private int[] index = new int[2];

    private long liveBytes;

    SlotArray(long firstKey, long hashSeed, BlockPool pool) {
        this.firstKey = firstKey;
        this.pool = pool;
        this.hashSeed = hashSeed;
    }

    int getSize() {
        return slotLimit - freeSlots.size();
    }

    /** Returns an exclusive upper bound of the slots in use. */
    int getSlotLimit() {
        return slotLimit;
    }

    /** Returns the bytes that the index, the slots in use and their values occupy. */
    long getLiveBytes() {
        return (long) getSize() * STRIDE * Long.BYTES + (long) index.length * Integer.BYTES + liveBytes;
    }

    /** Returns the bytes of the slots of removed locks, which only new locks of this array can use. */
    long getFreeSlotBytes() {
        return (long) freeSlots.size() * STRIDE * Long.BYTES;
    }

    int findSlot(LockKey key) {
        int hash = hash(key.idHigh(), key.idLow());
        for (int position = findCandidatePosition(hash, getHomePosition(hash));
                index[position] != 0;
                position = findCandidatePosition(hash, getNextPosition(position))) {
            int slot = getIndexedSlot(position);
            if (get(slot, ID_HIGH) == key.idHigh()
                    && get(slot, ID_LOW) == key.idLow()
                    && getPartitionKey(slot) == key.partitionKey()) {
                return slot;
            }
        }
        return ABSENT;
    }

    /**
     * Returns the first slot that {@link #findSlot} would examine, or else the one that {@link #addSlot} would use if its page
     * exists. The array must have had a slot.
     */
    int predictSlot(int hash) {
        int slot = getIndexedSlot(findCandidatePosition(hash, getHomePosition(hash)));
        if (slot != ABSENT) {
            return slot;
        }
        if (!freeSlots.isEmpty()) {
            return freeSlots.topInt();
        }
        return slotLimit % PAGE_SLOTS == 0 ? slotLimit - 1 : slotLimit;
    }

    int prefetchArrayHeaders() {
        return index.length + pageBlocks.length + freeSlots.size();
    }

    int prefetchIndexEntry(int position) {
        return index[position];
    }

    int getPageBlock(int slot) {
        return pageBlocks[slot / PAGE_SLOTS];
    }

    /** Loads the first {@code count} {@code slots} into the CPU cache, and their values too if {@code includesValues}. */
    static int prefetchSlots(BlockPool pool, int[] pageBlocks, int[] slots, int count, boolean includesValues) {
        long[] addresses = new long[4 * count];
        for (int index = 0; index < count; index++) {
            addresses[2 * index] = BlockPool.getAddress(pageBlocks[index], getFieldIndex(slots[index], 0));
            addresses[2 * index + 1] = addresses[2 * index] + (STRIDE - 1) * Long.BYTES;
        }
        int sum = pool.prefetchBytes(addresses, 2 * count);
        if (!includesValues) {
            return sum;
        }
        int addressCount = 0;
        for (int index = 0; index < count; index++) {
            int pageBlock = pageBlocks[index];
            long location =
                    (long) LONG.get(pool.getChunk(pageBlock), getFieldOffset(pageBlock, slots[index], LOCATION));
            int block = (int) (location >>> Integer.SIZE);
            int length = (int) location & LENGTH_MASK;
            int lastIndex = Math.min(length + APPENDED_RECORD_BYTES, BlockPool.getBlockBytes(length) - 2);
            addresses[addressCount++] = BlockPool.getAddress(pageBlock, getFieldIndex(0, PAGE_SEQUENCE));
            addresses[addressCount] = BlockPool.getAddress(block, 0);
            addresses[addressCount + 1] = BlockPool.getAddress(block, length - 1);
            addresses[addressCount + 2] = BlockPool.getAddress(block, lastIndex);
            addressCount += 3 * (-length >>> (Integer.SIZE - 1));
        }
        return sum + pool.prefetchBytes(addresses, addressCount);
    }

    /** Returns the slots in use in {@code [startSlot, endSlot)} whose sequence number exceeds {@code afterSequence}. */
    IntArrayList listChangedSlots(int startSlot, int endSlot, long afterSequence) {
        int[] changedSlots = new int[endSlot - startSlot];
        int count = 0;
        for (int slot = skipUnchangedPages(startSlot, endSlot, afterSequence);
                slot < endSlot;
                slot = skipUnchangedPages(slot, endSlot, afterSequence)) {
            int block = pageBlocks[slot / PAGE_SLOTS];
            byte[] chunk = pool.getChunk(block);
            int offset = getFieldOffset(block, slot, SEQUENCE);
            for (int pageEnd = Math.min(endSlot, (slot / PAGE_SLOTS + 1) * PAGE_SLOTS); slot < pageEnd; slot++) {
                // No branch depends on the loaded value, so the cache misses overlap.
                changedSlots[count] = slot;
                count += (int) ((afterSequence - Math.max(0, (long) LONG.get(chunk, offset))) >>> (Long.SIZE - 1));
                offset += STRIDE * Long.BYTES;
            }
        }
        return IntArrayList.wrap(changedSlots, count);
    }

    /** Returns the first slot from {@code startSlot} on whose page has changed after {@code afterSequence}, at most {@code endSlot}. */
    int skipUnchangedPages(int startSlot, int endSlot, long afterSequence) {
        int slot = startSlot;
        while (slot < endSlot && get(slot - slot % PAGE_SLOTS, PAGE_SEQUENCE) <= afterSequence) {
            slot = (slot / PAGE_SLOTS + 1) * PAGE_SLOTS;
        }
        return Math.min(slot, endSlot);
    }

    /** Adds an absent key with an empty value and returns its slot. */
    int addSlot(LockKey key) {
        int slot = freeSlots.isEmpty() ? slotLimit++ : freeSlots.popInt();
        int pageIndex = slot / PAGE_SLOTS;
        if (pageIndex == pageBlocks.length) {
            pageBlocks = Arrays.copyOf(pageBlocks, 2 * pageBlocks.length);
        }
        if (pageBlocks[pageIndex] == BlockPool.NO_BLOCK) {
            int block = pool.allocateBlock(PAGE_BYTES);
            int offset = BlockPool.getValueOffset(block);
            Arrays.fill(pool.getChunk(block), offset, offset + PAGE_BYTES, (byte) 0);
            pageBlocks[pageIndex] = block;
        }
        for (int field = 0; field < STRIDE; field++) {
            if (field != LOCATION) {
                set(slot, field, 0);
            }
        }
        set(slot, KEY_AND_FALLBACK_TIME, key.partitionKey() << FALLBACK_TIME_BITS);
        set(slot, ID_HIGH, key.idHigh());
        set(slot, ID_LOW, key.idLow());
        if (4L * getSize() > 3L * index.length) {
            rebuildIndex(2 * getSize());
        } else {
            addToIndex(slot, hashSlot(slot));
        }
        return slot;
    }

    void removeSlot(int slot) {
        removeFromIndex(slot);
        resizeValue(slot, 0, 0);
        set(slot, SEQUENCE, FREE_SEQUENCE);
        freeSlots.add(slot);
    }

    /** Gives all values and pages back to the pool. The array must not be used afterwards. */
    void freeBlocks() {
        pool.deferFrees(() -> {
            for (int slot = 0; slot < slotLimit && liveBytes > 0; slot++) {
                pool.freeBlock(getBlock(slot), getValueLength(slot));
            }
            for (int pageIndex = 0; pageIndex < Math.ceilDiv(slotLimit, PAGE_SLOTS); pageIndex++) {
                pool.freeBlock(pageBlocks[pageIndex], PAGE_BYTES);
            }
        });
    }

    /** Returns whether {@code slot} is in use and its key is in {@code range}. */
    boolean isInRange(int slot, KeyRange range) {
        return isUsed(slot) && range.contains(getPartitionKey(slot));
    }

    boolean isUsed(int slot) {
        return get(slot, SEQUENCE) != FREE_SEQUENCE;
    }

    LockKey getKey(int slot) {
        return new LockKey(getPartitionKey(slot), get(slot, ID_HIGH), get(slot, ID_LOW));
    }

    long getFallbackTimeMillis(int slot) {
        long timeMillis = get(slot, KEY_AND_FALLBACK_TIME) & MAX_FALLBACK_TIME;
        return timeMillis == MAX_FALLBACK_TIME ? Long.MAX_VALUE : timeMillis;
    }

    void setFallbackTimeMillis(int slot, long fallbackTimeMillis) {
        long keyBits = get(slot, KEY_AND_FALLBACK_TIME) & ~MAX_FALLBACK_TIME;
        set(slot, KEY_AND_FALLBACK_TIME, keyBits | Math.min(fallbackTimeMillis, MAX_FALLBACK_TIME));
    }

    long getLockNumber(int slot) {
        return get(slot, LOCK_NUMBER);
    }

    long getProvenIdWord(int slot) {
        return get(slot, PROVEN_ID_WORD);
    }

    void setProvenIdWord(int slot, long word) {
        set(slot, PROVEN_ID_WORD, word);
    }

    void setLockNumber(int slot, long lockNumber) {
        set(slot, LOCK_NUMBER, lockNumber);
    }

    long getSequence(int slot) {
        return get(slot, SEQUENCE);
    }

    /** {@code sequence} must exceed every earlier one. */
    void setSequence(int slot, long sequence) {
        set(slot - slot % PAGE_SLOTS, PAGE_SEQUENCE, sequence);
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

    /** Returns the array that holds the value of {@code slot}; it is valid until the next change of the table. */
    byte[] getValueArray(int slot) {
        return pool.getChunk(getBlock(slot));
    }

    int getValueOffset(int slot) {
        return BlockPool.getValueOffset(getBlock(slot));
    }

    int getValueLength(int slot) {
        return (int) get(slot, LOCATION) & LENGTH_MASK;
    }

    boolean hasFlag(int slot, int flag) {
        return (get(slot, LOCATION) & flag) != 0;
    }

    void setFlag(int slot, int flag, boolean isSet) {
        long location = get(slot, LOCATION);
        set(slot, LOCATION, isSet ? location | flag : location & ~flag);
    }

    boolean hasValue(int slot, byte[] source, int sourceOffset, int length) {
        int offset = getValueOffset(slot);
        return Arrays.equals(
                getValueArray(slot),
                offset,
                offset + getValueLength(slot),
                source,
                sourceOffset,
                sourceOffset + length);
    }

    void setValue(int slot, byte[] source, int sourceOffset, int length) {
        resizeValue(slot, length, 0);
        System.arraycopy(source, sourceOffset, getValueArray(slot), getValueOffset(slot), length);
    }

    /** Appends the first {@code length} bytes of {@code source} to the value of {@code slot}. */
    void appendToValue(int slot, byte[] source, int length) {
        int oldLength = getValueLength(slot);
        resizeValue(slot, oldLength + length, oldLength);
        System.arraycopy(source, 0, getValueArray(slot), getValueOffset(slot) + oldLength, length);
    }

    /** Preserves the first {@code keptLength} bytes of the value. */
    private void resizeValue(int slot, int length, int keptLength) {
        int block = getBlock(slot);
        int oldLength = getValueLength(slot);
        int addedBytes = BlockPool.getBlockBytes(length) - BlockPool.getBlockBytes(oldLength);
        if (addedBytes != 0) {
            int newBlock = pool.allocateBlock(length);
            System.arraycopy(
                    pool.getChunk(block),
                    BlockPool.getValueOffset(block),
                    pool.getChunk(newBlock),
                    BlockPool.getValueOffset(newBlock),
                    keptLength);
            pool.freeBlock(block, oldLength);
            liveBytes += addedBytes;
            block = newBlock;
        }
        set(slot, LOCATION, (long) block << 32 | (get(slot, LOCATION) & (SCHEDULED_FLAG | POSTPONED_FLAG)) | length);
    }

    private int getBlock(int slot) {
        return (int) (get(slot, LOCATION) >>> 32);
    }

    private void rebuildIndex(int capacity) {
        index = new int[capacity];
        // The first loop has no branch on a loaded value, so its cache misses overlap.
        int[] hashes = new int[slotLimit];
        for (int slot = 0; slot < slotLimit; slot++) {
            hashes[slot] = hashSlot(slot);
        }
        for (int slot = 0; slot < slotLimit; slot++) {
            if (freeSlots.isEmpty() || isUsed(slot)) {
                addToIndex(slot, hashes[slot]);
            }
        }
    }

    private void addToIndex(int slot, int hash) {
        int position = getHomePosition(hash);
        while (index[position] != 0) {
            position = getNextPosition(position);
        }
        index[position] = (hash & ~getSlotMask()) | (slot + 1);
    }

    /** Moves later entries of the probe sequence into the vacated position, so that no tombstone remains. */
    private void removeFromIndex(int slot) {
        int vacant = getHomePosition(hashSlot(slot));
        while (getIndexedSlot(vacant) != slot) {
            vacant = getNextPosition(vacant);
        }
        for (int position = getNextPosition(vacant); index[position] != 0; position = getNextPosition(position)) {
            int home = getHomePosition(hashSlot(getIndexedSlot(position)));
            if (Math.floorMod(position - home, index.length) >= Math.floorMod(position - vacant, index.length)) {
                index[vacant] = index[position];
                vacant = position;
            }
        }
        index[vacant] = 0;
    }

    /** Returns the first position from {@code startPosition} on that is empty, or whose entry matches {@code hash}. */
    private int findCandidatePosition(int hash, int startPosition) {
        int position = startPosition;
        while (index[position] != 0 && ((index[position] ^ hash) & ~getSlotMask()) != 0) {
            position = getNextPosition(position);
        }
        return position;
    }

    int getHomePosition(int hash) {
        return Integer.remainderUnsigned(hash, index.length);
    }

    private int getNextPosition(int position) {
        return position + 1 == index.length ? 0 : position + 1;
    }

    private int getIndexedSlot(int position) {
        return (index[position] & getSlotMask()) - 1;
    }

    private int getSlotMask() {
        return -1 >>> Integer.numberOfLeadingZeros(index.length);
    }

    private long getPartitionKey(int slot) {
        return firstKey + (get(slot, KEY_AND_FALLBACK_TIME) >>> FALLBACK_TIME_BITS);
    }

    private int hashSlot(int slot) {
        return hash(get(slot, ID_HIGH), get(slot, ID_LOW));
    }

    int hash(long idHigh, long idLow) {
        return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(idHigh ^ hashSeed) ^ idLow);
    }

    private long get(int slot, int field) {
        int block = pageBlocks[slot / PAGE_SLOTS];
        return (long) LONG.get(pool.getChunk(block), getFieldOffset(block, slot, field));
    }

    private void set(int slot, int field, long value) {
        int block = pageBlocks[slot / PAGE_SLOTS];
        LONG.set(pool.getChunk(block), getFieldOffset(block, slot, field), value);
    }

    private static int getFieldOffset(int block, int slot, int field) {
        return BlockPool.getValueOffset(block) + getFieldIndex(slot, field);
    }

    private static int getFieldIndex(int slot, int field) {
        return PAGE_PADDING_BYTES + (slot % PAGE_SLOTS * STRIDE + field) * Long.BYTES;
    }
}
