package org.signonce.gateway.group;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Maps the newest 64-bit keys to 64-bit values, in 24 bytes an entry and without objects for the garbage collector. Keys
 * must be uniformly distributed. Entries are numbered in order of insertion, so that a peer can follow them. They fill
 * two generations, of which the older is dropped when the newer is full.
 */
final class FingerprintTable {
    /** What {@link #get} returns for a missing key. It is not a valid value. */
    static final long ABSENT = 0;

    private static final int MIN_CAPACITY = 64;

    private final int generationCapacity;
    private Generation older = new Generation(0, MIN_CAPACITY);
    private Generation newer = new Generation(0, MIN_CAPACITY);

    /**
     * Entries of a table.
     *
     * @param keysAndValues each key, followed by its value
     * @param endSequence the number after that of the last entry that was considered
     */
    record Page(long[] keysAndValues, long endSequence) {}

    private static final class Generation {
        long firstSequence;
        final BitSet localEntries = new BitSet();
        long[] keysAndValues;

        /**
         * An open-addressing index with linear probing. A slot holds an entry's index plus one, and above it a tag from the
         * key, so that a probe for an absent key rarely reads {@code keysAndValues}.
         */
        int[] slots;

        int size;

        Generation(long firstSequence, int capacity) {
            this.firstSequence = firstSequence;
            this.keysAndValues = new long[2 * capacity];
            this.slots = new int[2 * capacity];
        }

        long get(long key) {
            int slot = slots[findSlot(key)];
            return slot == 0 ? ABSENT : keysAndValues[2 * (slot & getMask()) - 1];
        }

        void add(long key, long value, boolean isLocal) {
            if (2 * size == keysAndValues.length) {
                keysAndValues = Arrays.copyOf(keysAndValues, 4 * size);
                slots = new int[4 * size];
                for (int index = 0; index < size; index++) {
                    addToIndex(keysAndValues[2 * index], index);
                }
            }
            keysAndValues[2 * size] = key;
            keysAndValues[2 * size + 1] = value;
            localEntries.set(size, isLocal);
            addToIndex(key, size++);
        }

        /** Keeps the arrays, which are too large for the young generation of the heap. */
        void reset(long newFirstSequence) {
            firstSequence = newFirstSequence;
            size = 0;
            Arrays.fill(slots, 0);
        }

        private void addToIndex(long key, int entryIndex) {
            slots[findSlot(key)] = getTag(key) | (entryIndex + 1);
        }

        private int getMask() {
            return slots.length - 1;
        }

        private int getTag(long key) {
            return (int) key & ~getMask();
        }

        private int findSlot(long key) {
            int mask = getMask();
            int tag = getTag(key);
            int index = (int) key & mask;
            while (slots[index] != 0
                    && ((slots[index] & ~mask) != tag || keysAndValues[2 * (slots[index] & mask) - 2] != key)) {
                index = (index + 1) & mask;
            }
            return index;
        }
    }

    /** The table holds at least the newest {@code generationCapacity} entries, which is a power of two from 64 on. */
    FingerprintTable(int generationCapacity) {
        this.generationCapacity = generationCapacity;
    }

    long get(long key) {
        long value = newer.get(key);
        return value == ABSENT ? older.get(key) : value;
    }

    /**
     * Adds the entry unless the key is present, and returns the key's value afterwards.
     *
     * @param isLocal false for an entry that a peer has sent
     */
    long putIfAbsent(long key, long value, boolean isLocal) {
        long presentValue = get(key);
        if (presentValue != ABSENT) {
            return presentValue;
        }
        if (newer.size == generationCapacity) {
            Generation recycled = older.size == generationCapacity ? older : new Generation(0, generationCapacity);
            recycled.reset(getEndSequence());
            older = newer;
            newer = recycled;
        }
        newer.add(key, value, isLocal);
        return value;
    }

    /** Adds entries that are not local. */
    void addPage(long[] keysAndValues) {
        for (int index = 0; index < keysAndValues.length; index += 2) {
            putIfAbsent(keysAndValues[index], keysAndValues[index + 1], false);
        }
    }

    int getGenerationCapacity() {
        return generationCapacity;
    }

    long getEndSequence() {
        return newer.firstSequence + newer.size;
    }

    /** Reads up to {@code maxCount} entries. From {@code localOnlySequence} on, it omits those that peers have sent. */
    Page readPage(long startSequence, long localOnlySequence, int maxCount) {
        long sequence = Math.max(startSequence, older.firstSequence);
        long[] page = new long[2 * (int) Math.min(maxCount, getEndSequence() - sequence)];
        int length = 0;
        for (; sequence < getEndSequence() && length < page.length; sequence++) {
            Generation generation = sequence < newer.firstSequence ? older : newer;
            int index = (int) (sequence - generation.firstSequence);
            if (sequence < localOnlySequence || generation.localEntries.get(index)) {
                page[length++] = generation.keysAndValues[2 * index];
                page[length++] = generation.keysAndValues[2 * index + 1];
            }
        }
        return new Page(Arrays.copyOf(page, length), sequence);
    }
}
