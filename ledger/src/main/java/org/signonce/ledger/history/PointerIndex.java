package org.signonce.ledger.history;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps 64-bit key hashes to pointers into the history, with blocking, thread-safe operations. Each node derives its own from
 * the key stream, so after any error it is discarded and filled again. It opens no database before the first entry.
 */
public final class PointerIndex implements Closeable {
    /** An entry of the key stream is a hash and a pointer. The pointer 0 marks padding. */
    public static final int ENTRY_BYTES = 2 * Long.BYTES;

    /** The answer of an index that lacks entries. */
    public static final long UNKNOWN = -1;

    private static final Logger LOGGER = LoggerFactory.getLogger(PointerIndex.class);

    /** An index of version 1 has no markers, so it may have lost keys. */
    private static final byte VERSION = 2;

    private static final int POINTER_BYTES = 7;
    private static final long MAX_POINTER = (1L << (Byte.SIZE * POINTER_BYTES)) - 1;

    private final @Nullable String dataDirectory;

    /** The write lock guards the opening and closing of {@link #keys}. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private @Nullable SortedKeys keys;
    private boolean isClosed;
    private volatile long lineage;
    private volatile long keyBytes;
    private volatile boolean isDamaged;

    public PointerIndex(@Nullable String dataDirectory) {
        this.dataDirectory = dataDirectory;
    }

    /** See {@link RocksKeys#loadLibrary}. */
    public static void loadLibrary(String dataDirectory) {
        RocksKeys.loadLibrary(dataDirectory);
    }

    public static byte[] encodeEntry(long keyHash, long pointer) {
        return ByteBuffer.allocate(ENTRY_BYTES)
                .putLong(keyHash)
                .putLong(pointer)
                .array();
    }

    /** Returns how much of the key stream of {@code streamLineage} the index holds. Does not block. */
    public long getKeyBytes(long streamLineage) {
        return isDamaged || lineage != streamLineage ? 0 : keyBytes;
    }

    public boolean isDamaged() {
        return isDamaged;
    }

    /** Opens the index, and empties it if it is damaged or has another lineage. For the one thread that adds entries. */
    public void prepare(long streamLineage) throws IOException {
        lock.writeLock().lock();
        try {
            if (isClosed) {
                throw new IOException("the index is closed");
            }
            if (keys == null && !isDamaged) {
                byte[] label = openKeys(/* discardsContent= */ false).readLabel();
                ByteBuffer fields = ByteBuffer.wrap(label == null ? encodeLabel(streamLineage, 0) : label);
                isDamaged = fields.get() != VERSION;
                lineage = fields.getLong();
                keyBytes = fields.getLong();
            }
            if (isDamaged || lineage != streamLineage) {
                keyBytes = 0;
                openKeys(/* discardsContent= */ true);
                lineage = streamLineage;
                isDamaged = false;
            }
        } catch (IOException exception) {
            isDamaged = !isClosed;
            throw exception;
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** Adds the next {@code entries} of the key stream. */
    public void addEntries(byte[] entries) {
        List<byte[]> added = new ArrayList<>();
        for (ByteBuffer input = ByteBuffer.wrap(entries); input.hasRemaining(); ) {
            long keyHash = input.getLong();
            long pointer = input.getLong();
            if (pointer != 0) {
                added.add(encodeKey(keyHash, pointer));
            }
        }
        // Sorted keys cause fewer cache misses in the write buffer.
        added.sort(Arrays::compareUnsigned);
        long newKeyBytes = keyBytes + entries.length;
        callKeys(open -> {
            open.addAll(added, encodeLabel(lineage, newKeyBytes));
            keyBytes = newKeyBytes;
            return 0;
        });
    }

    /** Returns the answer to {@code query}, or {@link #UNKNOWN}. */
    public long findPointer(PointerQuery query) {
        return callKeys(open -> {
            if (getKeyBytes(query.lineage()) < query.keyBytes()) {
                return UNKNOWN;
            }
            byte[] key = open.findCeiling(encodeKey(query.keyHash(), query.maxPointer()));
            return key == null ? 0 : ~ByteBuffer.wrap(key).getLong(POINTER_BYTES) & MAX_POINTER;
        });
    }

    /** Verifies all checksums, and returns the stored bytes. */
    public long verify() {
        return Math.max(0, callKeys(SortedKeys::verify));
    }

    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            isClosed = true;
            closeKeys();
        } finally {
            lock.writeLock().unlock();
        }
    }

    @FunctionalInterface
    private interface KeysCall {
        long call(SortedKeys open) throws IOException;
    }

    private long callKeys(KeysCall call) {
        lock.readLock().lock();
        try {
            return keys == null || isDamaged ? UNKNOWN : call.call(keys);
        } catch (IOException exception) {
            LOGGER.warn("the index failed: {}", exception.getMessage());
            isDamaged = true;
            return UNKNOWN;
        } finally {
            lock.readLock().unlock();
        }
    }

    private SortedKeys openKeys(boolean discardsContent) throws IOException {
        closeKeys();
        keys = dataDirectory == null ? new MemoryKeys() : RocksKeys.open(dataDirectory, discardsContent);
        return keys;
    }

    private void closeKeys() {
        if (keys != null) {
            keys.close();
            keys = null;
        }
    }

    /** The complement of the pointer sorts the newest entry of a hash first. */
    private static byte[] encodeKey(long keyHash, long pointer) {
        return ByteBuffer.allocate(Long.BYTES + POINTER_BYTES)
                .putLong(POINTER_BYTES, ~pointer)
                .putLong(0, keyHash)
                .array();
    }

    private static byte[] encodeLabel(long lineage, long keyBytes) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(VERSION)
                .putLong(lineage)
                .putLong(keyBytes)
                .array();
    }
}
