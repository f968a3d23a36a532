package org.signonce.ledger.state;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.signonce.ledger.store.LongTable;
import org.signonce.ledger.store.RowIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;

/** The balances of one partition's accounts, and the refunds that they owe. An account in debt has no balance. */
final class Accounts {
    private static final int KEY = 0;
    private static final int BALANCE = 4;

    private final LongTable table = new LongTable(BALANCE + 1);
    private final RowIndex rowsByKey;
    private final OpenBatch batch;
    private final Map<PublicKey, ArrayDeque<Credit.RefundRequest>> debtsByPayer = new LinkedHashMap<>();
    private int rowCount;
    private long balanceTotal;

    Accounts(OpenBatch batch, long hashSeed) {
        this.batch = batch;
        rowsByKey = new RowIndex(hashSeed);
    }

    long getBalanceTotal() {
        return balanceTotal;
    }

    long getBalance(PublicKey account) {
        int row = findRow(account);
        return row == RowIndex.NO_ROW ? 0 : table.get(row, BALANCE);
    }

    long getDebt(PublicKey account) {
        return debtsByPayer.getOrDefault(account, new ArrayDeque<>()).stream()
                .mapToLong(Credit.RefundRequest::amount)
                .reduce(0, Accounts::addSaturated);
    }

    /** Adds two non-negative amounts. Debts and claims, unlike balances, are not bounded by the money supply. */
    static long addSaturated(long first, long second) {
        return first + Math.min(second, Long.MAX_VALUE - first);
    }

    void credit(PublicKey account, long amount) {
        int row = findRow(account);
        if (row == RowIndex.NO_ROW) {
            row = rowCount++;
            table.setHash(row, KEY, account.point());
            rowsByKey.add(account.point().word0(), row);
        }
        addToBalance(row, amount);
        payDebts(account);
    }

    /** Debits a positive {@code amount}, or returns false if the balance is lower. */
    boolean tryDebit(PublicKey account, long amount) {
        if (getBalance(account) < amount) {
            return false;
        }
        addToBalance(findRow(account), -amount);
        return true;
    }

    void addDebt(Credit.RefundRequest request) {
        debtsByPayer.computeIfAbsent(request.payer(), _ -> new ArrayDeque<>()).add(request);
        payDebts(request.payer());
    }

    LongTable getTable() {
        return table;
    }

    void save(ByteWriter writer) {
        writer.writeVarint(rowCount)
                .writeList(debtsByPayer.values().stream()
                        .flatMap(ArrayDeque::stream)
                        .toList());
    }

    /** Requires that the table is restored, and rebuilds the index from it. */
    void restore(ByteReader reader) {
        rowCount = SnapshotParts.readInt(reader);
        for (int row = 0; row < rowCount; row++) {
            balanceTotal += table.get(row, BALANCE);
        }
        rowsByKey.addAll(rowCount, _ -> true, row -> table.get(row, KEY));
        SnapshotParts.readEach(reader, () -> addDebt((Credit.RefundRequest) Credit.readFrom(reader)));
    }

    private void payDebts(PublicKey payer) {
        ArrayDeque<Credit.RefundRequest> debts = debtsByPayer.get(payer);
        if (debts == null) {
            return;
        }
        while (!debts.isEmpty() && getBalance(payer) > 0) {
            Credit.RefundRequest debt = debts.removeFirst();
            long amount = Math.min(debt.amount(), getBalance(payer));
            addToBalance(findRow(payer), -amount);
            batch.addEntry(Entries.encodeRefundPayment(debt.spendId(), payer, debt.owner(), amount));
            batch.recordMovement(payer, AccountMovement.of(AccountMovement.Kind.REFUND_PAID, amount, debt.spendId()));
            batch.creditAccount(
                    debt.owner(), AccountMovement.of(AccountMovement.Kind.REFUND_RECEIVED, amount, debt.spendId()));
            if (amount < debt.amount()) {
                debts.addFirst(new Credit.RefundRequest(debt.spendId(), payer, debt.owner(), debt.amount() - amount));
            }
        }
        if (debts.isEmpty()) {
            debtsByPayer.remove(payer);
        }
    }

    private void addToBalance(int row, long delta) {
        table.set(row, BALANCE, Math.addExact(table.get(row, BALANCE), delta));
        balanceTotal += delta;
    }

    private int findRow(PublicKey account) {
        return rowsByKey.find(
                account.point().word0(), row -> table.getHash(row, KEY).equals(account.point()));
    }
}
