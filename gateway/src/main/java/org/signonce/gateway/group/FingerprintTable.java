package org.signonce.gateway.group;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Maps the newest 64-bit keys to 64-bit values, in 24 bytes an entry and without objects for the garbage collector. Keys
 * must be uniformly distributed.
 *
 * <p>Entries fill two generations, of which the older is dropped when the newer is full. Each generation has an <em>epoch</em>, which
 * travels with its entries. So all gateways of a group drop the same entries, and an outdated table displaces nothing.
 */
final class FingerprintTable {
    /** What {@link #get} returns for a missing key. It is not a valid value. */
    static final long ABSENT = 0;

    /** The value of a key on which the copies of two peers disagree, so that a lost disk may have held either value. */
    static final long CONTESTED = 2;

    /** The epoch of the older generation of a new table. */
    static final long FIRST_EPOCH = 0;

    private static final int MIN_CAPACITY = 64;

    private final int generationCapacity;
    private Generation older = new Generation();
    private Generation newer = new Generation();

    /** The epoch of {@code newer}. */
    private long epoch = FIRST_EPOCH + 1;

    /** How many entries a reader has seen of the generation {@code epoch}, and of the one before. */
    record Cursor(long epoch, int olderCount, int newerCount) {
        static final Cursor START = new Cursor(FIRST_EPOCH, 0, 0);
    }

    /**
     * Entries of one generation.
     *
     * @param keysAndValues each key, followed by its value
     */
    record Page(long epoch, long[] keysAndValues, Cursor endCursor) {}

    /** The origin of merged entries, which decides what happens to a key that has another value. */
    enum Source {
        /** This gateway's log. The later value applies. */
        LOG,
        /** A peer's new entries. The present value stays. */
        STREAM,
        /** A peer's whole table. A present value that is not local becomes {@link #CONTESTED}. */
        COPY
    }

    private static final class Generation {
        /** The entries that this gateway has assigned or recovered, as opposed to those that it has only merged from peers. */
        final BitSet localEntries = new BitSet();

        long[] keysAndValues = new long[2 * MIN_CAPACITY];

        /**
         * An open-addressing index with linear probing. A slot holds an entry's index plus one, and above it a tag from the
         * key, so that a probe for an absent key rarely reads {@code keysAndValues}.
         */
        int[] slots = new int[2 * MIN_CAPACITY];

        int size;

        /** Returns the index of the entry, or -1. */
        int findEntry(long key) {
            return (slots[findSlot(key)] & getMask()) - 1;
        }

        long get(long key) {
            int index = findEntry(key);
            return index < 0 ? ABSENT : keysAndValues[2 * index + 1];
        }

        boolean isLocal(long key) {
            int index = findEntry(key);
            return index >= 0 && localEntries.get(index);
        }

