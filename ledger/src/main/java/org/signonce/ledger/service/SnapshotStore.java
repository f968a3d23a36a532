package org.signonce.ledger.service;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.log.LogTail;
import org.signonce.ledger.log.MirroredLog;
import org.signonce.ledger.state.PartitionState;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.LongTable;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.SnapshotWriter;
import org.signonce.runtime.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves and restores a partition's state, to bound the log that a restart replays. A snapshot is only a cache: if it is
 * missing or damaged, the state is rebuilt from the whole log.
 *
 * <p>The format is one chunk with the version, log tail, history size and each table's chunk count; the chunks of the
 * tables, which are copied on write while the partition keeps running; and the rest of the state.
 */
final class SnapshotStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotStore.class);
    private static final String NAME = "ledger-state";
    private static final int VERSION = 6;

    /** The newest rules version that each readable format has state for. */
    private static final Map<Integer, Integer> RULES_VERSIONS = Map.of(4, 1, 5, 2, VERSION, 3);

    /** Table chunks are written in groups of about this size. */
    private static final int GROUP_BYTES = 1 << 20;
    /** Limits a snapshot to about 50 MB/s, so that it does not delay the fsyncs of the log or of other processes. */
    private static final Duration GROUP_DELAY = Duration.ofMillis(20);

    private final Environment environment;
    private final Storage storage;
    private final NetworkId networkId;
    private final MirroredLog log;
    private final HistoryFile history;
    private final long minIntervalBytes;
    private long lastLogPosition;
    private long lastSizeBytes;
    private boolean isSaving;

    SnapshotStore(
            Environment environment, NetworkId networkId, MirroredLog log, HistoryFile history, long minIntervalBytes) {
        this.environment = environment;
        this.storage = environment.getStorage();
        this.networkId = networkId;
        this.log = log;
        this.history = history;
        this.minIntervalBytes = minIntervalBytes;
    }

    /**
     * Starts a snapshot if the log has grown by the size of the last one, so that snapshots at most double the bytes
     * written and replay takes about as long as loading.
     */
    void maybeSave(PartitionState state) {
        if (isSaving || log.getTail().endPosition() - lastLogPosition < Math.max(minIntervalBytes, lastSizeBytes)) {
            return;
        }
        isSaving = true;
        lastLogPosition = log.getTail().endPosition();
        ByteWriter head = new ByteWriter().writeByte(VERSION);
        LogTail.CODEC.write(head, log.getTail());
        head.writeVarint(history.getSizeBytes());
        ArrayDeque<long[]> chunks = new ArrayDeque<>();
        for (LongTable table : state.getTables()) {
            List<long[]> frozen = table.freezeChunks();
            head.writeVarint(frozen.size());
            chunks.addAll(frozen);
        }
        ByteWriter rest = new ByteWriter();
        state.save(rest);
        lastSizeBytes = rest.size();
        log.awaitCommitted(() -> history.sync(() -> {
            SnapshotWriter writer = storage.beginSnapshot(NAME);
            writer.write(head.toByteArray(), () -> writeChunks(writer, chunks, rest));
        }));
    }

    /** Restores the empty {@code state} and returns the log's tail at that time. After null, discard the state. */
    @Nullable
    LogTail restore(PartitionState state) {
        Loader loader = new Loader(state);
        try {
            if (!storage.readSnapshotChunks(NAME, loader)) {
                return null;
            }
            if (log.contains(loader.tail) && history.truncate(loader.historyBytes)) {
                state.restore(
                        new ByteReader(networkId, loader.rest.getBuffer(), 0, loader.rest.size()), loader.rulesVersion);
                lastLogPosition = loader.tail.endPosition();
                lastSizeBytes = loader.sizeBytes;
                return loader.tail;
            }
            LOGGER.warn("the snapshot is ahead of the log or the history file; rebuilding the state from the log");
        } catch (CorruptDataException | DecodeException exception) {
            LOGGER.warn("the snapshot is unreadable; rebuilding the state from the log", exception);
        }
        // The history file is about to be rewritten, and a crash must not pair its unsynced content with this snapshot.
        storage.writeSnapshotBlocking(NAME, new byte[0]);
        return null;
    }

    private void writeChunks(SnapshotWriter writer, ArrayDeque<long[]> chunks, ByteWriter rest) {
        if (chunks.isEmpty()) {
            writeRest(writer, rest, 0);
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
        writer.write(bytes.array(), () -> environment.schedule(GROUP_DELAY, () -> writeChunks(writer, chunks, rest)));
    }

    private void writeRest(SnapshotWriter writer, ByteWriter rest, int offset) {
        if (offset == rest.size()) {
            writer.commit(() -> isSaving = false);
            return;
        }
        int end = Math.min(rest.size(), offset + GROUP_BYTES);
        writer.write(Arrays.copyOfRange(rest.getBuffer(), offset, end), () -> writeRest(writer, rest, end));
    }

    /** Consumes a snapshot's chunks in order. */
    private final class Loader implements Consumer<byte[]> {
        private final PartitionState state;
        /** The table to which each of the remaining table chunks belongs. */
        private final ArrayDeque<LongTable> chunkTargets = new ArrayDeque<>();

        private final ByteWriter rest = new ByteWriter();
        private LogTail tail = LogTail.EMPTY;
        private int rulesVersion;
        private long historyBytes;
        private long sizeBytes;

        Loader(PartitionState state) {
            this.state = state;
        }

        @Override
        public void accept(byte[] bytes) {
            if (sizeBytes == 0) {
                readHead(new ByteReader(networkId, bytes));
            } else if (chunkTargets.isEmpty()) {
                rest.writeRaw(bytes);
            } else {
                ByteBuffer group = ByteBuffer.wrap(bytes);
                while (group.hasRemaining()) {
                    long[] chunk = new long[group.getInt()];
                    group.asLongBuffer().get(chunk);
                    group.position(group.position() + chunk.length * Long.BYTES);
                    chunkTargets.remove().restoreChunk(chunk);
                }
            }
            sizeBytes += bytes.length;
        }

        private void readHead(ByteReader reader) {
            int version = reader.readByte();
            rulesVersion = RULES_VERSIONS.getOrDefault(version, 0);
            if (rulesVersion == 0) {
                throw new DecodeException("ledger snapshot version must be one of %s, got %d"
                        .formatted(new TreeSet<>(RULES_VERSIONS.keySet()), version));
            }
            tail = LogTail.CODEC.read(reader);
            historyBytes = reader.readVarint();
            for (LongTable table : state.getTables()) {
                SnapshotParts.readEach(reader, () -> chunkTargets.add(table));
            }
        }
    }
}
