package org.signonce.ledger.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.signonce.protocol.crypto.Hash;

/**
 * A hash index from a 64-bit key hash to a row number, with linear probing. The keys stay in the rows, so the caller
 * compares them. The index consists of segments that grow separately, which keeps each resize short.
 */
public final class RowIndex {
    public static final int NO_ROW = -1;

    private static final int SEGMENT_BITS = 9;
    private static final int INITIAL_SEGMENT_SLOTS = 4;
    private static final int BULK_RUN_COUNT = 2;

    /** A slot holds 32 bits of the mixed hash above {@code row + 1}; 0 marks an empty slot. */
    private final long[][] segments = new long[1 << SEGMENT_BITS][INITIAL_SEGMENT_SLOTS];

    private final int[] segmentSizes = new int[1 << SEGMENT_BITS];
    private final long seed;

    /** @param seed a secret, so that nobody can choose keys that share a probe sequence */
    public RowIndex(long seed) {
        this.seed = seed;
    }

    /** Returns the hash of a key whose words a caller can choose. The seed enters before the first word. */
    public long computeKeyHash(Hash key) {
        long hash = HashCommon.murmurHash3(mix(key.word0()) ^ key.word1());
        return HashCommon.murmurHash3(hash ^ key.word2()) ^ key.word3();
    }

    /** Returns the row with {@code keyHash} for which {@code hasKey} holds, or {@link #NO_ROW}. */
    public int find(long keyHash, IntPredicate hasKey) {
        long hash = mix(keyHash);
        long[] slots = segments[getSegment(hash)];
        int mask = slots.length - 1;
        for (int index = (int) hash & mask; slots[index] != 0; index = (index + 1) & mask) {
            if (getHash(slots[index]) == (int) hash && hasKey.test(getRow(slots[index]))) {
                return getRow(slots[index]);
            }
        }
        return NO_ROW;
    }

    /**
     * Returns, for each hash, the row that {@link #find} would compare first, or {@link #NO_ROW}. Unlike those of a
     * series of lookups, its cache misses overlap.
     */
    public int[] findCandidates(long[] keyHashes) {
        int[] rows = new int[keyHashes.length];
        for (int index = 0; index < rows.length; index++) {
            long hash = mix(keyHashes[index]);
            long[] slots = segments[getSegment(hash)];
            rows[index] = getRow(slots[(int) hash & (slots.length - 1)]);
        }
        for (int index = 0; index < rows.length; index++) {
            if (rows[index] != NO_ROW) {
                rows[index] = find(keyHashes[index], _ -> true);
            }
        }
        return rows;
    }

    public void add(long keyHash, int row) {
        long hash = mix(keyHash);
        int segment = getSegment(hash);
        ensureCapacity(segment, ++segmentSizes[segment]);
        insert(segments[segment], hash << 32 | (row + 1L));
    }

    /** Adds those of the first {@code rowCount} rows that are {@code isIndexed}, several times faster than {@link #add}. */
    public void addAll(int rowCount, IntPredicate isIndexed, IntToLongFunction keyHashByRow) {
        // Entries wait by segment, so that a run of inserts stays within a part of the index that fits in the cache.
        long[][] pendingSlots = new long[segments.length][rowCount / segments.length / BULK_RUN_COUNT + 1];
        int[] pendingCounts = new int[segments.length];
        for (int row = 0; row < rowCount; row++) {
            if (isIndexed.test(row)) {
                long hash = mix(keyHashByRow.applyAsLong(row));
                int segment = getSegment(hash);
                pendingSlots[segment][pendingCounts[segment]++] = hash << 32 | (row + 1L);
                if (pendingCounts[segment] == pendingSlots[segment].length) {
                    insertAll(segment, pendingSlots[segment], pendingCounts[segment]);
                    pendingCounts[segment] = 0;
                }
            }
        }
        for (int segment = 0; segment < segments.length; segment++) {
            insertAll(segment, pendingSlots[segment], pendingCounts[segment]);
        }
    }

    /** Removes an entry and shifts later entries of its cluster back, so that no tombstones accumulate. */
    public void remove(long keyHash, int row) {
        long hash = mix(keyHash);
        long[] slots = segments[getSegment(hash)];
        int mask = slots.length - 1;
        int gap = (int) hash & mask;
        while (getRow(slots[gap]) != row) {
            if (slots[gap] == 0) {
                throw new IllegalStateException("row=%d is not indexed under keyHash=%x".formatted(row, keyHash));
            }
            gap = (gap + 1) & mask;
        }
        for (int index = (gap + 1) & mask; slots[index] != 0; index = (index + 1) & mask) {
            int probeDistance = (index - getHash(slots[index])) & mask;
            if (probeDistance >= ((index - gap) & mask)) {
                slots[gap] = slots[index];
                gap = index;
            }
        }
        slots[gap] = 0;
        segmentSizes[getSegment(hash)]--;
    }

    private void insertAll(int segment, long[] newSlots, int count) {
        segmentSizes[segment] += count;
        ensureCapacity(segment, segmentSizes[segment]);
        for (int index = 0; index < count; index++) {
            insert(segments[segment], newSlots[index]);
        }
    }

    private void ensureCapacity(int segment, int entryCount) {
        if (entryCount > segments[segment].length / 4 * 3) {
            long[] grown = new long[HashCommon.arraySize(entryCount, 0.75f)];
            for (long slot : segments[segment]) {
                if (slot != 0) {
                    insert(grown, slot);
                }
            }
            segments[segment] = grown;
        }
    }

    private long mix(long keyHash) {
        return HashCommon.murmurHash3(keyHash ^ seed);
    }

    private static void insert(long[] slots, long slot) {
        int mask = slots.length - 1;
        int index = getHash(slot) & mask;
        while (slots[index] != 0) {
            index = (index + 1) & mask;
        }
        slots[index] = slot;
    }

    private static int getSegment(long hash) {
        return (int) (hash >>> (Long.SIZE - SEGMENT_BITS));
    }

    private static int getHash(long slot) {
        return (int) (slot >>> 32);
    }

    private static int getRow(long slot) {
        return (int) slot - 1;
    }
}
