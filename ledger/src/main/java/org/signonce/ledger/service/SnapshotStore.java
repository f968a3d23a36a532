package org.signonce.ledger.service;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.log.LogTail;
import org.signonce.ledger.replica.HistoryReplica;
import org.signonce.ledger.replica.SnapshotHead;
import org.signonce.ledger.state.PartitionState;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.PartitionSetup;
import org.signonce.ledger.store.LongTable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.SnapshotFile;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.SnapshotWriter;
import org.signonce.runtime.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves and reads a partition's state, to bound the log that a restart or a replacement of the disk replays.
 *
 * <p>The format is one chunk with the {@link SnapshotHead}, the hash of the layout and each table's chunk count; the chunks
 * of the tables, which are copied on write while the partition keeps running; and the rest of the state.
 */
final class SnapshotStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotStore.class);
    private static final String NAME = SnapshotHead.SNAPSHOT_NAME;

    /** The mirror receives the derived streams with a snapshot, so a quiet partition takes one too, at a small cost. */
    private static final long MIN_QUIET_INTERVAL_MILLIS = 60_000;

    private static final long QUIET_BYTES_PER_MILLISECOND = 128;

    /** Table chunks are written in groups of about this size. */
    private static final int GROUP_BYTES = 1 << 20;
    /** Limits a snapshot to about 50 MB/s, so that it does not delay the fsyncs of the log or of other processes. */
    private static final Duration GROUP_DELAY = Duration.ofMillis(20);

    private final Environment environment;
    private final Storage storage;
    private final NetworkId networkId;
    private final HistoryReplica replica;
    private final Command.Genesis genesis;
    private final long minIntervalBytes;
    private long lastSizeBytes;
    private long maxSizeBytes;
    private long lastSaveMillis;
    private boolean isSaving;
    private boolean isRequested;

    /**
     * The content of a snapshot.
     *
     * @param indexBuckets present in a snapshot of an earlier release, which needs the {@link HistoryMigration}
     */
    record Content(
            SnapshotHead head,
            int rulesVersion,
            @Nullable LongTable indexBuckets,
            List<List<long[]>> tables,
            ByteReader rest) {
        void restore(PartitionState emptyState) {
            for (int index = 0; index < tables.size(); index++) {
                tables.get(index).forEach(emptyState.getTables().get(index)::restoreChunk);
                // Otherwise each chunk would stay on the heap after its first copy.
                tables.get(index).clear();
            }
            emptyState.restore(rest, rulesVersion);
        }
    }

    SnapshotStore(Environment environment, PartitionSetup setup, HistoryReplica replica, long minIntervalBytes) {
        this.environment = environment;
        this.replica = replica;
        this.minIntervalBytes = minIntervalBytes;
        storage = environment.getStorage();
        networkId = setup.routing().directory().parameters().networkId();
        genesis = Command.Genesis.of(setup.routing().directory(), setup.partition());
        lastSaveMillis = environment.getMonotonicMillis();
    }

    /**
     * A snapshot is due when the log has grown by about the size of the last one, so that snapshots at most double the bytes written
     * and replay takes about as long as loading.
     */
    boolean isDue(LogTail tail) {
        long quietIntervalMillis = Math.max(MIN_QUIET_INTERVAL_MILLIS, lastSizeBytes / QUIET_BYTES_PER_MILLISECOND);
        return !isSaving
                && (tail.endPosition() - replica.getHead().getPosition()
                                >= Math.max(minIntervalBytes, lastSizeBytes - GROUP_BYTES)
                        || environment.getMonotonicMillis() - lastSaveMillis >= quietIntervalMillis
                        || isRequested
                        || replica.isSnapshotDamaged());
    }

    /** Returns the size of the largest snapshot that this process has read or written. */
    long getMaxSizeBytes() {
        return Math.max(maxSizeBytes, lastSizeBytes);
    }

    boolean isSaving() {
        return isSaving;
    }

    void requestSave() {
        isRequested = true;
    }

    /** Captures {@code state} now, and writes it once {@code precondition} calls back. */
    void save(PartitionState state, SnapshotHead head, Consumer<Runnable> precondition, Runnable onDurable) {
        isSaving = true;
        isRequested = false;
        lastSaveMillis = environment.getMonotonicMillis();
        ByteWriter firstChunk = new ByteWriter().write(head).write(genesis.layoutHash());
        ArrayDeque<long[]> chunks = new ArrayDeque<>();
        for (LongTable table : state.listSavedTables()) {
            List<long[]> frozen = table.freezeChunks();
            firstChunk.writeVarint(frozen.size());
            chunks.addAll(frozen);
        }
        ByteWriter rest = new ByteWriter();
        state.save(rest);
        maxSizeBytes = getMaxSizeBytes();
        lastSizeBytes = rest.size();
        precondition.accept(() -> {
            SnapshotWriter writer = storage.beginSnapshot(NAME);
            writer.write(
                    firstChunk.toByteArray(),
                    () -> writeChunks(writer, chunks, () -> writeRest(writer, rest, 0, onDurable)));
        });
    }

    /** Returns null if there is no readable snapshot. */
    @Nullable
    Content read() {
        SnapshotLoader loader = new SnapshotLoader(networkId, genesis, null);
        try {
            if (!storage.readSnapshotChunks(NAME, loader)) {
                return null;
            }
        } catch (CorruptDataException | DecodeException exception) {
            LOGGER.warn("the snapshot is unreadable: {}", exception.getMessage());
            return null;
        }
        lastSizeBytes = loader.getSizeBytes();
        return loader.getContent();
    }

    /** Reads another snapshot of this partition from the data directory. Blocks, on any thread. */
    Content readFile(String fileName) throws IOException {
        SnapshotLoader loader = new SnapshotLoader(networkId, genesis, null);
        if (!SnapshotFile.readChunks(storage.getDisk(), fileName, loader)) {
            throw new IOException(fileName + " does not exist");
        }
        return loader.getContent();
    }

    /** Keeps a crash from pairing the snapshot with streams that it does not describe. */
    void discard() {
        if (storage.listSnapshots().contains(NAME)) {
            storage.writeSnapshotBlocking(NAME, new byte[0]);
        }
    }

    private void writeChunks(SnapshotWriter writer, ArrayDeque<long[]> chunks, Runnable onWritten) {
        if (chunks.isEmpty()) {
            onWritten.run();
            return;
        }
        List<long[]> group = new ArrayList<>();
        int groupBytes = 0;
        while (!chunks.isEmpty() && groupBytes < GROUP_BYTES) {
            group.add(chunks.remove());
            groupBytes += Integer.BYTES + group.getLast().length * Long.BYTES;
        }
        ByteBuffer bytes = ByteBuffer.allocate(groupBytes);
        for (long[] chunk : group) {
            bytes.putInt(chunk.length).asLongBuffer().put(chunk);
            bytes.position(bytes.position() + chunk.length * Long.BYTES);
        }
        lastSizeBytes += groupBytes;
        writer.write(
                bytes.array(), () -> environment.schedule(GROUP_DELAY, () -> writeChunks(writer, chunks, onWritten)));
    }

    private void writeRest(SnapshotWriter writer, ByteWriter rest, int offset, Runnable onDurable) {
        if (offset == rest.size()) {
            writer.commit(() -> {
                isSaving = false;
                onDurable.run();
            });
            return;
        }
        int end = Math.min(rest.size(), offset + GROUP_BYTES);
        writer.write(Arrays.copyOfRange(rest.getBuffer(), offset, end), () -> writeRest(writer, rest, end, onDurable));
    }
}
