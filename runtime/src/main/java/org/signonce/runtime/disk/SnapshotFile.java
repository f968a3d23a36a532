package org.signonce.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;

/**
 * The snapshot format, with blocking operations: a magic number and version, then each chunk after its length and
 * checksum, then an end marker with the chunk count. The file is written under a temporary name and renamed.
 */
public final class SnapshotFile {
    public static final String SUFFIX = ".snapshot";

    /** A file with this suffix is deleted at the next start. */
    public static final String TEMPORARY_SUFFIX = ".snapshot-partial";

    private static final int MAGIC = 0x534f534e;
    private static final int FORMAT_VERSION = 1;
    private static final int END_MARKER = -1;
    private static final int PAIR_BYTES = 2 * Integer.BYTES;

    /** Bounds the dirty pages of a large snapshot, whose writeback would otherwise delay log commits. */
    private static final long SYNC_INTERVAL_BYTES = 4 << 20;

    private final Disk disk;
    private final String fileName;
    private final String temporaryFileName;
    private @Nullable DiskFile file;
    private long size;
    private long syncedSize;
    private int chunkCount;

    SnapshotFile(Disk disk, String name, long writerId) {
        this.disk = disk;
        this.fileName = name + SUFFIX;
        this.temporaryFileName = name + "." + writerId + TEMPORARY_SUFFIX;
    }

    public static boolean readChunks(Disk disk, String fileName, Consumer<byte[]> consumer) throws IOException {
        return readChunks(disk.openExisting(fileName), fileName, consumer);
    }

    /** Closes {@code file}, and returns false if it is null. */
    static boolean readChunks(@Nullable DiskFile file, String fileName, Consumer<byte[]> consumer) throws IOException {
        try (file) {
            if (file == null) {
                return false;
            }
            long size = file.getSize();
            ByteBuffer pair = ByteBuffer.allocate(PAIR_BYTES);
            file.read(0, pair);
            if (pair.getInt(0) != MAGIC || pair.getInt(4) != FORMAT_VERSION) {
                throw new CorruptDataException(
                        "%s is not a snapshot of version %d".formatted(fileName, FORMAT_VERSION));
            }
            long offset = PAIR_BYTES;
            for (int chunkIndex = 0; offset + PAIR_BYTES <= size; chunkIndex++) {
                file.read(offset, pair.clear());
                int length = pair.getInt(0);
                if (length == END_MARKER && pair.getInt(4) == chunkIndex && offset + PAIR_BYTES == size) {
                    return true;
                }
                if (length < 0 || length > size - offset - PAIR_BYTES) {
                    break;
                }
                byte[] chunk = new byte[length];
                file.read(offset + PAIR_BYTES, ByteBuffer.wrap(chunk));
                if (pair.getInt(4) != computeChunkChecksum(chunk, chunkIndex)) {
                    break;
                }
                consumer.accept(chunk);
                offset += PAIR_BYTES + (long) length;
            }
            throw new CorruptDataException("%s is damaged at offset %d".formatted(fileName, offset));
        }
    }

    /** Includes the index, so reordered chunks and a zero-filled region are detected. */
    private static int computeChunkChecksum(byte[] chunk, int chunkIndex) {
        return Segment.computeChecksum(chunk, chunk.length) ^ (chunkIndex + 1);
    }

    void writeChunk(byte[] chunk) throws IOException {
        DiskFile target = getOrOpenFile();
        writePair(target, chunk.length, computeChunkChecksum(chunk, chunkCount++));
        target.write(size, ByteBuffer.wrap(chunk));
        size += chunk.length;
        if (size - syncedSize >= SYNC_INTERVAL_BYTES) {
            target.sync();
            syncedSize = size;
        }
    }

    void commit() throws IOException {
        try (DiskFile target = getOrOpenFile()) {
            writePair(target, END_MARKER, chunkCount);
            target.sync();
        }
        disk.rename(temporaryFileName, fileName);
        disk.syncDirectory();
    }

    void writeAndCommit(byte[] content) throws IOException {
        writeChunk(content);
        commit();
    }

    void abort() throws IOException {
        if (file != null) {
            file.close();
            disk.delete(temporaryFileName);
        }
    }

    private DiskFile getOrOpenFile() throws IOException {
        if (file == null) {
            file = disk.open(temporaryFileName);
            writePair(file, MAGIC, FORMAT_VERSION);
        }
        return file;
    }

    private void writePair(DiskFile target, int first, int second) throws IOException {
        target.write(
                size,
                ByteBuffer.allocate(PAIR_BYTES).putInt(first).putInt(second).flip());
        size += PAIR_BYTES;
    }
}
