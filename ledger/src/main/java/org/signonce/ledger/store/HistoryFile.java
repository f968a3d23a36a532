package org.signonce.ledger.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.history.PointerIndex;
import org.signonce.ledger.history.StreamAppender;
import org.signonce.ledger.history.StreamReader;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.log.MirroredLog;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.IoQueue;

/**
 * An append-only sequence of checksummed blobs, addressed by pointer. It holds the state that would otherwise make memory
 * grow with the number of transfers. All of it is derived from the log, so only a snapshot needs it to be durable.
 *
 * <p>The event loop reads only from memory. A {@link #lookUp} that needs more throws {@link DataNotLoaded}, and the {@link
 * HistoryLoader} repeats the whole computation once another thread has run that lookup.
 */
public final class HistoryFile {
    /** No blob has this pointer. */
    public static final long NULL_POINTER = 0;

    /** A header is the length in one byte, or this byte and the length in four, and then the checksum. */
    private static final int LONG_LENGTH_MARKER = 0xff;

    private static final int READ_AHEAD_BYTES = 128;

    /** Returns exactly {@code length} bytes. */
    @FunctionalInterface
    interface ByteSource {
        byte[] read(long offset, int length);
    }

    private final StreamStore store;
    private final @Nullable MirroredLog log;
    private final long lineage;
    private final StreamAppender blobs;
    private final StreamAppender keys;
    private final ByteBuffer header = ByteBuffer.allocate(getHeaderBytes(Integer.MAX_VALUE));

    /** That of the computation in progress. */
    private @Nullable ReadSet readSet;

    private boolean isRepeatable;
    private long blockingLookupCount;
    private long repetitionCount;
    private long itemStartBytes;
    private long maxReadSetBytes;

    /** Without {@code log} and {@code writes}, it is for {@link #runBlocking} only, and just {@link #getAppenders} hold what is appended. */
    public HistoryFile(StreamStore store, @Nullable MirroredLog log, HistoryExtent extent, @Nullable IoQueue writes) {
        this.store = store;
        this.log = log;
        lineage = extent.lineage();
        blobs = new StreamAppender(store, extent.getHistoryStream(), extent.historyBytes(), writes);
        keys = new StreamAppender(store, extent.getKeyStream(), extent.keyBytes(), writes);
    }

    public List<StreamAppender> getAppenders() {
        return List.of(keys, blobs);
    }

    public long getSizeBytes() {
        return blobs.getSizeBytes();
    }

    public HistoryExtent getExtent() {
        return new HistoryExtent(lineage, blobs.getSizeBytes(), keys.getSizeBytes());
    }

    /** Returns the part of {@link #getExtent} whose writes are queued. */
    public HistoryExtent getFlushedExtent() {
        return new HistoryExtent(lineage, blobs.getFlushedBytes(), keys.getFlushedBytes());
    }

    /** Returns the size of both derived streams. */
    public long getAppendedBytes() {
        return blobs.getSizeBytes() + keys.getSizeBytes();
    }

    /** Returns the size of the {@link ReadSet} of the computation in progress. */
    public long getLoadedBytes() {
        return readSet == null ? 0 : readSet.getSizeBytes();
    }

    /** Returns the most heap that the {@link ReadSet} of one change has taken. */
    public long getMaxReadSetBytes() {
        return maxReadSetBytes;
    }

    /** Returns how often the event loop had to read from the disk, because a command made a lookup that was not prefetched. */
    public long getBlockingLookupCount() {
        return blockingLookupCount;
    }

    /** Returns how often a computation has missed, and had to run again. */
    public long getRepetitionCount() {
        return repetitionCount;
    }

    void countRepetition() {
        repetitionCount++;
    }

    /** Appends {@code blob} and returns its pointer. */
    public long append(byte[] blob) {
        return append(blob, blob.length);
    }

    /** Appends the content of {@code blob} and returns its pointer. */
    public long append(ByteWriter blob) {
        return append(blob.getBuffer(), blob.size());
    }

    /** Runs at each batch's close, and not only for a snapshot, so that every replay produces the same bytes. */
    public void finishBlocks() {
        blobs.finishBlock();
        keys.finishBlock();
    }

    /** Runs {@code onDurable} when everything before the last {@link #finishBlocks} is durable. */
    public void sync(Runnable onDurable) {
        blobs.sync(() -> keys.sync(onDurable));
    }

    /** Frees the memory that holds the {@code durable} part. */
    public void evict(HistoryExtent durable) {
        blobs.evictBefore(durable.historyBytes());
        keys.evictBefore(durable.keyBytes());
    }

    public byte[] read(long pointer) {
        return lookUp(source -> source.readBlob(pointer));
    }

    public byte[] readCommand(long position) {
        return lookUp(source -> source.readCommand(position));
    }

