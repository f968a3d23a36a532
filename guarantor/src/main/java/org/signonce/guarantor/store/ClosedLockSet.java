package org.signonce.guarantor.store;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;

/**
 * The {@link LockNumber}s of the locks that have closed, as compressed bitmaps that merge by OR. A number does not tell
 * its partition key, so the set belongs to the whole node: every copy takes all of it, and no range deletion shrinks it.
 */
final class ClosedLockSet {
    /** A chunk is the unit of a copy and of expiry, and has at most 8 KiB. */
    private static final int CHUNK_BITS = 16;

    private static final class Chunk {
        final RoaringBitmap bits = new RoaringBitmap();
        long maxFallbackTimeMillis;
        long sequence;
    }

    private record PageChunk(long id, long fallbackTimeMillis, RoaringBitmap bits) {}

    private final LockSegment.Context context;
    private final Long2ObjectOpenHashMap<Chunk> chunksById = new Long2ObjectOpenHashMap<>();
    private final LongSortedSet sortedIds = new LongAVLTreeSet();
    private long size;
    private long liveBytes;

    ClosedLockSet(LockSegment.Context context) {
        this.context = context;
    }

    long getSize() {
        return size;
    }

    long getLiveBytes() {
        return liveBytes;
    }

    boolean contains(long lockNumber) {
        Chunk chunk = chunksById.get(lockNumber >>> CHUNK_BITS);
        return chunk != null && chunk.bits.contains((char) lockNumber);
    }

    void addNumber(long lockNumber, long fallbackTimeMillis) {
        updateChunk(lockNumber >>> CHUNK_BITS, fallbackTimeMillis, bits -> bits.add((char) lockNumber));
    }

    /** Adds the chunks that {@link #writeChunks} encoded. */
    void addChunks(byte[] content) {
        for (PageChunk added : readChunks(content)) {
            updateChunk(added.id(), added.fallbackTimeMillis(), bits -> bits.or(added.bits()));
        }
    }

    /** Returns whether this set has every number of the chunks that {@link #writeChunks} encoded, for at least as long. */
    boolean containsChunks(byte[] content) {
        return readChunks(content).stream().allMatch(expected -> {
            Chunk chunk = chunksById.get(expected.id());
            return chunk != null
                    && chunk.maxFallbackTimeMillis >= expected.fallbackTimeMillis()
                    && chunk.bits.contains(expected.bits());
        });
    }

    private List<PageChunk> readChunks(byte[] content) {
        ByteReader reader = new ByteReader(context.networkId, content);
        List<PageChunk> chunks = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            var chunk = new PageChunk(reader.readVarint(), reader.readVarint(), new RoaringBitmap());
            try {
                chunk.bits()
                        .deserialize(ByteBuffer.wrap(reader.readBytes("closed lock bitmap", reader.getRemaining())));
            } catch (IOException exception) {
                throw new DecodeException("invalid bitmap in chunk %d: %s".formatted(chunk.id(), exception));
            }
            chunks.add(chunk);
        }
        return chunks;
    }

    /**
     * Writes about {@code maxBytes} of the chunks from {@code firstChunkId} on that changed after {@code afterSequence}.
     * Returns the ID at which to continue, or -1.
     */
    long writeChunks(long firstChunkId, long afterSequence, int maxBytes, ByteWriter output) {
        for (LongIterator ids = sortedIds.iterator(firstChunkId - 1); ids.hasNext(); ) {
            long chunkId = ids.nextLong();
            if (output.size() >= maxBytes) {
                return chunkId;
            }
            Chunk chunk = chunksById.get(chunkId);
            if (chunk.sequence > afterSequence) {
                ByteBuffer buffer = ByteBuffer.allocate(chunk.bits.serializedSizeInBytes());
                chunk.bits.serialize(buffer);
                output.writeVarint(chunkId)
                        .writeVarint(chunk.maxFallbackTimeMillis)
                        .writeBytes(buffer.array());
            }
        }
        return -1;
    }

    /** Removes the chunks in which every lock's fallback time is before {@code floorMillis}. */
    void removeExpired(long floorMillis) {
        sortedIds.removeIf(chunkId -> {
            if (chunksById.get(chunkId).maxFallbackTimeMillis >= floorMillis) {
                return false;
            }
            RoaringBitmap bits = chunksById.remove(chunkId).bits;
            size -= bits.getCardinality();
            liveBytes -= bits.getLongSizeInBytes();
            return true;
        });
    }

    private void updateChunk(long chunkId, long fallbackTimeMillis, Consumer<RoaringBitmap> update) {
        Chunk chunk = chunksById.get(chunkId);
        if (chunk == null) {
            chunk = new Chunk();
            chunksById.put(chunkId, chunk);
            sortedIds.add(chunkId);
            liveBytes += chunk.bits.getLongSizeInBytes();
        }
        int previousCount = chunk.bits.getCardinality();
        liveBytes -= chunk.bits.getLongSizeInBytes();
        update.accept(chunk.bits);
        chunk.bits.trim();
        liveBytes += chunk.bits.getLongSizeInBytes();
        size += chunk.bits.getCardinality() - previousCount;
        if (chunk.bits.getCardinality() > previousCount || fallbackTimeMillis > chunk.maxFallbackTimeMillis) {
            chunk.maxFallbackTimeMillis = Math.max(chunk.maxFallbackTimeMillis, fallbackTimeMillis);
            chunk.sequence = ++context.sequence;
        }
    }
}
