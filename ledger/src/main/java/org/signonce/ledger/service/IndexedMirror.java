package org.signonce.ledger.service;

import java.io.IOException;
import java.util.List;
import org.signonce.ledger.history.StreamReader;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.log.LogTail;
import org.signonce.ledger.replica.SnapshotHead;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.query.ConflictScan;
import org.signonce.ledger.state.query.SettledRangeIndex;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.protocol.api.ledger.OverlapMethods.VotedRange;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.disk.SnapshotFile;
import org.signonce.runtime.storage.RecordLog;

/** A {@link SettledRangeIndex} with the snapshot and the part of the log that it covers. All methods but the getters block. */
final class IndexedMirror {
    private static final int READ_BYTES = 1 << 20;

    private final NetworkId networkId;
    private final SettledRangeIndex index;
    private final HistoryFile history;
    private volatile long endPosition;
    private volatile long sizeBytes;

    private IndexedMirror(StreamStore store, SettledRangeIndex index, SnapshotHead head) {
        this.index = index;
        networkId = store.getSetup().networkId();
        history = new HistoryFile(store, null, head.extent(), null);
        endPosition = head.getPosition();
        sizeBytes = index.getSizeBytes();
    }

    /** Indexes the mirror's snapshot, or nothing unless it {@code hasSnapshot}. Fails if that takes more than {@code maxBytes}. */
    static IndexedMirror loadSnapshot(
            StreamStore store, Command.Genesis genesis, boolean hasSnapshot, long seed, long maxBytes)
            throws IOException {
        NetworkId networkId = store.getSetup().networkId();
        var index = new SettledRangeIndex(networkId, seed);
        var loader = new SnapshotLoader(networkId, genesis, (tableIndex, chunkIndex, chunk) -> {
            index.addChunk(tableIndex, chunkIndex, chunk);
            if (index.getSizeBytes() > maxBytes) {
                throw new IllegalStateException(
                        "the snapshot's locks need more than %d bytes of heap".formatted(maxBytes));
            }
        });
        if (hasSnapshot) {
            SnapshotFile.readChunks(store.getLocalDisk(), SnapshotHead.SNAPSHOT_NAME + SnapshotFile.SUFFIX, loader);
        }
        index.finishSnapshot();
        return new IndexedMirror(store, index, loader.getHead());
    }

    /** Returns the log position before which all certificates are indexed. */
    long getEndPosition() {
        return endPosition;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Indexes the durable records that start before {@code toPosition}. A repetition continues where it was interrupted. */
    IndexedMirror extendTo(StreamReader reader, long toPosition) {
        while (endPosition < toPosition) {
            for (RecordLog.Entry entry :
                    reader.readRecords(endPosition, Math.min(toPosition, endPosition + READ_BYTES))) {
                byte[] command = LogTail.extractCommand(entry.payload());
                if (Command.SettleCertificates.hasTag(command)) {
                    index.addCommand(
                            (Command.SettleCertificates) Command.CODEC.decode(networkId, command), entry.position());
                }
                endPosition = entry.getNextPosition();
            }
            sizeBytes = index.getSizeBytes();
        }
        return this;
    }

    List<Boolean> checkOverlaps(StreamReader reader, List<VotedRange> ranges) {
        return history.runBlocking(reader, () -> index.checkOverlaps(ranges, history));
    }

    List<ConflictScan.Page> readConflicts(StreamReader reader, ConflictScan scan) {
        return history.runBlocking(reader, () -> scan.readStep(task -> index.readConflicts(task, history)));
    }
}