    /** Evaluates {@code lookup}, which another thread may run too, and which therefore uses no mutable state. */
    public <T extends @Nullable Object> T lookUp(Function<HistorySource, T> lookup) {
        ReadSet current = readSet != null ? readSet : createReadSet();
        try {
            return lookup.apply(current);
        } catch (DataNotLoaded miss) {
            if (isRepeatable) {
                current.addMissedLookup(lookup);
                throw miss;
            }
        }
        blockingLookupCount++;
        current.addMissedLookup(lookup);
        try {
            return lookup.apply(store.callBlocking(current::loadMissedLookups));
        } catch (IOException | DataNotLoaded exception) {
            if (getSizeBytes() != itemStartBytes) {
                throw new IllegalStateException(
                        "an item of a command must make its lookups before its first change", exception);
            }
            throw new DataNotLoaded();
        }
    }

    /**
     * Runs {@code change}, which is costly to interrupt, so that a lookup blocks on this node's copy. It throws {@link
     * DataNotLoaded} only for history that must come from the peer.
     */
    public <T> T runChange(Supplier<T> change) {
        T result = run(readSet, /* canRepeat= */ false, change);
        maxReadSetBytes = Math.max(maxReadSetBytes, getLoadedBytes());
        return result;
    }

    /** Runs {@code change} off the event loop, for a history that no other thread uses. Every lookup blocks on {@code reader}. */
    public <T> T runBlocking(StreamReader reader, Supplier<T> change) {
        return run(createReadSet().attachReader(reader), /* canRepeat= */ true, change);
    }

    /** Marks the start of an item of a command. The item can be repeated until it appends. */
    public void startItem() {
        itemStartBytes = getSizeBytes();
    }

    /** Frees what the computation in progress has loaded. */
    public void clearReadSet() {
        if (readSet != null) {
            readSet.clear();
        }
    }

    public ReadSet createReadSet() {
        return new ReadSet(blobs, log);
    }

    <T> T run(@Nullable ReadSet loaded, boolean canRepeat, Supplier<T> computation) {
        ReadSet outerReadSet = readSet;
        boolean isOuterRepeatable = isRepeatable;
        readSet = loaded;
        isRepeatable = canRepeat;
        try {
            return computation.get();
        } finally {
            readSet = outerReadSet;
            isRepeatable = isOuterRepeatable;
        }
    }

    void appendKey(long keyHash, long pointer) {
        keys.append(PointerIndex.encodeEntry(keyHash, pointer), PointerIndex.ENTRY_BYTES);
    }

    static byte[] readBlob(ByteSource source, long sizeBytes, long pointer) {
        long offset = pointer - 1;
        int headBytes = Math.clamp(sizeBytes - offset, 0, READ_AHEAD_BYTES);
        ByteBuffer head = ByteBuffer.wrap(source.read(offset, headBytes));
        int shortLength = Byte.toUnsignedInt(head.get());
        int length = shortLength == LONG_LENGTH_MARKER ? head.getInt() : shortLength;
        int checksum = head.getInt();
        if (length >= 0 && offset + head.position() + length <= sizeBytes) {
            byte[] blob = length <= head.remaining()
                    ? Arrays.copyOfRange(head.array(), head.position(), head.position() + length)
                    : source.read(offset + head.position(), length);
            if (computeChecksum(blob, length) == checksum) {
                return blob;
            }
        }
        throw new CorruptDataException("the history has no intact blob at offset=" + offset);
    }

    static byte[] readBlobPart(ByteSource source, long sizeBytes, long pointer, int offset, int length) {
        ByteBuffer head = ByteBuffer.wrap(source.read(pointer - 1, 1 + Integer.BYTES));
        int shortLength = Byte.toUnsignedInt(head.get());
        int blobLength = shortLength == LONG_LENGTH_MARKER ? head.getInt() : shortLength;
        long start = pointer - 1 + getHeaderBytes(blobLength);
        if (offset + length > blobLength || start + blobLength > sizeBytes) {
            throw new CorruptDataException("the history has no blob of at least %d bytes at offset=%d"
                    .formatted(offset + length, pointer - 1));
        }
        return source.read(start + offset, length);
    }

    static int getHeaderBytes(int length) {
        return 1 + (length >= LONG_LENGTH_MARKER ? 2 : 1) * Integer.BYTES;
    }

    private long append(byte[] blob, int length) {
        long pointer = getSizeBytes() + 1;
        header.clear().put((byte) Math.min(length, LONG_LENGTH_MARKER));
        if (length >= LONG_LENGTH_MARKER) {
            header.putInt(length);
        }
        blobs.append(header.putInt(computeChecksum(blob, length)).array(), getHeaderBytes(length));
        blobs.append(blob, length);
        return pointer;
    }

    private static int computeChecksum(byte[] blob, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(blob, 0, length);
        // The complement makes a zero-filled region fail the check.
        return ~(int) checksum.getValue();
    }
}
