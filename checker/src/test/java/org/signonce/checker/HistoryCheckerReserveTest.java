package org.signonce.checker;

import static org.signonce.checker.TestHistory.FIRST_QUORUM;
import static org.signonce.checker.TestHistory.SETTLED;
import static org.signonce.checker.TestHistory.WINDOW_BATCHES;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.checker.TestEncoder.TestKey;
import org.signonce.checker.TestHistory.TestSpend;

/** Reserves and refunds. The merchant has 100 from rules version 1, and 50 that batch 3 reserves until batch 6. */
class HistoryCheckerReserveTest extends HistoryMutation {
    private static final long RELEASE_HEIGHT = 3 + WINDOW_BATCHES;

    @BeforeEach
    void settleReservedPayment() throws Exception {
        history.startRulesVersion2();
        history.ledger.addEntry(1, SETTLED, FIRST_QUORUM, next.bytes());
        history.ledger.addEntry(40, history.merchant, next.amount(), RELEASE_HEIGHT);
        history.sealUntilOpen(4);
    }

    private void withdraw(long amount) {
        TestKey payee = history.createKey();
        history.ledger.addEntry(3, history.createHash(), history.merchant, payee, amount);
        history.ledger.addEntry(32, payee, amount);
    }

    private void addRefund(TestSpend spend) {
        history.ledger.addEntry(7, history.createHash(), spend.amount(), spend.bytes());
    }

    private void fundRefund(TestSpend spend, long releaseHeight) {
        history.ledger.addEntry(42, spend.id(), history.merchant, spend.owner(), spend.amount(), releaseHeight);
    }

    private void payRefundInNextBatch(TestSpend spend) throws Exception {
        history.ledger.sealBatch();
        history.payRefund(spend);
    }

    @ParameterizedTest
    @CsvSource({"6, 100, false", "6, 101, true", "7, 150, false"})
    void reportsATransferOfReservedMoney(long height, long amount, boolean isViolation) throws Exception {
        history.sealUntilOpen(height);
        withdraw(amount);
        expectViolationIf(isViolation, Check.RESERVE_MOVED);
    }

    @Test
    void reportsAPaymentThatArrivesUnreserved() throws Exception {
        history.settleSpend(history.createSpend(lock, 200, 10), SETTLED, FIRST_QUORUM);
        expectViolations(Check.PAYMENT_NOT_RESERVED);
    }

    @Test
    void reportsAReserveThatEndsBeforeTheWindow() throws Exception {
        history.ledger.addEntry(
                1, SETTLED, FIRST_QUORUM, history.createSpend(lock, 200, 10).bytes());
        history.ledger.addEntry(40, history.merchant, 10, 4 + WINDOW_BATCHES - 1);
        expectViolations(Check.PAYMENT_NOT_RESERVED);
    }

    @Test
    void allowsAReversalInTheLastBatchOfTheWindowAfterAWithdrawal() throws Exception {
        withdraw(100);
        history.sealUntilOpen(RELEASE_HEIGHT);
        history.ledger.addEntry(6, 8, next.amount(), next.bytes());
        fundRefund(next, RELEASE_HEIGHT);
        payRefundInNextBatch(next);
        expectViolations();
    }

    @Test
    void reportsAFundedRefundThatIsNotPaidInTheNextBatch() throws Exception {
        addRefund(next);
        fundRefund(next, RELEASE_HEIGHT);
        history.ledger.sealBatch();
        payRefundInNextBatch(next);
        expectViolations(Check.REFUND_UNFUNDED);
    }

    @ParameterizedTest
    @CsvSource({"6, true", "7, false"})
    void reportsAReversalInsideTheWindowThatBecomesADebt(long height, boolean isViolation) throws Exception {
        history.sealUntilOpen(height);
        history.reverseSettledSpend(next);
        payRefundInNextBatch(next);
        expectViolationIf(isViolation, Check.REFUND_UNFUNDED);
    }

    @ParameterizedTest
    @CsvSource({"149, true", "150, false"})
    void allowsADebtOnlyWhileNoMoneyIsAvailable(long withdrawnAmount, boolean isViolation) throws Exception {
        history.sealUntilOpen(RELEASE_HEIGHT + 1);
        withdraw(withdrawnAmount);
        history.reverseSettledSpend(next);
        history.ledger.sealBatch();
        expectViolationIf(isViolation, Check.REFUND_MISMATCH);
    }

    @Test
    void reportsADebtThatIsPaidFromAnotherPaymentsReserve() throws Exception {
        history.writer.recordRefund(paid.bytes(), true);
        withdraw(1);
        history.reverseSettledSpend(paid);
        payRefundInNextBatch(paid);
        expectViolations(Check.RESERVE_MOVED);
    }

    @Test
    void reportsALateRefundThatBecomesADebt() throws Exception {
        history.sealUntilOpen(RELEASE_HEIGHT + 1);
        addRefund(next);
        history.ledger.addEntry(35, next.id(), history.merchant, next.owner(), next.amount());
        expectViolations(Check.REFUND_UNFUNDED);
    }

    @ParameterizedTest
    @CsvSource({"100, false", "101, true"})
    void reportsALateRefundThatTheAvailableBalanceDoesNotCover(long withdrawnAmount, boolean isViolation)
            throws Exception {
        history.sealUntilOpen(RELEASE_HEIGHT + 1);
        withdraw(withdrawnAmount);
        addRefund(next);
        fundRefund(next, RELEASE_HEIGHT + 3);
        expectViolationIf(isViolation, Check.REFUND_UNFUNDED);
    }
}