        void updateIfPresent(long key, long value, boolean isLocal) {
            int index = findEntry(key);
            if (index >= 0) {
                keysAndValues[2 * index + 1] = value;
                localEntries.set(index, isLocal);
            }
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
        void reset() {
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

    /** The table holds at least the newest {@code generationCapacity} entries. Its arrays grow in powers of two. */
    FingerprintTable(int generationCapacity) {
        this.generationCapacity = generationCapacity;
    }

    long get(long key) {
        long value = newer.get(key);
        return value == ABSENT ? older.get(key) : value;
    }

    /** Adds a local entry unless the key is present, and returns the key's value afterwards. */
    long putIfAbsent(long key, long value) {
        long presentValue = get(key);
        if (presentValue == value) {
            updateEntries(key, value, true);
        }
        if (presentValue != ABSENT) {
            return presentValue;
        }
        if (newer.size >= generationCapacity) {
            advanceEpoch(epoch + 1);
        }
        newer.add(key, value, true);
        return value;
    }

    /** Applies {@link #putIfAbsent} to entries of unknown age. */
    void putAllIfAbsent(long[] keysAndValues) {
        for (int index = 0; index < keysAndValues.length; index += 2) {
            putIfAbsent(keysAndValues[index], keysAndValues[index + 1]);
        }
    }

    /** Changes the value of {@code key}, and adds an entry so that every reader sees the change. */
    void replaceValue(long key, long value) {
        if (get(key) != value) {
            updateEntries(key, value, true);
            newer.add(key, value, true);
        }
    }

    /** Adds entries to the generation {@code pageEpoch}, unless it has been dropped. */
    void mergePage(long pageEpoch, long[] keysAndValues, Source source) {
        advanceEpoch(pageEpoch);
        if (pageEpoch < epoch - 1) {
            return;
        }
        Generation generation = pageEpoch == epoch ? newer : older;
        for (int index = 0; index < keysAndValues.length; index += 2) {
            mergeEntry(generation, keysAndValues[index], keysAndValues[index + 1], source);
        }
    }

    /** Treats all present entries as merged from peers. */
    void clearLocalMarks() {
        older.localEntries.clear();
        newer.localEntries.clear();
    }

    int getGenerationCapacity() {
        return generationCapacity;
    }

    Cursor getEndCursor() {
        return new Cursor(epoch, older.size, newer.size);
    }

    /** Reads up to {@code maxCount} entries of the oldest generation that has any after {@code cursor}. */
    Page readPage(Cursor cursor, boolean isLocalOnly, int maxCount) {
        int olderCount = skipEntries(older, countSeenEntries(cursor, epoch - 1), isLocalOnly);
        int newerCount = skipEntries(newer, countSeenEntries(cursor, epoch), isLocalOnly);
        boolean isOlder = olderCount < older.size;
        Generation generation = isOlder ? older : newer;
        int index = isOlder ? olderCount : newerCount;
        long[] page = new long[2 * Math.min(maxCount, generation.size - index)];
        int length = 0;
        while (index < generation.size && length < page.length) {
            page[length++] = generation.keysAndValues[2 * index];
            page[length++] = generation.keysAndValues[2 * index + 1];
            index = skipEntries(generation, index + 1, isLocalOnly);
        }
        return isOlder
                ? new Page(epoch - 1, Arrays.copyOf(page, length), new Cursor(epoch, index, newerCount))
                : new Page(epoch, Arrays.copyOf(page, length), new Cursor(epoch, olderCount, index));
    }

    private static int countSeenEntries(Cursor cursor, long generationEpoch) {
        if (generationEpoch == cursor.epoch) {
            return cursor.newerCount;
        }
        return generationEpoch == cursor.epoch - 1 ? cursor.olderCount : 0;
    }

    /** Returns the index of the first entry to read from {@code startIndex} on, or the size. */
    private static int skipEntries(Generation generation, int startIndex, boolean isLocalOnly) {
        int index = isLocalOnly ? generation.localEntries.nextSetBit(startIndex) : startIndex;
        return index < 0 ? generation.size : Math.min(index, generation.size);
    }

    private void mergeEntry(Generation generation, long key, long value, Source source) {
        long presentValue = get(key);
        if (presentValue == ABSENT) {
            generation.add(key, value, source == Source.LOG);
            return;
        }
        // An entry that two gateways have put into different generations belongs to the newer.
        if (generation == newer && newer.findEntry(key) < 0) {
            newer.add(key, presentValue, older.isLocal(key));
        }
        if (presentValue != value && source == Source.LOG) {
            updateEntries(key, value, true);
        } else if (presentValue != value && source == Source.COPY && !newer.isLocal(key) && !older.isLocal(key)) {
            replaceValue(key, CONTESTED);
        }
    }

    private void updateEntries(long key, long value, boolean isLocal) {
        older.updateIfPresent(key, value, isLocal);
        newer.updateIfPresent(key, value, isLocal);
    }

    private void advanceEpoch(long newEpoch) {
        for (long count = Math.min(2, newEpoch - epoch); count > 0; count--) {
            Generation recycled = older;
            recycled.reset();
            older = newer;
            newer = recycled;
        }
        epoch = Math.max(epoch, newEpoch);
    }
}
