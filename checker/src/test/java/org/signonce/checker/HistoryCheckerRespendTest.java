package org.signonce.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.checker.TestEncoder.encodeFields;
import static org.signonce.checker.TestHistory.FIRST_QUORUM;
import static org.signonce.checker.TestHistory.RETURNED;
import static org.signonce.checker.TestHistory.SETTLED;
import static org.signonce.checker.TestHistory.WINDOW_BATCHES;
import static org.signonce.checker.TestHistory.encodeTerms;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.checker.TestEncoder.TestKey;
import org.signonce.checker.TestHistory.TestLock;
import org.signonce.checker.TestHistory.TestSpend;
import org.signonce.checker.history.TapOutcome;
import org.signonce.checker.wire.Bytes32;

/** Certified locks, return balances and advanced refunds. */
class HistoryCheckerRespendTest extends HistoryMutation {
    @Test
    void countsAPaymentFromATransferOfTheSameBatch() throws Exception {
        TestKey recipient = history.createKey();
        TestSpend transfer = history.createSpendToPayee(lock, 100, 50, encodeFields(2, encodeTerms(recipient)));
        history.ledger.addEntry(1, SETTLED, FIRST_QUORUM, transfer.bytes());
        payFrom(history.certifyLock(recipient, 50, transfer.id()));

        assertThat(expectViolations().counts()).containsEntry("respends", 1L);
    }

    @Test
    void reportsAPaymentFromAnUnconfirmedTopUp() throws Exception {
        payFrom(history.fundLock());

        expectViolations(Check.UNCONFIRMED_LOCK_SPENT);
    }

    @Test
    void reportsATopUpThatIsBookedAsCertified() throws Exception {
        history.fundingCreditTag = 50;
        payFrom(history.fundLock());

        expectViolations(Check.LOCK_NOT_CERTIFIED);
    }

    @ParameterizedTest
    @CsvSource({"true, 50, false", "true, 51, true", "false, 50, true"})
    void reportsALockOfMoreThanHasReturned(boolean collectsFirst, long amount, boolean isViolation) throws Exception {
        if (collectsFirst) {
            history.ledger.collectReturns(lock.owner());
        }
        history.sealUntilOpen(3);
        history.voidSpend(next);
        if (collectsFirst) {
            history.ledger.addEntry(1, RETURNED, FIRST_QUORUM, next.bytes());
        } else {
            history.settleSpend(next, RETURNED, FIRST_QUORUM);
            history.ledger.collectReturns(lock.owner());
        }
        Bytes32 operationId = history.createHash();
        history.ledger.addEntry(17, operationId, 0, 2, encodeTerms(lock.owner()), amount);
        payFrom(history.certifyLock(lock.owner(), amount, operationId));

        expectViolationIf(isViolation, Check.RETURNS_OVERDRAWN);
    }

    @ParameterizedTest
    @CsvSource({"3, false", "6, false", "7, true"})
    void reportsAnAdvancedRefundAfterTheWindow(long height, boolean isViolation) throws Exception {
        refundReservedPayment(height, 20);
        history.ledger.addEntry(17, history.createHash(), 0, 1, lock.owner(), 20);
        history.ledger.addEntry(32, lock.owner(), 20);

        expectViolationIf(isViolation, Check.REFUND_UNFUNDED);
    }

    @Test
    void reportsAnAdvanceThatExceedsItsDebit() throws Exception {
        refundReservedPayment(3, 21);

        expectViolations(Check.CREDIT_MISMATCH, Check.VALUE_NOT_CONSERVED, Check.REFUND_MISMATCH);
    }

    /** Settles {@code next} in batch 3, and refunds 20 of it in batch {@code height}. */
    private void refundReservedPayment(long height, long advancedAmount) throws Exception {
        history.startRulesVersion2();
        history.ledger.collectReturns(lock.owner());
        history.ledger.addEntry(1, SETTLED, FIRST_QUORUM, next.bytes());
        history.ledger.addEntry(40, history.merchant, next.amount(), 3 + WINDOW_BATCHES);
        history.sealUntilOpen(height);
        history.ledger.addEntry(7, history.createHash(), 20, next.bytes());
        history.ledger.addEntry(18, next.id(), history.merchant, lock.owner(), advancedAmount, 0);
        history.ledger.addEntry(51, next.id(), history.merchant, lock.owner(), 20, 3 + WINDOW_BATCHES);
    }

    private void payFrom(TestLock source) {
        TestSpend spend = history.createSpend(source, 0, 10);
        history.recordTap(spend, TapOutcome.ACCEPTED);
        history.settleSpend(spend, SETTLED, FIRST_QUORUM);
    }
}
