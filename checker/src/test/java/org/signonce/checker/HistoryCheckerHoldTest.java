package org.signonce.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.checker.TestHistory.FIRST_QUORUM;
import static org.signonce.checker.TestHistory.SETTLED;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.checker.TestHistory.TestSpend;
import org.signonce.checker.history.TapOutcome;

/** A hold of 50 that opens in batch 3 and expires in batch 5. */
class HistoryCheckerHoldTest extends HistoryMutation {
    private static final int CAPTURED = 1;
    private static final int CANCELED = 2;
    private static final int EXPIRED = 3;

    private TestSpend hold;

    @BeforeEach
    void openHold() throws Exception {
        history.startRulesVersion2();
        hold = history.createHold(lock, 100, 50, 2 * TestLedger.INTERVAL_MILLIS / 1000);
        history.ledger.addEntry(1, SETTLED, FIRST_QUORUM, hold.bytes());
    }

    @ParameterizedTest
    @CsvSource({"20, true, false", "20, false, false", "21, true, true", "21, false, true"})
    void reportsACaptureOfAnotherAmountThanWasRequested(
            long requestedAmount, boolean isAcknowledged, boolean isViolation) throws Exception {
        history.recordTap(hold, TapOutcome.ACCEPTED);
        history.writer.recordCapture(hold.bytes(), requestedAmount, isAcknowledged);
        closeHold(CAPTURED, 20);

        assertThat(expectViolationIf(isViolation, Check.CAPTURE_MISMATCH).counts())
                .containsEntry("holds_captured", 1L);
    }

    @Test
    void reportsAnAcknowledgedCaptureOfAHoldThatExpires() throws Exception {
        history.recordTap(hold, TapOutcome.ACCEPTED);
        history.writer.recordCapture(hold.bytes(), 20, true);
        history.sealUntilOpen(5);
        closeHold(EXPIRED, 0);

        expectViolations(Check.CAPTURE_MISMATCH);
    }

    @Test
    void reportsACancellationThatNobodyRequested() throws Exception {
        history.recordTap(hold, TapOutcome.ACCEPTED);
        closeHold(CANCELED, 0);

        expectViolations(Check.CAPTURE_MISMATCH);
    }

    @Test
    void reportsAHoldThatClosesTwice() throws Exception {
        closeHold(CAPTURED, 20);
        history.sealUntilOpen(5);
        closeHold(EXPIRED, 0);

        expectViolations(Check.HOLD_CLOSED_TWICE);
    }

    @Test
    void reportsTheClosureOfAPurchase() throws Exception {
        hold = paid;
        closeHold(CANCELED, 0);

        expectViolations(Check.HOLD_MISMATCH);
    }

    @ParameterizedTest
    @CsvSource({"4, HOLD_EXPIRED_EARLY", "5,", "6, HOLD_EXPIRED_LATE"})
    void reportsAnExpiryInAnotherBatch(long height, Check expected) throws Exception {
        history.sealUntilOpen(height);
        closeHold(EXPIRED, 0);

        expectViolationIf(expected != null, expected);
    }

    @ParameterizedTest
    @CsvSource({"4, false", "5, true"})
    void reportsAHoldThatStaysOpen(long lastHeight, boolean isViolation) throws Exception {
        history.sealUntilOpen(lastHeight);

        expectViolationIf(isViolation, Check.HOLD_EXPIRED_LATE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsAFailedTapWhoseHoldStaysOpen(boolean isCanceled) throws Exception {
        history.recordTap(hold, TapOutcome.TIMED_OUT);
        if (isCanceled) {
            closeHold(CANCELED, 0);
        }
        history.ledger.addEntry(6, 8, 0, hold.bytes());

        expectViolationIf(!isCanceled, Check.FAILED_TAP_CHARGED);
    }

    @ParameterizedTest
    @CsvSource({"20, false", "21, true"})
    void reportsARefundOfMoreThanWasCaptured(long amount, boolean isViolation) throws Exception {
        closeHold(CAPTURED, 20);
        long releaseHeight = history.ledger.getOpenHeight() + TestHistory.WINDOW_BATCHES;
        history.ledger.addEntry(7, history.createHash(), amount, hold.bytes());
        history.ledger.addEntry(42, hold.id(), history.merchant, hold.owner(), amount, releaseHeight);

        expectViolationIf(isViolation, Check.REFUND_MISMATCH);
    }

    @Test
    void reportsACaptureWithoutAReserve() throws Exception {
        history.ledger.addEntry(20, CAPTURED, 50, hold.bytes());
        history.ledger.addEntry(32, history.merchant, 50);

        expectViolations(Check.PAYMENT_NOT_RESERVED);
    }

    @Test
    void reportsARestThatDoesNotReturn() throws Exception {
        history.ledger.addEntry(20, CAPTURED, 20, hold.bytes());
        history.ledger.addEntry(40, history.merchant, 50, history.ledger.getOpenHeight() + TestHistory.WINDOW_BATCHES);

        expectViolations(Check.CREDIT_MISMATCH);
    }

    private void closeHold(int end, long capturedAmount) {
        history.ledger.addEntry(20, end, capturedAmount, hold.bytes());
        history.ledger.addEntry(32, hold.owner(), hold.amount() - capturedAmount);
        if (capturedAmount > 0) {
            history.ledger.addEntry(
                    40, history.merchant, capturedAmount, history.ledger.getOpenHeight() + TestHistory.WINDOW_BATCHES);
        }
    }
}
