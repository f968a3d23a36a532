package org.signonce.ledger.store;

import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.signonce.ledger.history.BlockFile;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.history.PointerIndex;
import org.signonce.ledger.history.StreamId;
import org.signonce.ledger.history.StreamStore;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.DiskFile;

/**
 * Converts the single history file of releases 0.1.0 and 0.2.0 to streams; pointers do not change. Its index was a chain of
 * blobs for each bucket of a table in the snapshot. The conversion blocks, and modifies neither that file nor that snapshot.
 */
public final class HistoryMigration {
    public static final String FILE_NAME = "ledger-history";

    private static final long BUCKET_POINTER_MASK = (1L << 48) - 1;
    private static final int CHUNK_BYTES = 1 << 20;

    private final StreamStore store;
    private final DiskFile file;
    private final HistoryExtent source;
    private byte[] window = new byte[0];
    private long windowStart;

    private HistoryMigration(StreamStore store, DiskFile file, HistoryExtent source) {
        this.store = store;
        this.file = file;
        this.source = source;
    }

    /** Returns the extent of the durable streams, or empty if the file is missing or damaged. */
    public static Optional<HistoryExtent> convert(StreamStore store, long lineage, long sizeBytes, LongTable buckets)
            throws IOException {
        try (DiskFile file = store.getLocalDisk().openExisting(FILE_NAME)) {
            if (file == null || file.getSize() < sizeBytes) {
                return Optional.empty();
            }
            var migration = new HistoryMigration(store, file, new HistoryExtent(lineage, sizeBytes, 0));
            migration.verifyBlobs();
            return Optional.of(new HistoryExtent(lineage, migration.copyBlobs(), migration.writeKeys(buckets)));
        } catch (CorruptDataException | BufferUnderflowException _) {
            return Optional.empty();
        }
    }

    private void verifyBlobs() {
        for (long pointer = 1; pointer <= source.historyBytes(); ) {
            int length = readBlob(pointer).length;
            pointer += (long) HistoryFile.getHeaderBytes(length) + length;
        }
    }

    private long copyBlobs() throws IOException {
        long offset = 0;
        while (offset < source.historyBytes()) {
            offset = writeBlocks(source.getHistoryStream(), offset, readBytes(offset, (int)
                    Math.min(CHUNK_BYTES, source.historyBytes() - offset)));
        }
        return offset;
    }

    /** Follows all chains at once from the highest pointer down, which reads the file once. */
    private long writeKeys(LongTable buckets) throws IOException {
        var pointers = new LongHeapPriorityQueue(LongComparators.OPPOSITE_COMPARATOR);
        pointers.enqueue(HistoryFile.NULL_POINTER);
        buckets.freezeChunks().stream()
                .flatMapToLong(Arrays::stream)
                .forEach(bucket -> pointers.enqueue(bucket & BUCKET_POINTER_MASK));
        ByteWriter entries = new ByteWriter();
        long offset = 0;
        for (long pointer = pointers.dequeueLong();
                pointer != HistoryFile.NULL_POINTER;
                pointer = pointers.dequeueLong()) {
            ByteReader reader = new ByteReader(store.getSetup().networkId(), readBlob(pointer));
            pointers.enqueue(reader.readVarint());
            entries.writeRaw(PointerIndex.encodeEntry(
                    HistoryIndex.computeKeyHash(
                            reader.readByte(), Hash.readFrom(reader).word0()),
                    pointer));
            if (entries.size() == CHUNK_BYTES) {
                offset = writeBlocks(source.getKeyStream(), offset, entries.toByteArray());
                entries.reset();
            }
        }
        return writeBlocks(source.getKeyStream(), offset, entries.toByteArray());
    }

    private long writeBlocks(StreamId stream, long offset, byte[] bytes) throws IOException {
        byte[] padded = Arrays.copyOf(bytes, Math.ceilDiv(bytes.length, BlockFile.BLOCK_BYTES) * BlockFile.BLOCK_BYTES);
        store.writeLocal(stream, offset, padded, /* isSynced= */ true);
        return offset + padded.length;
    }

    private byte[] readBlob(long pointer) {
        return HistoryFile.readBlob(this::readBytes, source.historyBytes(), pointer);
    }

    private byte[] readBytes(long offset, int length) {
        if (offset < windowStart || offset + length > windowStart + window.length) {
            windowStart = offset - offset % CHUNK_BYTES;
            window = new byte[Math.max(CHUNK_BYTES, Math.toIntExact(offset + length - windowStart))];
            try {
                file.read(windowStart, ByteBuffer.wrap(window));
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot read " + FILE_NAME, exception);
            }
        }
        int index = (int) (offset - windowStart);
        return Arrays.copyOfRange(window, index, index + length);
    }
}
