package org.signonce.ledger.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.IoQueue;

/**
 * An append-only file of checksummed blobs, addressed by pointer. It holds the state that would otherwise make memory
 * grow with the number of transfers. All of it is derived from the log, so only a snapshot needs it to be durable.
 *
 * <p>Reads and writes block the event loop. Writes go to the page cache, and settling a spend without a conflict reads
 * nothing.
 */
public final class HistoryFile {
    /** No blob has this pointer. */
    public static final long NULL_POINTER = 0;

    private static final String FILE_NAME = "ledger-history";
    /** A header is the length in one byte, or this byte and the length in four, and then the checksum. */
    private static final int LONG_LENGTH_MARKER = 0xff;

    private static final int MAX_HEADER_BYTES = 1 + 2 * Integer.BYTES;
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int READ_AHEAD_BYTES = 256;

    /** Regular syncs keep the writeback of this file from delaying the fsyncs of the log. */
    private static final int SYNC_INTERVAL_BYTES = 2 << 20;

    private final Disk disk;
    private final DiskFile file;
    private final IoQueue ioQueue;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private long writtenBytes;
    private long syncRequestedBytes;

    public HistoryFile(Disk disk, IoQueue ioQueue) {
        this.disk = disk;
        this.ioQueue = ioQueue;
        try {
            file = disk.open(FILE_NAME);
        } catch (IOException exception) {
            throw createFailure("open", exception);
        }
    }

    /** Discards everything from {@code sizeBytes} on. Returns false, and discards nothing, if the file is shorter. */
    public boolean truncate(long sizeBytes) {
        try {
            if (file.getSize() < sizeBytes) {
                return false;
            }
            file.truncate(sizeBytes);
        } catch (IOException exception) {
            throw createFailure("truncate", exception);
        }
        buffer.clear();
        writtenBytes = sizeBytes;
        syncRequestedBytes = sizeBytes;
        return true;
    }

    public long getSizeBytes() {
        return writtenBytes + buffer.position();
    }

    /** Appends {@code blob} and returns its pointer. */
    public long append(byte[] blob) {
        return append(blob, blob.length);
    }

    /** Appends the content of {@code blob} and returns its pointer. */
    public long append(ByteWriter blob) {
        return append(blob.getBuffer(), blob.size());
    }

    private long append(byte[] blob, int length) {
        long pointer = getSizeBytes() + 1;
        int framedBytes = MAX_HEADER_BYTES + length;
        if (framedBytes > buffer.remaining()) {
            flush(buffer);
        }
        boolean isOversized = framedBytes > BUFFER_BYTES;
        ByteBuffer target = isOversized ? ByteBuffer.allocate(framedBytes) : buffer;
        target.put((byte) Math.min(length, LONG_LENGTH_MARKER));
        if (length >= LONG_LENGTH_MARKER) {
            target.putInt(length);
        }
        target.putInt(computeChecksum(blob, length)).put(blob, 0, length);
        if (isOversized) {
            flush(target);
        }
        return pointer;
    }

    public byte[] read(long pointer) {
        long offset = pointer - 1;
        ByteBuffer head = offset >= writtenBytes
                ? buffer.slice((int) (offset - writtenBytes), (int) (getSizeBytes() - offset))
                : ByteBuffer.wrap(readBytes(offset, READ_AHEAD_BYTES));
        int shortLength = Byte.toUnsignedInt(head.get());
        int length = shortLength == LONG_LENGTH_MARKER ? head.getInt() : shortLength;
        int checksum = head.getInt();
        if (length >= 0 && offset + head.position() + length <= getSizeBytes()) {
            byte[] blob;
            if (length <= head.remaining()) {
                blob = new byte[length];
                head.get(blob);
            } else {
                blob = readBytes(offset + head.position(), length);
            }
            if (computeChecksum(blob, length) == checksum) {
                return blob;
            }
        }
        throw new IllegalStateException(
                "%s is corrupt at offset=%d; delete the file to rebuild it from the log".formatted(FILE_NAME, offset));
    }

    /** Runs {@code onDurable} when every blob appended so far is durable. */
    public void sync(Runnable onDurable) {
        flush(buffer);
        ioQueue.run(
                () -> {
                    file.sync();
                    disk.syncDirectory();
                },
                onDurable);
    }

    private void flush(ByteBuffer source) {
        int length = source.position();
        try {
            file.write(writtenBytes, source.flip());
        } catch (IOException exception) {
            throw createFailure("write", exception);
        }
        source.clear();
        writtenBytes += length;
        if (writtenBytes - syncRequestedBytes >= SYNC_INTERVAL_BYTES) {
            syncRequestedBytes = writtenBytes;
            ioQueue.run(file::sync, () -> {});
        }
    }

    private byte[] readBytes(long offset, int length) {
        ByteBuffer target = ByteBuffer.allocate(length);
        try {
            file.read(offset, target);
        } catch (IOException exception) {
            throw createFailure("read", exception);
        }
        return target.array();
    }

    private static int computeChecksum(byte[] blob, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(blob, 0, length);
        // The complement makes a zero-filled region fail the check.
        return ~(int) checksum.getValue();
    }

    private static UncheckedIOException createFailure(String action, IOException cause) {
        return new UncheckedIOException("cannot %s %s".formatted(action, FILE_NAME), cause);
    }
}
