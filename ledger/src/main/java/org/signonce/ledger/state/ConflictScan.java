package org.signonce.ledger.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.ledger.store.LongTable;
import org.signonce.protocol.Input;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** Locates the certificates that conflict with some spends without loading the state: from a snapshot's chunks, its history and the later commands. */
public final class ConflictScan {
    /** Beyond this many for one spend, a certificate is selected only for a new voter. */
    private static final int MAX_CONFLICTS = 4;

    private static final int MAX_RANGES_PER_INPUT = 65_536;

    private final List<Spend> spends;
    private final Set<Hash> lockIds;
    private final TreeMap<Integer, Hash> lockIdsByRow = new TreeMap<>();
    private final Map<Hash, SpendHistory.Cursor> cursorsByLockId = new HashMap<>();
    private final Map<Hash, List<MemberSet>> selectedVotersBySpendId = new HashMap<>();
    private final Map<Long, Set<Integer>> indexesByPosition = new TreeMap<>();

    public ConflictScan(List<Spend> spends) {
        this.spends = spends;
        lockIds = spends.stream()
                .flatMap(spend -> spend.inputs().stream())
                .map(Input::lockId)
                .collect(Collectors.toSet());
    }

    /** Returns the certificates' indexes in their bundles, by log position. */
    public Map<Long, Set<Integer>> getIndexesByPosition() {
        return indexesByPosition;
    }

    public void scanChunk(int tableIndex, int chunkIndex, long[] chunk) {
        int firstRow = chunkIndex * LongTable.CHUNK_ROWS;
        LongTable rows = new LongTable(chunk.length / LongTable.CHUNK_ROWS);
        rows.restoreChunk(chunk);
        if (tableIndex == PartitionData.LOCK_DEFINITIONS_TABLE) {
            for (int row = 0; row < LongTable.CHUNK_ROWS; row++) {
                Hash lockId = LockTable.readId(rows, row);
                if (lockIds.contains(lockId)) {
                    lockIdsByRow.put(firstRow + row, lockId);
                }
            }
        } else if (tableIndex == PartitionData.LOCK_STATES_TABLE) {
            lockIdsByRow
                    .subMap(firstRow, firstRow + LongTable.CHUNK_ROWS)
                    .forEach((row, lockId) -> cursorsByLockId.put(lockId, LockTable.readCursor(rows, row - firstRow)));
        }
    }

    /** Requires that all chunks are scanned. */
    public void scanHistory(NetworkId networkId, HistoryFile history) {
        var index = new HistoryIndex(networkId, history, 0);
        var spendHistory = new SpendHistory(networkId, history);
        for (Spend spend : spends) {
            for (Input input : spend.inputs()) {
                LockEntry closed = index.find(HistoryIndex.Kind.CLOSED_LOCK, input.lockId(), LockEntry::readFrom);
                SpendHistory.Cursor cursor =
                        closed != null ? closed.historyCursor() : cursorsByLockId.get(input.lockId());
                if (cursor != null) {
                    spendHistory.findOverlaps(cursor, input, MAX_RANGES_PER_INPUT).stream()
                            .filter(range ->
                                    !range.isReleased() && !range.spendId().equals(spend.id()))
                            .forEach(range ->
                                    maybeSelect(spend, range.voters(), range.logPosition(), range.bundleIndex()));
                }
            }
        }
    }

    /** A certificate's decision is unknown here, but its votes are evidence in any case. */
    public void scanCommand(Command.SettleCertificates command, long logPosition) {
        for (int index = 0; index < command.spends().size(); index++) {
            Spend logged = command.spends().get(index).spend();
            if (command.voters()[index].isEmpty()
                    || logged.inputs().stream().noneMatch(input -> lockIds.contains(input.lockId()))) {
                continue;
            }
            for (Spend spend : spends) {
                if (logged.conflictsWith(spend)) {
                    maybeSelect(spend, command.voters()[index], logPosition, index);
                }
            }
        }
    }

    private void maybeSelect(Spend spend, MemberSet voters, long logPosition, int bundleIndex) {
        List<MemberSet> selected = selectedVotersBySpendId.computeIfAbsent(spend.id(), _ -> new ArrayList<>());
        if (selected.size() < MAX_CONFLICTS
                || !voters.subtract(selected.stream().reduce(MemberSet.EMPTY, MemberSet::union))
                        .isEmpty()) {
            selected.add(voters);
            indexesByPosition.computeIfAbsent(logPosition, _ -> new TreeSet<>()).add(bundleIndex);
        }
    }
}
