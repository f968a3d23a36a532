package org.signonce.ledger.state.query;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.bond.ClaimedInputs;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.lock.LockTable;
import org.signonce.ledger.state.lock.SpendHistory;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.ledger.store.LongTable;
import org.signonce.ledger.store.RowIndex;
import org.signonce.protocol.Input;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.OverlapMethods.VotedRange;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.IntervalForest;

/**
 * Locates the certificates that overlap a range, on a mirror, which has no state. It holds the history cursor of each live lock of one
 * snapshot, and the inputs of the certificates in the log after it. The time of a lookup depends on the size of neither.
 *
 * <p>IDs are stored as hashes with a secret seed, so nobody can choose two that collide. One thread at a time uses an index.
 */
public final class SettledRangeIndex {

    // Columns of locks, whose rows are those of the snapshot's lock table.
    private static final int ID_HASH = 0;
    /** No consumed coin lies at or above this offset. */
    private static final int CONSUMED_END = 1;

    private static final int LEAF_START = 2;
    private static final int LEAF_POINTER_AND_COUNT = 3;
    private static final int ROOT_POINTER = 4;
    private static final int LOCK_COLUMNS = 5;

    /** A row, and its slot in the index at the mean load factor. */
    private static final int LOCK_BYTES = LOCK_COLUMNS * Long.BYTES + 16;

    // The payload of a logged range.
    private static final int SPEND_HASH = 0;
    private static final int POSITION_AND_INDEX = 1;
    private static final int VOTERS = 2;

    private static final int BUNDLE_INDEX_BITS = 12;

    private final NetworkId networkId;
    private final LongTable locks = new LongTable(LOCK_COLUMNS);
    private final RowIndex rowsById;
    private final IntervalForest loggedRanges;
    private final BitSet liveRows = new BitSet();
    private int rowCount;

    public SettledRangeIndex(NetworkId networkId, long seed) {
        this.networkId = networkId;
        rowsById = new RowIndex(seed);
        loggedRanges = new IntervalForest(seed, 0);
    }

    public long getSizeBytes() {
        return (long) rowCount * LOCK_BYTES + (long) loggedRanges.getNodeCount() * IntervalForest.NODE_BYTES;
    }

    /** Takes the chunks of the snapshot's tables, in their order. */
    public void addChunk(int tableIndex, int chunkIndex, long[] chunk) {
        int firstRow = chunkIndex * LongTable.CHUNK_ROWS;
        LongTable rows = new LongTable(chunk.length / LongTable.CHUNK_ROWS);
        rows.restoreChunk(chunk);
        if (tableIndex == PartitionData.LOCK_DEFINITIONS_TABLE) {
            rowCount = firstRow + LongTable.CHUNK_ROWS;
            for (int row = 0; row < LongTable.CHUNK_ROWS; row++) {
                locks.set(firstRow + row, ID_HASH, rowsById.computeKeyHash(LockTable.readId(rows, row)));
            }
        } else if (tableIndex == PartitionData.LOCK_STATES_TABLE) {
            for (int row = 0; row < LongTable.CHUNK_ROWS; row++) {
                if (LockTable.isLive(rows, row)) {
                    setState(firstRow + row, LockTable.readConsumedEnd(rows, row), LockTable.readCursor(rows, row));
                }
            }
        }
    }

    /** Call this after the last chunk. */
    public void finishSnapshot() {
        rowsById.addAll(rowCount, liveRows::get, row -> locks.get(row, ID_HASH));
    }

    /** A certificate's decision is unknown here, but its votes are evidence in any case. */
    public void addCommand(Command.SettleCertificates command, long logPosition) {
        for (int index = 0; index < command.spends().size(); index++) {
            Spend spend = command.spends().get(index).spend();
            MemberSet voters = command.voters()[index];
            if (voters.isEmpty()) {
                continue;
            }
            for (Input input : spend.inputs()) {
                int node = loggedRanges.insert(rowsById.computeKeyHash(input.lockId()), input.offset(), input.end());
                loggedRanges.set(node, SPEND_HASH, rowsById.computeKeyHash(spend.id()));
                loggedRanges.set(node, POSITION_AND_INDEX, logPosition << BUNDLE_INDEX_BITS | index);
                loggedRanges.set(node, VOTERS, voters.bits());
            }
        }
    }

