package org.signonce.ledger.service;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.log.LogTail;
import org.signonce.ledger.replica.SnapshotHead;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.store.LongTable;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** Consumes the chunks of a {@link SnapshotStore}'s snapshot in order. */
final class SnapshotLoader implements Consumer<byte[]> {
    /** The newest rules version that each readable format has state for. */
    private static final Map<Integer, Integer> RULES_VERSIONS = Map.of(4, 1, 5, 2, SnapshotHead.VERSION, 3);

    /** Receives the chunks of the tables in their order. */
    @FunctionalInterface
    interface ChunkVisitor {
        void visitChunk(int tableIndex, int chunkIndex, long[] chunk);
    }

    private record ChunkLocation(int tableIndex, int chunkIndex) {}

    private final NetworkId networkId;
    private final Command.Genesis genesis;
    private final @Nullable ChunkVisitor visitor;
    private final List<List<long[]>> tables = new ArrayList<>();
    private final ArrayDeque<ChunkLocation> remainingChunks = new ArrayDeque<>();
    private final ByteWriter rest = new ByteWriter();
    private SnapshotHead head = SnapshotHead.createEmpty(0);
    private int version;
    private long sizeBytes;

    /** @param visitor if present, it receives the tables' chunks, and only the head is retained */
    SnapshotLoader(NetworkId networkId, Command.Genesis genesis, @Nullable ChunkVisitor visitor) {
        this.networkId = networkId;
        this.genesis = genesis;
        this.visitor = visitor;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    SnapshotHead getHead() {
        return head;
    }

    SnapshotStore.Content getContent() {
        LongTable indexBuckets = null;
        if (version != SnapshotHead.VERSION) {
            indexBuckets = new LongTable(1);
            tables.removeFirst().forEach(indexBuckets::restoreChunk);
        }
        return new SnapshotStore.Content(
                head,
                RULES_VERSIONS.getOrDefault(version, 0),
                indexBuckets,
                tables,
                new ByteReader(networkId, rest.getBuffer(), 0, rest.size()));
    }

    @Override
    public void accept(byte[] bytes) {
        if (sizeBytes == 0) {
            readHead(bytes);
        } else if (!remainingChunks.isEmpty()) {
            readTableChunks(ByteBuffer.wrap(bytes));
        } else if (visitor == null) {
            rest.writeRaw(bytes);
        }
        sizeBytes += bytes.length;
    }

    private void readTableChunks(ByteBuffer group) {
        while (group.hasRemaining()) {
            long[] chunk = new long[group.getInt()];
            group.asLongBuffer().get(chunk);
            group.position(group.position() + chunk.length * Long.BYTES);
            ChunkLocation location = remainingChunks.remove();
            if (visitor == null) {
                tables.get(location.tableIndex()).add(chunk);
            } else {
                visitor.visitChunk(location.tableIndex(), location.chunkIndex(), chunk);
            }
        }
    }

    private void readHead(byte[] bytes) {
        version = new ByteReader(networkId, bytes).readByte();
        if (!RULES_VERSIONS.containsKey(version)) {
            throw new DecodeException("ledger snapshot version must be one of %s, got %d"
                    .formatted(new TreeSet<>(RULES_VERSIONS.keySet()), version));
        }
        ByteReader reader = new ByteReader(networkId, bytes);
        if (version == SnapshotHead.VERSION) {
            head = SnapshotHead.readFrom(reader);
            genesis.requireSameLayout(new Command.Genesis(Hash.readFrom(reader), List.of()));
        } else {
            reader.skip(1);
            head = new SnapshotHead(LogTail.CODEC.read(reader), new HistoryExtent(0, reader.readVarint(), 0));
        }
        while (reader.getRemaining() > 0) {
            int chunkCount = SnapshotParts.readInt(reader);
            for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
                remainingChunks.add(new ChunkLocation(tables.size(), chunkIndex));
            }
            tables.add(new ArrayList<>());
        }
    }
}
