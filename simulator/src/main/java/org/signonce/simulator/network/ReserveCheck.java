package org.signonce.simulator.network;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SpendDetails;

/** Empties a merchant's account inside and after the reversal window, and checks what its shoppers then receive. */
record ReserveCheck(Testbed testbed, BlockingLedger ledger, Merchant merchant) {
    /** Refunds {@code sale}, which has just been accepted, after the merchant has withdrawn all that it can. */
    void refundInsideWindow(Sale sale) {
        ledger.awaitBatches(0);
        withdrawBalance();
        SettlementOutcome outcome = refundSale(sale);
        Decision certificate = ledger.getSpendStatus(sale.spend).certificate();
        testbed.require(
                outcome.refusal() != RefusalCode.INSUFFICIENT_FUNDS
                        || certificate == null
                        || ledger.getOpenHeight() >= certificate.height() + getWindowBatchCount(),
                () -> Rule.FUNDED_REFUND.describeViolation("the refund of %s inside its window is not funded", sale));
    }

    /** Waits until every payment so far has left its window, withdraws all of them, and then asks for a refund. */
    void refundAfterWindow() {
        ledger.awaitBatches(getWindowBatchCount() + 2);
        withdrawBalance();
        merchant.listAcceptedSales().stream()
                .filter(sale -> sale.requestedRefund == 0)
                .findFirst()
                .ifPresent(this::refundSale);
    }

    /**
     * Revokes the reversal key while {@code spend} is inside its window, and withdraws all that is available once the window
     * has passed.
     */
    void withdrawAfterRevocation(AcquirerAdmin acquirer, Spend spend) {
        testbed.simulation.awaitCompletion(acquirer::revokeKey);
        long revocationHeight = ledger.getOpenHeight() + 1;
        ledger.awaitBatches(getWindowBatchCount() + 2);
        withdrawBalance();
        SpendDetails details = ledger.getSpendDetails(List.of(spend)).getFirst();
        if (details.getPaidAmount() > 0 && !isAfterWindow(details, revocationHeight)) {
            testbed.counters.increment("extended_reserves");
            ledger.awaitBatches(1);
            testbed.require(
                    ledger.getAccountDetails(merchant.getAccount()).reservedAmount() >= details.getPaidAmount(),
                    () -> Rule.EXTENDED_RESERVE.describeViolation(
                            "spend %s left its reserve before the rotation", spend.id()));
        }
    }

    /** Checks the merchant's withdrawals and debts. Its last refund or reversal must be at least two batches old. */
    void checkAccount() {
        List<SpendDetails> allDetails = ledger.getSpendDetails(
                merchant.sales.stream().map(sale -> sale.spend).toList());
        checkWithdrawals(allDetails);
        for (int index = 0; index < allDetails.size(); index++) {
            Sale sale = merchant.sales.get(index);
            SpendDetails details = allDetails.get(index);
            testbed.require(
                    details.refunds().receivedAmount() >= sale.acknowledgedRefund
                            && (details.refunds().owedAmount() == 0 || isReversedLate(details)),
                    () -> Rule.FUNDED_REFUND.describeViolation(
                            "%s has an acknowledged refund of %d and %s", sale, sale.acknowledgedRefund, details));
            if (details.refunds().owedAmount() > 0) {
                testbed.counters.increment("reversal_debts");
            }
        }
    }

    /** Moves the withdrawn money back, which pays the debts of late reversals. */
    void returnWithdrawals() {
        long amount = ledger.getAccount(merchant.savingsKey.getPublicKey()).balance();
        if (amount > 0) {
            ledger.submitOperation(new Operation.Transfer(merchant.getAccount(), amount), merchant.savingsKey);
        }
    }

    private void checkWithdrawals(List<SpendDetails> allDetails) {
        List<Merchant.Withdrawal> withdrawals = new ArrayList<>(merchant.withdrawals);
        withdrawals.sort(Comparator.comparingLong(Merchant.Withdrawal::height));
        long withdrawnAmount = 0;
        for (Merchant.Withdrawal withdrawal : withdrawals) {
            withdrawnAmount += withdrawal.amount();
            long excessAmount = withdrawnAmount
                    - allDetails.stream()
                            .filter(details -> isAfterWindow(details, withdrawal.height()))
                            .mapToLong(SpendDetails::getPaidAmount)
                            .sum();
            testbed.require(
                    excessAmount <= 0,
                    () -> Rule.RESERVE.describeViolation(
                            "%s moved %d that was inside its window", withdrawal, excessAmount));
        }
    }

    private boolean isReversedLate(SpendDetails details) {
        Decision reversal = details.status().reversal();
        return reversal != null && isAfterWindow(details, reversal.height());
    }

    private boolean isAfterWindow(SpendDetails details, long height) {
        Decision certificate = details.status().certificate();
        return certificate != null && height >= certificate.height() + getWindowBatchCount();
    }

    private long getWindowBatchCount() {
        return testbed.scenario.settings().reversalWindowMillis() / NetworkScenario.BATCH_INTERVAL_MILLIS;
    }

    private void withdrawBalance() {
        merchant.withdrawBalance();
        testbed.simulation.runUntil(merchant::isIdle, FaultHistory.RECOVERY_TIME.multipliedBy(4));
    }

    private SettlementOutcome refundSale(Sale sale) {
        return testbed.simulation.await(callback -> merchant.refundSale(sale, callback));
    }
}
