package org.signonce.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.signonce.checker.wire.Bytes32;

/** The account movements, operation IDs and refund debts of one bucket. */
final class AccountChecker {
    private record Movement(long height, long order, long amount) {}

    private static final class RefundDebt {
        long requestedAmount;
        long paidAmount;
        long lastRequestHeight;
        long lastPaymentHeight;
    }

    private final CheckContext context;
    private final Map<Bytes32, List<Movement>> movementsByAccount = new HashMap<>();
    private final Set<Bytes32> operationIds = new HashSet<>();
    private final Map<Bytes32, RefundDebt> refundsBySpend = new HashMap<>();

    AccountChecker(CheckContext context) {
        this.context = context;
    }

    void addMovement(Bytes32 account, long height, long order, long amount) {
        movementsByAccount.computeIfAbsent(account, _ -> new ArrayList<>(2)).add(new Movement(height, order, amount));
    }

    void addOperation(Bytes32 operationId) {
        if (!operationIds.add(operationId)) {
            context.findings().addViolation(Check.OPERATION_REPEATED, "operation %s ran twice", operationId);
        }
    }

    void addRefundRequest(Bytes32 spendId, long height, long amount) {
        RefundDebt debt = refundsBySpend.computeIfAbsent(spendId, _ -> new RefundDebt());
        debt.requestedAmount += amount;
        debt.lastRequestHeight = Math.max(debt.lastRequestHeight, height);
    }

    void addRefundPayment(Bytes32 spendId, long height, long amount) {
        RefundDebt debt = refundsBySpend.computeIfAbsent(spendId, _ -> new RefundDebt());
        debt.paidAmount += amount;
        debt.lastPaymentHeight = Math.max(debt.lastPaymentHeight, height);
    }

    /** Returns the batch that completed the refunds of a spend. An unpaid one counts as paid when it is due. */
    long getRefundHeight(Bytes32 spendId) {
        RefundDebt debt = refundsBySpend.getOrDefault(spendId, new RefundDebt());
        return Math.max(debt.lastRequestHeight + 1, debt.lastPaymentHeight);
    }

    void checkAccounts() {
        movementsByAccount.forEach(this::checkBalance);
        refundsBySpend.forEach((spendId, debt) -> {
            // Merchants of a load test never withdraw, so their balance covers a refund in the next batch.
            boolean isDue = debt.lastRequestHeight < context.ledger().getLastHeight();
            if (debt.paidAmount > debt.requestedAmount || (isDue && debt.paidAmount < debt.requestedAmount)) {
                context.findings()
                        .addViolation(
                                Check.REFUND_MISMATCH,
                                "spend %s: refunds of %d were requested and %d paid",
                                spendId,
                                debt.requestedAmount,
                                debt.paidAmount);
            }
        });
    }

    private void checkBalance(Bytes32 account, List<Movement> movements) {
        movements.sort(Comparator.comparingLong(Movement::height).thenComparingLong(Movement::order));
        long balance = 0;
        for (Movement movement : movements) {
            balance += movement.amount();
            if (balance < 0) {
                context.findings()
                        .addViolation(
                                Check.NEGATIVE_BALANCE,
                                "account %s has balance %d in batch %d",
                                account,
                                balance,
                                movement.height());
                return;
            }
        }
    }
}
