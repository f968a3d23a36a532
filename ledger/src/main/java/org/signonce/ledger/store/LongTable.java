package org.signonce.ledger.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.signonce.protocol.crypto.Hash;

/**
 * A growing table of {@code long} cells, initially zero. Rows are stored in chunks, so growth never copies them and a
 * snapshot shares every chunk that is not modified afterwards.
 */
public final class LongTable {
    private static final int CHUNK_ROW_BITS = 10;
    public static final int CHUNK_ROWS = 1 << CHUNK_ROW_BITS;
    private static final int CHUNK_ROW_MASK = CHUNK_ROWS - 1;

    /** Stands for every chunk that has not been written. */
    private static final long[] ZERO_CHUNK = new long[0];

    private final int columnCount;
    private final List<long[]> chunks = new ArrayList<>();
    private final BitSet exclusiveChunks = new BitSet();

    /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchChecksum;

    public LongTable(int columnCount) {
        this.columnCount = columnCount;
    }

    public long get(int row, int column) {
        int chunkIndex = row >>> CHUNK_ROW_BITS;
        long[] chunk = chunkIndex < chunks.size() ? chunks.get(chunkIndex) : ZERO_CHUNK;
        return chunk.length == 0 ? 0 : chunk[(row & CHUNK_ROW_MASK) * columnCount + column];
    }

    /** Loads {@code rows}, of which negative ones are skipped, into the CPU cache with overlapping misses. */
    public void prefetchRows(int[] rows) {
        long checksum = 0;
        for (int row : rows) {
            if (row >= 0) {
                checksum += get(row, 0) + get(row, columnCount / 2) + get(row, columnCount - 1);
            }
        }
        prefetchChecksum = checksum;
    }

    public void set(int row, int column, long value) {
        int chunkIndex = row >>> CHUNK_ROW_BITS;
        if (!exclusiveChunks.get(chunkIndex)) {
            while (chunks.size() <= chunkIndex) {
                chunks.add(ZERO_CHUNK);
            }
            chunks.set(chunkIndex, Arrays.copyOf(chunks.get(chunkIndex), columnCount << CHUNK_ROW_BITS));
            exclusiveChunks.set(chunkIndex);
        }
        chunks.get(chunkIndex)[(row & CHUNK_ROW_MASK) * columnCount + column] = value;
    }

    /** Reads the four columns from {@code firstColumn} on. */
    public Hash getHash(int row, int firstColumn) {
        return new Hash(
                get(row, firstColumn), get(row, firstColumn + 1), get(row, firstColumn + 2), get(row, firstColumn + 3));
    }

    public void setHash(int row, int firstColumn, Hash value) {
        set(row, firstColumn, value.word0());
        set(row, firstColumn + 1, value.word1());
        set(row, firstColumn + 2, value.word2());
        set(row, firstColumn + 3, value.word3());
    }

    /** Returns the current chunks. The table never modifies them again, so another thread may read them. */
    public List<long[]> freezeChunks() {
        exclusiveChunks.clear();
        return List.copyOf(chunks);
    }

    /** Appends a chunk that {@link #freezeChunks} returned. */
    public void restoreChunk(long[] chunk) {
        exclusiveChunks.set(chunks.size(), chunk.length > 0);
        chunks.add(chunk);
    }
}
