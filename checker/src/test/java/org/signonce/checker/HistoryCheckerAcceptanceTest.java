package org.signonce.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.checker.TestHistory.CLAIMED;
import static org.signonce.checker.TestHistory.SECOND_QUORUM;
import static org.signonce.checker.TestHistory.SETTLED;

import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.checker.history.SenderKind;
import org.signonce.checker.history.TapOutcome;

/** P5, and the submissions that gateways must refuse. */
class HistoryCheckerAcceptanceTest extends HistoryMutation {
    /** Operator 2 is in both quorums, and the evidence against it is timely. */
    private void declareEquivocator() {
        history.writer.recordEquivocator(getOperatorKey(2));
        history.writer.recordEvidence(paid.bytes(), conflicting.bytes(), getOperatorKey(2), true, 20_000);
    }

    private void acceptConflictingSpend(long sendTimeMillis) {
        history.writer.recordSubmission(conflicting.bytes(), sendTimeMillis, true);
        history.recordTap(conflicting, TapOutcome.ACCEPTED);
        history.settleSpend(conflicting, CLAIMED, SECOND_QUORUM);
    }

    @Test
    void reportsAnAcceptedPaymentThatBecomesAClaimWithTooFewEquivocators() throws Exception {
        acceptConflictingSpend(0);
        expectViolations(Check.ACCEPTED_PAYMENT_UNPAID, Check.DOUBLE_CERTIFICATE, Check.DOUBLE_SIGNATURE);
    }

    @Nested
    class SettledCoins {
        @BeforeEach
        void recordReceipt() {
            declareEquivocator();
            history.writer.recordSpendReceipt(paid.bytes(), 2, false, 10_000);
        }

        @Test
        void reportsAnAcceptanceFiveSecondsAfterTheReceipt() throws Exception {
            acceptConflictingSpend(15_000);
            expectViolations(Check.SETTLED_COINS_ACCEPTED);
        }

        @ParameterizedTest
        @CsvSource({"15000, true", "14999, false"})
        void reportsAnHonestTapByItsSendTime(long sendTimeMillis, boolean isViolation) throws Exception {
            history.writer.recordHonestTap(
                    conflicting.bytes(), conflicting.amount(), TapOutcome.ACCEPTED, sendTimeMillis, 16_000);
            history.settleSpend(conflicting, CLAIMED, SECOND_QUORUM);

            expectViolationIf(isViolation, Check.SETTLED_COINS_ACCEPTED);
        }

        @Test
        void allowsAnEarlierAcceptanceAndItsRetry() throws Exception {
            acceptConflictingSpend(14_999);
            history.writer.recordSubmission(conflicting.bytes(), 30_000, true);
            assertThat(expectViolations().counts())
                    .containsEntry("accepted_claims", 1L)
                    .containsEntry("accepted_unpaid_value", 50L);
        }

        @Test
        void allowsAnAcceptanceWhileTheLedgerWasUnreachable() throws Exception {
            history.writer.recordLedgerOutage(9_000, 11_000);
            acceptConflictingSpend(16_000);
            expectViolations();
        }

        @Test
        void reportsAnAcceptanceFiveSecondsAfterAnOutage() throws Exception {
            history.writer.recordLedgerOutage(9_000, 11_000);
            acceptConflictingSpend(16_001);
            expectViolations(Check.SETTLED_COINS_ACCEPTED);
        }

        @ParameterizedTest
        @CsvSource({"19999, 1", "20000, 0"})
        void countsARefusalByWhetherAConvictionPrecededIt(long sendTimeMillis, long expectedCount) throws Exception {
            history.writer.recordSubmission(conflicting.bytes(), sendTimeMillis, false);
            Map<String, Long> counts = expectViolations().counts();
            assertThat(counts).containsEntry("settled_coin_submissions", 1L);
            assertThat(counts.getOrDefault("settled_coin_submissions_before_conviction", 0L))
                    .isEqualTo(expectedCount);
        }
    }

