package org.signonce.ledger.state.account;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.command.Rules;
import org.signonce.ledger.store.LongTable;
import org.signonce.ledger.store.RowIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** The balances of one partition's accounts, and the refunds that they owe. An account in debt has no available balance, unless it is frozen. */
public final class Accounts {
    private static final int KEY = 0;
    private static final int BALANCE = 4;

    /** Another partition may be one batch ahead, and needs time to use the hold. */
    private static final int HOLD_BATCHES = 2;

    private final LongTable table = new LongTable(BALANCE + 1);
    private final RowIndex rowsByKey;
    private final OpenBatch batch;
    private final Rules rules;
    private final Reserves reserves;
    private final Restrictions restrictions;
    private final Map<PublicKey, ArrayDeque<Credit.RefundRequest>> debtsByPayer = new LinkedHashMap<>();
    private final Map<PublicKey, BigInteger> owedAmountsByOwner = new TreeMap<>();
    private int rowCount;
    private long balanceTotal;

    public Accounts(OpenBatch batch, Rules rules, Reserves reserves, Restrictions restrictions, long hashSeed) {
        this.restrictions = restrictions;
        this.batch = batch;
        this.rules = rules;
        this.reserves = reserves;
        rowsByKey = new RowIndex(hashSeed);
    }

    public long getBalanceTotal() {
        return balanceTotal;
    }

    public boolean hasHeldMoney(PublicKey account) {
        return findRow(account) != RowIndex.NO_ROW;
    }

    public long getBalance(PublicKey account) {
        int row = findRow(account);
        return row == RowIndex.NO_ROW ? 0 : table.get(row, BALANCE);
    }

    public long getDebt(PublicKey account) {
        return debtsByPayer.getOrDefault(account, new ArrayDeque<>()).stream()
                .mapToLong(Credit.RefundRequest::amount)
                .reduce(0, Accounts::addSaturated);
    }

    public long getOwedAmount(PublicKey owner) {
        return owedAmountsByOwner
                .getOrDefault(owner, BigInteger.ZERO)
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .longValueExact();
    }

    public long getDebtTotal() {
        return debtsByPayer.keySet().stream().mapToLong(this::getDebt).reduce(0, Accounts::addSaturated);
    }

    /** Adds two non-negative amounts. Debts and claims, unlike balances, are not bounded by the money supply. */
    public static long addSaturated(long first, long second) {
        return first + Math.min(second, Long.MAX_VALUE - first);
    }

    public long getReservedAmount(PublicKey account) {
        return reserves.getTotal(findRow(account));
    }

    public long getNextReleaseHeight(PublicKey account) {
        return reserves.getNextReleaseHeight(findRow(account));
    }

    public void credit(PublicKey account, long amount) {
        addToBalance(getOrCreateRow(account), amount);
        payDebts(account);
    }

    public void creditReserve(Credit.ToReserve credit) {
        int row = getOrCreateRow(credit.account());
        addToBalance(row, credit.amount());
        reserves.add(row, credit.amount(), credit.releaseHeight());
    }

    /** Debits a positive {@code amount} on the owner's order, or returns false if the owner may move less. */
    public boolean tryDebit(PublicKey account, long amount) {
        if (getMovableAmount(account) < amount) {
            return false;
        }
        addToBalance(findRow(account), -amount);
        return true;
    }

    /** Debits the whole available balance of a recovered owner, and returns it. */
    public long debitAvailableAmount(PublicKey account) {
        long amount = getAvailableAmount(account);
        if (amount > 0) {
            addToBalance(findRow(account), -amount);
        }
        return amount;
    }

    public Decision holdFunds(Command.HoldFunds hold) {
        Long releaseHeight = reserves.findHoldReleaseHeight(hold.holdId());
        if (releaseHeight == null) {
            if (getMovableAmount(hold.account()) < hold.amount()) {
                return batch.decide(Outcome.INSUFFICIENT_FUNDS);
            }
            releaseHeight = batch.getHeight() + HOLD_BATCHES;
            reserves.addHold(hold.holdId(), findRow(hold.account()), hold.amount(), releaseHeight);
        }
        return new Decision(Outcome.APPLIED, releaseHeight);
    }

    public void debitReserve(Credit.RefundDebit debit) {
        int row = findRow(debit.request().payer());
        reserves.add(row, debit.getValue(), debit.releaseHeight());
        addToBalance(row, debit.getValue());
    }

    public void payFundedRefund(Credit.FundedRefund refund) {
        Credit.RefundRequest request = refund.request();
        reserves.add(findRow(request.payer()), -request.amount(), refund.releaseHeight());
        payRefund(request, request.amount());
    }

    /** Requires that all credits of batch {@code height} have arrived. */
    public void freeReserves(long height) {
        reserves.freeAmounts(
                height, row -> batch.getReleaseHeight(getKey(row), height) > height, row -> payDebts(getKey(row)));
    }

