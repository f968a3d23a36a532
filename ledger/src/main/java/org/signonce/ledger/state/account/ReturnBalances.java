package org.signonce.ledger.state.account;

import java.util.List;
import java.util.function.Consumer;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.store.LongTable;
import org.signonce.ledger.store.RowIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;

/** The coins that have come back to owners who collect them, by owner and committee. They can fund a certified lock. */
public final class ReturnBalances {
    private static final int OWNER = 0;
    private static final int COMMITTEE = 4;
    private static final int BALANCE = 5;
    private static final int RETURNED_TOTAL = 6;

    private final LongTable table = new LongTable(RETURNED_TOTAL + 1);
    private final RowIndex rowsByOwner;
    private final OpenBatch batch;
    private final Consumer<PublicKey> onFunded;
    private int rowCount;
    private long balanceTotal;

    public ReturnBalances(OpenBatch batch, long hashSeed, Consumer<PublicKey> onFunded) {
        this.batch = batch;
        this.onFunded = onFunded;
        rowsByOwner = new RowIndex(hashSeed);
    }

    public long getBalanceTotal() {
        return balanceTotal;
    }

    public boolean isCollecting(PublicKey owner, int committeeId) {
        return findRow(owner, committeeId) != RowIndex.NO_ROW;
    }

    public Funds describeFunds(PublicKey owner, int committeeId, List<LockStatus> newLocks) {
        int row = findRow(owner, committeeId);
        return row == RowIndex.NO_ROW
                ? new Funds(/* isCollecting= */ false, 0, 0, newLocks)
                : new Funds(
                        /* isCollecting= */ true, table.get(row, BALANCE), table.get(row, RETURNED_TOTAL), newLocks);
    }

    public void openBalance(PublicKey owner, int committeeId) {
        if (!isCollecting(owner, committeeId)) {
            int row = rowCount++;
            table.setHash(row, OWNER, owner.point());
            table.set(row, COMMITTEE, committeeId);
            rowsByOwner.add(rowsByOwner.computeKeyHash(owner.point()), row);
            batch.addEntry(Entries.encodeReturnCollection(owner, committeeId));
        }
    }

    /** Returns coins of a lock in {@code committeeId}: to the return balance if {@code owner} has one, otherwise to its account. */
    public void returnCoins(PublicKey owner, int committeeId, AccountMovement movement) {
        if (isCollecting(owner, committeeId)) {
            addToBalance(owner, committeeId, movement.amount());
        } else {
            batch.creditAccount(owner, movement);
        }
    }

    /** Requires that the balance is open. */
    public void addToBalance(PublicKey owner, int committeeId, long amount) {
        int row = findRow(owner, committeeId);
        table.set(row, BALANCE, Math.addExact(table.get(row, BALANCE), amount));
        table.set(row, RETURNED_TOTAL, (table.get(row, RETURNED_TOTAL) + amount) & Long.MAX_VALUE);
        balanceTotal += amount;
        onFunded.accept(owner);
    }

    public long getBalance(PublicKey owner, int committeeId) {
        int row = findRow(owner, committeeId);
        return row == RowIndex.NO_ROW ? 0 : table.get(row, BALANCE);
    }

    public boolean tryDebit(PublicKey owner, int committeeId, long amount) {
        int row = findRow(owner, committeeId);
        if (row == RowIndex.NO_ROW || table.get(row, BALANCE) < amount) {
            return false;
        }
        table.set(row, BALANCE, table.get(row, BALANCE) - amount);
        balanceTotal -= amount;
        return true;
    }

    public LongTable getTable() {
        return table;
    }

    public void save(ByteWriter writer) {
        writer.writeVarint(rowCount).writeVarint(balanceTotal);
    }

    /** Requires that the table is restored, and rebuilds the index from it. */
    public void restore(ByteReader reader) {
        rowCount = SnapshotParts.readInt(reader);
        balanceTotal = reader.readVarint();
        rowsByOwner.addAll(rowCount, _ -> true, row -> rowsByOwner.computeKeyHash(table.getHash(row, OWNER)));
    }

    private int findRow(PublicKey owner, int committeeId) {
        return rowsByOwner.find(
                rowsByOwner.computeKeyHash(owner.point()),
                row -> table.get(row, COMMITTEE) == committeeId
                        && table.getHash(row, OWNER).equals(owner.point()));
    }
}