    /**
     * Returns for each of {@code ranges} whether a certificate of another spend may overlap it.
     *
     * @param history that of the snapshot, in {@link HistoryFile#runBlocking}
     */
    public List<Boolean> checkOverlaps(List<VotedRange> ranges, HistoryFile history) {
        var closedLocks = new HistoryIndex(networkId, history, 0);
        var spendHistory = new SpendHistory(networkId, history);
        return DataNotLoaded.mapEach(
                ranges,
                range -> hasLoggedOverlap(range)
                        || findInSnapshot(range.input(), 1, closedLocks, spendHistory).stream()
                                .anyMatch(record -> !record.isRecordOf(range)));
    }

    /** See {@link ConflictScan.PageReader}. */
    public ConflictScan.Page readConflicts(ConflictScan.Task task, HistoryFile history) {
        var historyIndex = new HistoryIndex(networkId, history, 0);
        Input range = task.range();
        return new ConflictScan.Page(
                findInSnapshot(range, ConflictScan.PAGE_RANGES, historyIndex, new SpendHistory(networkId, history)),
                task.isFirstPage() ? findLogged(new VotedRange(task.spend().id(), range)) : List.of(),
                task.isFirstPage() ? new ClaimedInputs(historyIndex).findOverlaps(range) : List.of());
    }

    private boolean hasLoggedOverlap(VotedRange range) {
        Input input = range.input();
        long spendHash = rowsById.computeKeyHash(range.spendId());
        return loggedRanges.hasOverlap(
                rowsById.computeKeyHash(input.lockId()),
                input.offset(),
                input.end(),
                node -> loggedRanges.get(node, SPEND_HASH) != spendHash);
    }

    private List<ConflictScan.LoggedCertificate> findLogged(VotedRange range) {
        Input input = range.input();
        long spendHash = rowsById.computeKeyHash(range.spendId());
        List<ConflictScan.LoggedCertificate> locations = new ArrayList<>();
        loggedRanges.forEachOverlap(rowsById.computeKeyHash(input.lockId()), input.offset(), input.end(), node -> {
            if (loggedRanges.get(node, SPEND_HASH) != spendHash) {
                long positionAndIndex = loggedRanges.get(node, POSITION_AND_INDEX);
                locations.add(new ConflictScan.LoggedCertificate(
                        positionAndIndex >>> BUNDLE_INDEX_BITS,
                        (int) (positionAndIndex & ((1 << BUNDLE_INDEX_BITS) - 1)),
                        new MemberSet(loggedRanges.get(node, VOTERS))));
            }
        });
        return locations;
    }

    private List<SpendHistory.SpentRange> findInSnapshot(
            Input input, int maxCount, HistoryIndex closedLocks, SpendHistory spendHistory) {
        long idHash = rowsById.computeKeyHash(input.lockId());
        int row = rowsById.find(idHash, candidate -> locks.get(candidate, ID_HASH) == idHash);
        if (row == RowIndex.NO_ROW) {
            LockEntry closed = closedLocks.find(HistoryIndex.Kind.CLOSED_LOCK, input.lockId(), LockEntry::readFrom);
            return closed == null ? List.of() : spendHistory.findOverlaps(closed.historyCursor(), input, maxCount);
        }
        if (locks.get(row, CONSUMED_END) == LockTable.UNKNOWN_END) {
            // Otherwise each new spend of a lock with a gap would read the history.
            locks.set(row, CONSUMED_END, spendHistory.findHighestEnd(getCursor(row)));
        }
        return input.offset() < locks.get(row, CONSUMED_END)
                ? spendHistory.findOverlaps(getCursor(row), input, maxCount)
                : List.of();
    }

    private void setState(int row, long consumedEnd, SpendHistory.Cursor cursor) {
        liveRows.set(row);
        locks.set(row, CONSUMED_END, consumedEnd);
        locks.set(row, LEAF_START, cursor.lastLeaf().start());
        locks.set(row, LEAF_POINTER_AND_COUNT, cursor.lastLeaf().packPointerAndCount());
        locks.set(row, ROOT_POINTER, cursor.rootPointer());
    }

    private SpendHistory.Cursor getCursor(int row) {
        return new SpendHistory.Cursor(
                SpendHistory.Subtree.unpack(locks.get(row, LEAF_START), locks.get(row, LEAF_POINTER_AND_COUNT)),
                locks.get(row, ROOT_POINTER));
    }
}
