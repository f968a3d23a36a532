package org.signonce.gateway.store;

import java.util.Arrays;

/**
 * Maps uniformly distributed keys to their positions in a {@link PaymentIdJournal}, at about 6 bytes a key.
 *
 * <p>It has many small hash tables with linear probing, which resize one at a time and at different sizes, so no operation takes
 * longer than about 2 ms. A slot holds the low bits of a position, and above them a tag from the key, which spares most reads of the
 * journal. An empty slot is 0.
 */
final class PaymentIdIndex {
    static final long NOT_FOUND = -1;

    private static final int POSITION_BITS = 29;

    /** The journal must hold fewer entries. */
    static final long MAX_SPAN = 1L << POSITION_BITS;

    private static final int SHARD_BITS = 11;
    private static final int MIN_SLOTS = 16;
    private static final int[] NO_SLOTS = new int[1];

    private final PaymentIdJournal journal;
    private final int[][] shards = new int[1 << SHARD_BITS][];
    private final int[] keyCounts = new int[1 << SHARD_BITS];
    private long keyCount;

    /** Keeps the compiler from removing the loads of {@link #prefetchSlots}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchChecksum;

    PaymentIdIndex(PaymentIdJournal journal) {
        this.journal = journal;
        Arrays.fill(shards, NO_SLOTS);
    }

    long getKeyCount() {
        return keyCount;
    }

    long findPosition(long key) {
        int[] slots = shards[getShard(key)];
        int slot = slots[findSlotIndex(slots, key)];
        return slot == 0 ? NOT_FOUND : decodePosition(slot);
    }

    /** Loads the first slot of each key into the CPU's cache. These loads are independent, so their cache misses overlap. */
    void prefetchSlots(PaymentIdEntries entries) {
        int checksum = 0;
        for (int entry = 0; entry < entries.getCount(); entry++) {
            long key = entries.getKey(entry);
            int[] slots = shards[getShard(key)];
            checksum ^= slots[getFirstIndex(slots, key)];
        }
        prefetchChecksum = checksum;
    }

    /** The journal must hold {@code key} at {@code position}. */
    void putPosition(long key, long position) {
        int shard = getShard(key);
        if (5L * (keyCounts[shard] + 1) > 4L * shards[shard].length) {
            // The first size depends on the shard, so that the shards do not all grow within a few seconds.
            resizeShard(shard, Math.max(MIN_SLOTS + shard % (MIN_SLOTS / 2), shards[shard].length * 3 / 2));
        }
        int[] slots = shards[shard];
        int index = findSlotIndex(slots, key);
        if (slots[index] == 0) {
            keyCounts[shard]++;
            keyCount++;
        }
        slots[index] = getTag(key) << POSITION_BITS | (int) (position & (MAX_SPAN - 1));
    }

    /** Removes {@code key} and returns true if it maps to {@code position}, which the journal must still hold. */
    boolean removePosition(long key, long position) {
        int shard = getShard(key);
        int[] slots = shards[shard];
        int gap = findSlotIndex(slots, key);
        if (slots[gap] == 0 || decodePosition(slots[gap]) != position) {
            return false;
        }
        for (int index = getNextIndex(slots, gap); slots[index] != 0; index = getNextIndex(slots, index)) {
            int first = getFirstIndex(slots, journal.getKey(decodePosition(slots[index])));
            if (gap < index ? first <= gap || first > index : first <= gap && first > index) {
                slots[gap] = slots[index];
                gap = index;
            }
        }
        slots[gap] = 0;
        keyCount--;
        if (--keyCounts[shard] < slots.length / 5 && slots.length > 4 * MIN_SLOTS) {
            resizeShard(shard, slots.length / 2);
        }
        return true;
    }

    private void resizeShard(int shard, int slotCount) {
        int[] oldSlots = shards[shard];
        int[] slots = new int[slotCount];
        // A separate pass lets the cache misses of the journal overlap.
        int[] firstIndexes = new int[oldSlots.length];
        for (int oldIndex = 0; oldIndex < oldSlots.length; oldIndex++) {
            if (oldSlots[oldIndex] != 0) {
                firstIndexes[oldIndex] = getFirstIndex(slots, journal.getKey(decodePosition(oldSlots[oldIndex])));
            }
        }
        for (int oldIndex = 0; oldIndex < oldSlots.length; oldIndex++) {
            int slot = oldSlots[oldIndex];
            if (slot != 0) {
                int index = firstIndexes[oldIndex];
                while (slots[index] != 0) {
                    index = getNextIndex(slots, index);
                }
                slots[index] = slot;
            }
        }
        shards[shard] = slots;
    }

    /** Returns the index of the slot of {@code key}, or of the empty slot that it would take. */
    private int findSlotIndex(int[] slots, long key) {
        int tag = getTag(key);
        int index = getFirstIndex(slots, key);
        while (slots[index] != 0
                && (slots[index] >>> POSITION_BITS != tag || journal.getKey(decodePosition(slots[index])) != key)) {
            index = getNextIndex(slots, index);
        }
        return index;
    }

    private long decodePosition(int slot) {
        long startPosition = journal.getStartPosition();
        return startPosition + ((slot - startPosition) & (MAX_SPAN - 1));
    }

    private static int getShard(long key) {
        return (int) (key >>> (Long.SIZE - SHARD_BITS));
    }

    /** Returns a number from 1 to 7. */
    private static int getTag(long key) {
        return 1 + ((((int) (key >>> 32) & 0xffff) * 7) >>> 16);
    }

    private static int getFirstIndex(int[] slots, long key) {
        return (int) (((key & 0xffff_ffffL) * slots.length) >>> 32);
    }

    private static int getNextIndex(int[] slots, int index) {
        return index + 1 == slots.length ? 0 : index + 1;
    }
}