    /** Reports all debts to the partitions of their spends. It runs once, as the first batch of rules version 2 closes. */
    public void announceDebts() {
        debtsByPayer.values().stream()
                .flatMap(ArrayDeque::stream)
                .forEach(debt -> batch.broadcast(new Credit.DebtNotice(debt.spendId(), debt.amount())));
    }

    public void addDebt(Credit.RefundRequest request) {
        recordDebt(request);
        payDebts(request.payer());
    }

    private void recordDebt(Credit.RefundRequest request) {
        debtsByPayer.computeIfAbsent(request.payer(), _ -> new ArrayDeque<>()).add(request);
        addToOwedAmount(request.owner(), request.amount());
    }

    public LongTable getTable() {
        return table;
    }

    public void save(ByteWriter writer) {
        writer.writeVarint(rowCount)
                .writeList(debtsByPayer.values().stream()
                        .flatMap(ArrayDeque::stream)
                        .toList());
    }

    /** Requires that the table and the reserves are restored, and rebuilds the index from it. */
    public void restore(ByteReader reader) {
        rowCount = SnapshotParts.readInt(reader);
        for (int row = 0; row < rowCount; row++) {
            balanceTotal += table.get(row, BALANCE);
        }
        rowsByKey.addAll(rowCount, _ -> true, row -> rowsByKey.computeKeyHash(table.getHash(row, KEY)));
        SnapshotParts.readEach(reader, () -> recordDebt((Credit.RefundRequest) Credit.readFrom(reader)));
    }

    /** Runs whenever the available balance may have grown, and at an unfreeze. A frozen balance pays no debt. */
    public void payDebts(PublicKey payer) {
        restrictions.markFunded(payer);
        ArrayDeque<Credit.RefundRequest> debts = debtsByPayer.get(payer);
        if (debts == null || (batch.isVersion6() && restrictions.isFrozen(payer))) {
            return;
        }
        while (!debts.isEmpty() && getAvailableAmount(payer) > 0) {
            Credit.RefundRequest debt = debts.removeFirst();
            long amount = Math.min(debt.amount(), getAvailableAmount(payer));
            payRefund(debt, amount);
            addToOwedAmount(debt.owner(), -amount);
            // Only a debt that has been announced, or that version 2 created, is known as one to its spend's partition.
            if (rules.isVersion2(batch.getHeight() - 1)) {
                batch.broadcast(new Credit.DebtNotice(debt.spendId(), -amount));
            }
            if (amount < debt.amount()) {
                debts.addFirst(new Credit.RefundRequest(debt.spendId(), payer, debt.owner(), debt.amount() - amount));
            }
        }
        if (debts.isEmpty()) {
            debtsByPayer.remove(payer);
        }
    }

    private void addToOwedAmount(PublicKey owner, long delta) {
        owedAmountsByOwner.merge(owner, BigInteger.valueOf(delta), BigInteger::add);
        owedAmountsByOwner.remove(owner, BigInteger.ZERO);
    }

    private void payRefund(Credit.RefundRequest request, long amount) {
        Hash spendId = request.spendId();
        addToBalance(findRow(request.payer()), -amount);
        batch.addEntry(Entries.encodeRefundPayment(spendId, request.payer(), request.owner(), amount));
        batch.recordMovement(request.payer(), AccountMovement.of(AccountMovement.Kind.REFUND_PAID, amount, spendId));
        batch.creditAccount(request.owner(), AccountMovement.of(AccountMovement.Kind.REFUND_RECEIVED, amount, spendId));
    }

    private long getMovableAmount(PublicKey account) {
        return restrictions.isRestricted(account) ? 0 : getAvailableAmount(account);
    }

    private long getAvailableAmount(PublicKey account) {
        int row = findRow(account);
        return row == RowIndex.NO_ROW ? 0 : table.get(row, BALANCE) - reserves.getTotal(row);
    }

    private int getOrCreateRow(PublicKey account) {
        int row = findRow(account);
        if (row == RowIndex.NO_ROW) {
            row = rowCount++;
            table.setHash(row, KEY, account.point());
            rowsByKey.add(rowsByKey.computeKeyHash(account.point()), row);
        }
        return row;
    }

    private void addToBalance(int row, long delta) {
        table.set(row, BALANCE, Math.addExact(table.get(row, BALANCE), delta));
        balanceTotal += delta;
    }

    private PublicKey getKey(int row) {
        return new PublicKey(table.getHash(row, KEY));
    }

    private int findRow(PublicKey account) {
        return rowsByKey.find(
                rowsByKey.computeKeyHash(account.point()),
                row -> table.getHash(row, KEY).equals(account.point()));
    }
}
