package org.signonce.checker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.Wire;

/**
 * Groups undecoded events by the key that they concern. Full chunks beyond {@code memoryLimitBytes} go to a temporary
 * file, so the heap holds at most that limit and one open chunk for each bucket. Thread-safe.
 */
final class EventBuckets implements AutoCloseable {
    static final int OWNER_BUCKET_COUNT = 4096;
    /** The index of the bucket whose events concern the whole network. */
    static final int NETWORK_BUCKET = OWNER_BUCKET_COUNT;

    private static final int MIN_CHUNK_BYTES = 512;
    private static final int MAX_CHUNK_BYTES = 32 * 1024;
    /** The type, and the height, order and length as varints. */
    private static final int MAX_EVENT_HEADER_BYTES = 1 + 9 + 9 + 5;

    /** {@code height} and {@code order} locate a ledger entry, and are 0 for a client's record. */
    interface EventConsumer {
        void accept(int type, long height, long order, ByteBuffer fields);
    }

    private record SpilledChunk(long position, int length) {}

    private static final class Bucket {
        final List<ByteBuffer> retainedChunks = new ArrayList<>();
        final List<SpilledChunk> spilledChunks = new ArrayList<>();
        ByteBuffer openChunk = ByteBuffer.allocate(0);
        int byteCount;
    }

    private final List<Bucket> buckets =
            Stream.generate(Bucket::new).limit(OWNER_BUCKET_COUNT + 1).toList();
    private final Path spillDirectory;
    private final AtomicLong availableMemoryBytes;
    private final AtomicLong spilledBytes = new AtomicLong();
    private volatile @Nullable FileChannel spillFile;

    EventBuckets(Path spillDirectory, long memoryLimitBytes) {
        this.spillDirectory = spillDirectory;
        this.availableMemoryBytes = new AtomicLong(memoryLimitBytes);
    }

    void addEvent(Bytes32 key, int type, long height, long order, ByteBuffer fields) {
        appendEvent(buckets.get(Math.floorMod(key.word2(), OWNER_BUCKET_COUNT)), type, height, order, fields);
    }

    void addNetworkEvent(int type, long height, long order, ByteBuffer fields) {
        appendEvent(buckets.get(NETWORK_BUCKET), type, height, order, fields);
    }

    /** Returns the encoded events of a bucket, for {@link #readEvents}. */
    byte[] readBucket(int bucketIndex) throws IOException {
        Bucket bucket = buckets.get(bucketIndex);
        synchronized (bucket) {
            ByteBuffer events = ByteBuffer.allocate(bucket.byteCount);
            bucket.retainedChunks.forEach(chunk -> events.put(chunk.duplicate().flip()));
            events.put(bucket.openChunk.duplicate().flip());
            for (SpilledChunk chunk : bucket.spilledChunks) {
                events.limit(events.position() + chunk.length);
                while (events.hasRemaining()) {
                    long position = chunk.position + chunk.length - events.remaining();
                    if (Objects.requireNonNull(spillFile).read(events, position) < 0) {
                        throw new IOException("the checker's temporary file in " + spillDirectory + " is truncated");
                    }
                }
            }
            return events.array();
        }
    }

    static void readEvents(byte[] encodedEvents, EventConsumer consumer) {
        ByteBuffer events = ByteBuffer.wrap(encodedEvents);
        while (events.hasRemaining()) {
            consumer.accept(events.get(), Wire.readVarint(events), Wire.readVarint(events), Wire.readBytes(events));
        }
    }

    long getSpilledBytes() {
        return spilledBytes.get();
    }

    @Override
    public synchronized void close() throws IOException {
        if (spillFile != null) {
            spillFile.close();
        }
    }

    private void appendEvent(Bucket bucket, int type, long height, long order, ByteBuffer fields) {
        int length = fields.remaining();
        synchronized (bucket) {
            if (bucket.openChunk.remaining() < MAX_EVENT_HEADER_BYTES + length) {
                replaceOpenChunk(bucket, MAX_EVENT_HEADER_BYTES + length);
            }
            ByteBuffer chunk = bucket.openChunk;
            int start = chunk.position();
            chunk.put((byte) type);
            Wire.writeVarint(chunk, height);
            Wire.writeVarint(chunk, order);
            Wire.writeVarint(chunk, length);
            chunk.put(fields.duplicate());
            bucket.byteCount = Math.addExact(bucket.byteCount, chunk.position() - start);
        }
    }

    private void replaceOpenChunk(Bucket bucket, int minBytes) {
        ByteBuffer full = bucket.openChunk;
        int capacity = Math.max(minBytes, Math.clamp(2L * full.capacity(), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
        if (full.position() == 0 || availableMemoryBytes.addAndGet(-full.capacity()) >= 0) {
            bucket.retainedChunks.add(full);
            bucket.openChunk = ByteBuffer.allocate(capacity);
        } else {
            bucket.spilledChunks.add(spillChunk(full.flip()));
            bucket.openChunk = capacity == full.capacity() ? full.clear() : ByteBuffer.allocate(capacity);
        }
    }

    private SpilledChunk spillChunk(ByteBuffer chunk) {
        var spilled = new SpilledChunk(spilledBytes.getAndAdd(chunk.remaining()), chunk.remaining());
        try {
            FileChannel file = openSpillFile();
            while (chunk.hasRemaining()) {
                file.write(chunk, spilled.position + chunk.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot write the checker's temporary file in %s: %s".formatted(spillDirectory, e.getMessage()), e);
        }
        return spilled;
    }

    private synchronized FileChannel openSpillFile() throws IOException {
        FileChannel file = spillFile;
        if (file == null) {
            file = FileChannel.open(
                    Files.createTempFile(spillDirectory, "buckets-", ".tmp"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
            spillFile = file;
        }
        return file;
    }
}
