package org.signonce.ledger.history;

import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.signonce.runtime.storage.DiskFile;

/**
 * Compares streams that are derived a second time with the stored ones, and keeps the blocks that no node can read in temporary
 * files until they are installed. Every method blocks, and can be repeated after a {@link DataNotLoaded}.
 */
public final class StagedBlocks {
    private static final int PIECE_BYTES = 1 << 20;

    /** The stored stream is not what this release derives from the log. */
    public static final class MismatchException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        public MismatchException(String message) {
            super(message);
        }
    }

    private final StreamStore store;
    private final SequencedMap<BlockFile, StreamId> streamsByFile = new LinkedHashMap<>();

    /** The installed part of the first file of {@link #streamsByFile}. */
    private long installedBytes;

    public StagedBlocks(StreamStore store) {
        this.store = store;
    }

    public static void deleteFiles(StreamStore store) throws IOException {
        for (BlockFile file : store.listLocalFiles()) {
            if (file.equals(file.toStaged())) {
                store.getLocalDisk().delete(file.getName());
            }
        }
    }

    /**
     * Compares the oldest bytes of {@code derived}, up to at most {@code endOffset}, and evicts them.
     *
     * @param hasGap whether an earlier call has shown that no node can read all of them, so that they are staged
     */
    public void comparePiece(StreamReader reader, StreamAppender derived, long endOffset, boolean hasGap)
            throws IOException {
        StreamId stream = derived.getStream();
        long offset = derived.getRecentStart();
        BlockFile file = store.getFile(stream, offset);
        byte[] bytes = derived.readRecent(offset, computePieceBytes(file, offset, endOffset));
        if (hasGap) {
            for (int index = 0; index < bytes.length; index += BlockFile.BLOCK_BYTES) {
                int length = Math.min(BlockFile.BLOCK_BYTES, bytes.length - index);
                requireEqual(reader.readAvailable(stream, offset + index, length), bytes, index, file);
            }
            try (DiskFile staged = store.getLocalDisk().open(file.toStaged().getName())) {
                file.write(staged, offset, bytes);
            }
            streamsByFile.put(file, stream);
        } else {
            requireEqual(reader.read(stream, offset, bytes.length), bytes, 0, file);
        }
        derived.evictBefore(offset + bytes.length);
    }

    /**
     * Writes the next piece of the files that have staged blocks to the data directory, and returns false if none is left. Each
     * file is written from its start, so that the archiver and the scrubbers can use it as any other copy.
     */
    public boolean installPiece(StreamReader reader, HistoryExtent verified) throws IOException {
        Map.Entry<BlockFile, StreamId> first = streamsByFile.firstEntry();
        if (first == null) {
            return false;
        }
        BlockFile file = first.getKey();
        StreamId stream = first.getValue();
        long offset = file.start() + installedBytes;
        // The primary is still appending to an incomplete block.
        int length = computePieceBytes(file, offset, BlockFile.toBlockStart(verified.getSizeBytes(stream)));
        if (length == 0) {
            streamsByFile.remove(file);
            installedBytes = 0;
        } else {
            byte[] bytes = reader.includeStagedFiles().read(stream, offset, length);
            store.writeLocal(stream, offset, bytes, /* isSynced= */ true);
            installedBytes += length;
        }
        return true;
    }

    private static int computePieceBytes(BlockFile file, long offset, long endOffset) {
        return (int) Math.min(PIECE_BYTES, Math.min(file.end(), endOffset) - offset);
    }

    private static void requireEqual(byte[] stored, byte[] derived, int derivedIndex, BlockFile file) {
        if (!Arrays.equals(stored, 0, stored.length, derived, derivedIndex, derivedIndex + stored.length)) {
            throw new MismatchException("the replay differs from " + file.getName());
        }
    }
}