    @Nested
    class FinalReversal {
        @BeforeEach
        void reverseSpend() {
            history.ledger.addEntry(6, 7, 0, next.bytes());
            history.writer.recordFinalReversal(next.bytes(), 1_000);
        }

        @Test
        void reportsTheAcceptanceOfALaterSubmission() throws Exception {
            history.writer.recordSubmission(next.bytes(), 500, true);
            history.writer.recordSubmission(next.bytes(), 1_000, true);
            expectViolations(Check.REVERSED_SPEND_ACCEPTED);
        }

        @Test
        void reportsTheAcceptanceOfALaterHonestTap() throws Exception {
            history.writer.recordHonestTap(next.bytes(), next.amount(), TapOutcome.ACCEPTED, 1_000, 1_100);

            assertThat(history.check().violations())
                    .extracting(Violation::code)
                    .contains(Check.REVERSED_SPEND_ACCEPTED.getCode());
        }

        @Test
        void allowsTheAcceptanceOfAnEarlierSubmission() throws Exception {
            history.writer.recordSubmission(next.bytes(), 999, true);
            history.writer.recordSubmission(next.bytes(), 1_000, false);
            expectViolations();
        }

        @Test
        void allowsALaterAcceptanceWithEnoughEquivocators() throws Exception {
            history.writer.recordEquivocator(getOperatorKey(2));
            history.writer.recordSubmission(next.bytes(), 2_000, true);
            expectViolations();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {999, 1_001})
    void reportsAFinalRefusalBeforeOrAfterAnAcceptance(long refusedTimeMillis) throws Exception {
        history.writer.recordSubmission(paid.bytes(), 1_000, true);
        history.writer.recordRefusedRetry(paid.bytes(), refusedTimeMillis);

        expectViolations(Check.ACCEPTED_PAYMENT_REFUSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAFinalRefusalOfASpendThatSettles(boolean isSettled) throws Exception {
        history.writer.recordRefusedRetry((isSettled ? paid : next).bytes(), 1_000);

        expectViolationIf(isSettled, Check.ACCEPTED_PAYMENT_REFUSED);
    }

    @Test
    void reportsAReversalOfAnotherTapThatTookEffect() throws Exception {
        history.writer.recordInvalidRequest("a reversal of another tap", true);
        history.reverseSettledSpend(paid);
        expectViolations(Check.INVALID_REQUEST_ACCEPTED, Check.ACCEPTED_TAP_NOT_PAID);
    }

    @ParameterizedTest
    @CsvSource({"11000, 7, true", "10999, 7, false", "11000, 15, false", "11000, 11, false"})
    void reportsAQuorumThatNeedsAVoteWhoseConvictionTheGatewaysKnew(
            long sendTimeMillis, long voterMask, boolean isViolation) throws Exception {
        history.writer.recordGatewayConviction(getOperatorKey(2), 10_000);
        history.writer.recordSubmission(next.bytes(), sendTimeMillis, true);
        history.writer.recordTap(
                next.bytes(), next.amount(), SenderKind.CHEATING, TapOutcome.ACCEPTED, voterMask, sendTimeMillis);
        history.settleSpend(next, SETTLED, voterMask);
        expectViolationIf(isViolation, Check.CONVICTED_VOTE_ACCEPTED);
    }

    @ParameterizedTest
    @CsvSource({"11000, 7, true", "10999, 7, false", "11000, 11, false"})
    void reportsAnHonestTapThatSettledWithAConvictedVote(long sendTimeMillis, long voterMask, boolean isViolation)
            throws Exception {
        history.writer.recordGatewayConviction(getOperatorKey(2), 10_000);
        history.writer.recordHonestTap(next.bytes(), next.amount(), TapOutcome.ACCEPTED, sendTimeMillis, 12_000);
        history.settleSpend(next, SETTLED, voterMask);

        expectViolationIf(isViolation, Check.CONVICTED_VOTE_ACCEPTED);
    }
}
