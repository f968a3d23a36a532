package org.signonce.ledger.state.batch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistorySource;
import org.signonce.ledger.store.LongTable;
import org.signonce.ledger.store.RowIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Lists, for each account, the credits and debits that this partition's operations caused.
 *
 * <p>An account's movements are a chain of blobs from newest to oldest, so adding one reads nothing. Checkpoints after
 * every 64th, 4,096th and 262,144th movement form a skip list over the chain. Memory holds one row per account.
 */
public final class AccountHistory {
    private static final int LEVEL_COUNT = 3;
    private static final int LEVEL_BITS = 6;

    private static final int KEY = 0;
    private static final int POINTER = 4;
    private static final int INDEX = 5;
    private static final int NET_AMOUNT = 6;
    private static final int FIRST_CHECKPOINT = 7;

    private final NetworkId networkId;
    private final HistoryFile history;
    private final LongTable table = new LongTable(FIRST_CHECKPOINT + LEVEL_COUNT);
    private final RowIndex rowsByKey;
    private final ByteWriter scratch = new ByteWriter();
    private int rowCount;

    /** An account's row as it was after movement {@code index}, with the preceding checkpoint of each level. */
    private record Checkpoint(long height, long pointer, long index, long netAmount, List<Long> predecessors)
            implements Encodable {
        static Checkpoint readFrom(ByteReader reader) {
            return new Checkpoint(
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readLong(),
                    reader.readList("level count", LEVEL_COUNT, ByteReader::readVarint));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(height).writeVarint(pointer).writeVarint(index).writeLong(netAmount);
            writer.writeList(predecessors, ByteWriter::writeVarint);
        }
    }

    public AccountHistory(NetworkId networkId, HistoryFile history, long hashSeed) {
        this.networkId = networkId;
        this.history = history;
        rowsByKey = new RowIndex(hashSeed);
    }

    /** Loads the row of each spend's payee into the CPU cache. */
    public void prefetchPayees(List<SignedSpend> spends) {
        long[] keyHashes = new long[spends.size()];
        Arrays.setAll(
                keyHashes,
                index -> rowsByKey.computeKeyHash(
                        spends.get(index).spend().payee().key().point()));
        table.prefetchRows(rowsByKey.findCandidates(keyHashes));
    }

    public boolean hasMovements(PublicKey account) {
        return findRow(account) != RowIndex.NO_ROW;
    }

    PublicKey getAccount(int row) {
        return new PublicKey(table.getHash(row, KEY));
    }

    /** Returns the account's row, which never changes. */
    int add(PublicKey account, long height, StoredMovement movement) {
        int row = findRow(account);
        if (row == RowIndex.NO_ROW) {
            row = rowCount++;
            table.setHash(row, KEY, account.point());
            rowsByKey.add(rowsByKey.computeKeyHash(account.point()), row);
        }
        movement.writeTo(scratch.reset().writeVarint(table.get(row, POINTER)).writeVarint(height));
        long index = table.get(row, INDEX) + 1;
        table.set(row, POINTER, history.append(scratch));
        table.set(row, INDEX, index);
        table.set(row, NET_AMOUNT, table.get(row, NET_AMOUNT) + movement.getSignedAmount());

        int levelCount = Math.min(LEVEL_COUNT, Long.numberOfTrailingZeros(index) / LEVEL_BITS);
        if (levelCount > 0) {
            long pointer = history.append(createCheckpoint(row, height).encode());
            for (int level = 0; level < levelCount; level++) {
                table.set(row, FIRST_CHECKPOINT + level, pointer);
            }
        }
        return row;
    }

    public StoredMovementPage getMovements(MovementQuery query) {
        int row = findRow(query.account());
        if (row == RowIndex.NO_ROW) {
            return new StoredMovementPage(query.account(), 0, 0, List.of());
        }
        Checkpoint newest = createCheckpoint(row, Long.MAX_VALUE);
        return history.lookUp(source -> readMovements(source, newest, query));
    }

    private StoredMovementPage readMovements(HistorySource source, Checkpoint newest, MovementQuery query) {
        Checkpoint start = findStart(source, newest, query);
        long index = start.index();
        long netAmount = start.netAmount();
        List<StoredMovementPage.Entry> entries = new ArrayList<>();
        long pointer = start.pointer();
        while (pointer != HistoryFile.NULL_POINTER && entries.size() < query.limit()) {
            ByteReader reader = openBlob(source, pointer);
            pointer = reader.readVarint();
            var entry =
                    new StoredMovementPage.Entry(reader.readVarint(), StoredMovement.readFrom(reader, query.account()));
            if (exceedsBounds(query, entry.height(), index)) {
                index--;
                netAmount -= entry.movement().getSignedAmount();
            } else if (entry.height() >= query.minHeight()) {
                entries.add(entry);
            } else {
                break;
            }
        }
        return new StoredMovementPage(query.account(), index, netAmount, entries);
    }

    public LongTable getTable() {
        return table;
    }

    public void save(ByteWriter writer) {
        writer.writeVarint(rowCount);
    }

    /** Requires that the table is restored, and rebuilds the index from it. */
    public void restore(ByteReader reader) {
        rowCount = SnapshotParts.readInt(reader);
        rowsByKey.addAll(rowCount, _ -> true, row -> rowsByKey.computeKeyHash(table.getHash(row, KEY)));
    }

    /** Returns the oldest checkpoint above the query's upper bounds, or {@code newest} if there is none. */
    private Checkpoint findStart(HistorySource source, Checkpoint newest, MovementQuery query) {
        Checkpoint start = newest;
        int level = LEVEL_COUNT - 1;
        while (level >= 0) {
            long pointer = start.predecessors().get(level);
            Checkpoint older =
                    pointer == HistoryFile.NULL_POINTER ? null : Checkpoint.readFrom(openBlob(source, pointer));
            if (older != null && exceedsBounds(query, older.height(), older.index())) {
                start = older;
            } else {
                level--;
            }
        }
        return start;
    }

    private static boolean exceedsBounds(MovementQuery query, long height, long index) {
        return height > query.maxHeight() || index > query.maxIndex();
    }

    private Checkpoint createCheckpoint(int row, long height) {
        List<Long> predecessors = IntStream.range(0, LEVEL_COUNT)
                .mapToObj(level -> table.get(row, FIRST_CHECKPOINT + level))
                .toList();
        return new Checkpoint(
                height, table.get(row, POINTER), table.get(row, INDEX), table.get(row, NET_AMOUNT), predecessors);
    }

    int findRow(PublicKey account) {
        return rowsByKey.find(
                rowsByKey.computeKeyHash(account.point()),
                row -> table.getHash(row, KEY).equals(account.point()));
    }

    private ByteReader openBlob(HistorySource source, long pointer) {
        return new ByteReader(networkId, source.readBlob(pointer));
    }
}
