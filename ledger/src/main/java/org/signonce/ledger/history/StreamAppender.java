package org.signonce.ledger.history;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.storage.IoQueue;

/**
 * Appends to a derived stream from the event loop. Another thread writes whole blocks to the data directory, and the newest
 * bytes stay in memory, as the second copy until the mirror has them.
 */
public final class StreamAppender {
    private static final int PAGE_BYTES = 64 << 10;

    /** A failed tap's return reads what its reversal wrote. In an overload the history grows by 5 MB a second. */
    private static final long MAX_RECENT_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 64, 16L << 20, 128L << 20);

    private static final int MAX_RECENT_KEY_BYTES = 1 << 20;

    /** Regular syncs keep the writeback of the stream from delaying the fsyncs of the log. */
    private static final int SYNC_INTERVAL_BYTES = 2 << 20;

    private final StreamStore store;
    private final StreamId stream;
    private final @Nullable IoQueue writes;

    private final Map<Long, byte[]> pagesByIndex = new ConcurrentHashMap<>();
    private byte[] lastPage = new byte[PAGE_BYTES];
    private long flushedBytes;
    private volatile long sizeBytes;

    /** The bytes before this offset are in the files, and the others in {@link #pagesByIndex}. */
    private volatile long recentStart;

    /**
     * Continues {@code stream} after {@code sizeBytes}, which is the end of a block.
     *
     * @param writes null for a private copy, which stays in memory until {@link #evictBefore} and never reaches {@code store}
     */
    public StreamAppender(StreamStore store, StreamId stream, long sizeBytes, @Nullable IoQueue writes) {
        this.store = store;
        this.stream = stream;
        this.sizeBytes = sizeBytes;
        this.writes = writes;
        flushedBytes = sizeBytes;
        recentStart = sizeBytes;
        pagesByIndex.put(sizeBytes / PAGE_BYTES, lastPage);
        if (writes != null) {
            store.setAppender(stream, this);
        }
    }

    public StreamId getStream() {
        return stream;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the size up to which the writes are queued. */
    public long getFlushedBytes() {
        return flushedBytes;
    }

    /** Returns the offset of the oldest byte in memory. */
    public long getRecentStart() {
        return recentStart;
    }

    public void append(byte[] bytes, int length) {
        for (int index = 0; index < length; ) {
            long offset = sizeBytes;
            int pageOffset = (int) (offset % PAGE_BYTES);
            int count = Math.min(length - index, PAGE_BYTES - pageOffset);
            System.arraycopy(bytes, index, lastPage, pageOffset, count);
            index += count;
            sizeBytes = offset + count;
            if (pageOffset + count == PAGE_BYTES) {
                flushPage();
                lastPage = new byte[PAGE_BYTES];
                pagesByIndex.put(sizeBytes / PAGE_BYTES, lastPage);
            }
        }
    }

    /** Fills the last block with zeros, so that no block is ever written twice. */
    public void finishBlock() {
        int length = Math.floorMod(-sizeBytes, BlockFile.BLOCK_BYTES);
        append(new byte[length], length);
        flushPage();
    }

    /** Runs {@code onDurable} when everything before the last {@link #finishBlock} is durable. */
    public void sync(Runnable onDurable) {
        long offset = flushedBytes;
        Objects.requireNonNull(writes)
                .run(() -> store.writeLocal(stream, offset, new byte[0], /* isSynced= */ true), onDurable);
    }

    /** Returns the longest prefix of the range that is in memory. Any thread may call it. */
    public byte[] readRecent(long offset, int length) {
        byte[] bytes = new byte[offset < recentStart ? 0 : Math.clamp(sizeBytes - offset, 0, length)];
        for (int index = 0; index < bytes.length; ) {
            byte[] page = pagesByIndex.get((offset + index) / PAGE_BYTES);
            if (page == null) {
                return Arrays.copyOf(bytes, index);
            }
            int pageOffset = (int) ((offset + index) % PAGE_BYTES);
            int count = Math.min(bytes.length - index, PAGE_BYTES - pageOffset);
            System.arraycopy(page, pageOffset, bytes, index, count);
            index += count;
        }
        return bytes;
    }

    private void flushPage() {
        long start = flushedBytes;
        long end = sizeBytes;
        if (start == end || writes == null) {
            return;
        }
        flushedBytes = end;
        byte[] page = lastPage;
        int pageOffset = (int) (start % PAGE_BYTES);
        writes.run(
                () -> store.writeLocal(
                        stream,
                        start,
                        Arrays.copyOfRange(page, pageOffset, pageOffset + (int) (end - start)),
                        end % SYNC_INTERVAL_BYTES == 0),
                () -> evictBefore(
                        end - (stream.kind() == StreamId.Kind.KEYS ? MAX_RECENT_KEY_BYTES : MAX_RECENT_BYTES)));
    }

    /** Frees the memory before {@code offset}, up to which the stream must be written. */
    public void evictBefore(long offset) {
        long previousStart = recentStart;
        recentStart = Math.max(previousStart, offset);
        for (long index = previousStart / PAGE_BYTES; index < offset / PAGE_BYTES; index++) {
            pagesByIndex.remove(index);
        }
    }
}
