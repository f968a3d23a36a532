package org.signonce.checker;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.signonce.checker.wire.Bytes32;

/**
 * Groups undecoded events by the key that they concern. One pass over the history keeps only the keys of that pass, so
 * memory is bounded by the history's size divided by the number of passes. Adding is thread-safe.
 */
final class OwnerBuckets {
    static final int BUCKET_COUNT = 4096;
    private static final int MIN_CHUNK_BYTES = 512;
    private static final int MAX_CHUNK_BYTES = 64 * 1024;
    private static final int EVENT_HEADER_BYTES = 1 + 3 * Long.BYTES;

    /** {@code height} and {@code order} locate a ledger entry, and are 0 for a client's record. */
    interface EventConsumer {
        void accept(int type, long height, long order, ByteBuffer fields);
    }

    private final List<List<ByteBuffer>> buckets = new ArrayList<>();
    private final int passIndex;
    private final int passCount;

    OwnerBuckets(int passIndex, int passCount) {
        this.passIndex = passIndex;
        this.passCount = passCount;
        for (int index = 0; index < BUCKET_COUNT; index++) {
            buckets.add(new ArrayList<>());
        }
    }

    void addEvent(Bytes32 key, int type, long height, long order, ByteBuffer fields) {
        if (Math.floorMod(key.word1(), passCount) != passIndex) {
            return;
        }
        List<ByteBuffer> chunks = buckets.get(Math.floorMod(key.word2(), BUCKET_COUNT));
        int eventBytes = EVENT_HEADER_BYTES + fields.remaining();
        synchronized (chunks) {
            if (chunks.isEmpty() || chunks.getLast().remaining() < eventBytes) {
                int chunkBytes = Math.min(MAX_CHUNK_BYTES, MIN_CHUNK_BYTES << Math.min(chunks.size(), 8));
                chunks.add(ByteBuffer.allocate(Math.max(chunkBytes, eventBytes)));
            }
            chunks.getLast()
                    .put((byte) type)
                    .putLong(height)
                    .putLong(order)
                    .putLong(fields.remaining())
                    .put(fields.duplicate());
        }
    }

    /** Passes each event of a bucket to {@code consumer} and frees the bucket. */
    void drainBucket(int bucketIndex, EventConsumer consumer) {
        List<ByteBuffer> chunks = buckets.get(bucketIndex);
        for (ByteBuffer chunk : chunks) {
            chunk.flip();
            while (chunk.hasRemaining()) {
                int type = chunk.get();
                long height = chunk.getLong();
                long order = chunk.getLong();
                int length = (int) chunk.getLong();
                consumer.accept(type, height, order, chunk.slice(chunk.position(), length));
                chunk.position(chunk.position() + length);
            }
        }
        chunks.clear();
    }
}
