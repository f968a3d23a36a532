package org.signonce.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.checker.TestHistory.CLAIMED;
import static org.signonce.checker.TestHistory.FALLBACK_HEIGHT;
import static org.signonce.checker.TestHistory.FIRST_QUORUM;
import static org.signonce.checker.TestHistory.LOCK_AMOUNT;
import static org.signonce.checker.TestHistory.SECOND_QUORUM;
import static org.signonce.checker.TestHistory.SETTLED;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.checker.TestEncoder.TestKey;
import org.signonce.checker.TestHistory.TestLock;
import org.signonce.checker.TestHistory.TestSpend;
import org.signonce.checker.history.TapOutcome;

/** Partial payments, claims, bonds and the policy. Rules version 2 starts with batch 3, and operator 2 equivocates. */
class HistoryCheckerBondTest extends HistoryMutation {
    private static final long RELEASE_HEIGHT = 100;

    private TestKey equivocator;
    private TestKey bondPayer;

    @BeforeEach
    void postBond() throws Exception {
        equivocator = history.operators.get(2);
        bondPayer = history.createKey();
        history.writer.recordEquivocator(equivocator.encode());
        history.startRulesVersion2();
        history.ledger.addEntry(12, bondPayer, equivocator, 90);
    }

    private void payCoins(TestSpend spend, TestKey account, long start, long end) {
        history.ledger.addEntry(13, spend.id(), account, lock.id(), 1, start, end - start);
        history.ledger.addEntry(40, account, end - start, RELEASE_HEIGHT);
    }

    private void addClaim(TestSpend spend, TestKey payee, long amount, boolean isPriority) {
        history.ledger.addEntry(43, spend.id(), payee, amount, 1, equivocator, isPriority ? 1 : 0, RELEASE_HEIGHT);
    }

    @Nested
    class PartialPayments {
        @BeforeEach
        void settleOverlappingSpend() {
            history.ledger.addEntry(1, CLAIMED, SECOND_QUORUM, conflicting.bytes());
        }

        private void payUnspentCoins() {
            payCoins(conflicting, history.merchant, 100, 149);
            addClaim(conflicting, history.merchant, 1, false);
        }

        @Test
        void allowsTheUnspentCoinsToBePaidAndTheRestToBeReclaimed() throws Exception {
            payUnspentCoins();
            history.sealUntilOpen(FALLBACK_HEIGHT);
            history.reclaimLock(lock, LOCK_AMOUNT - 149);
            CheckReport report = expectViolations();
            assertThat(report.claimedValue()).isEqualTo(1);
            assertThat(report.counts()).containsEntry("partial_payments", 1L);
            assertThat(HistoryChecker.check(directory, 500)).isEqualTo(report);
        }

        @Test
        void reportsALiveLockThatPaysNothing() throws Exception {
            addClaim(conflicting, history.merchant, 50, false);
            expectViolations(Check.PARTIAL_PAYMENT_MISMATCH);
        }

        @Test
        void reportsAPaymentOfSpentCoins() throws Exception {
            payCoins(conflicting, history.merchant, 99, 148);
            addClaim(conflicting, history.merchant, 1, false);
            expectViolations(Check.PARTIAL_PAYMENT_MISMATCH);
        }

        @Test
        void reportsAPaymentToAnotherAccount() throws Exception {
            payCoins(conflicting, lock.owner(), 100, 149);
            addClaim(conflicting, history.merchant, 1, false);
            expectViolations(Check.PARTIAL_PAYMENT_MISMATCH);
        }

        @Test
        void reportsAClaimThatIncludesWhatTheLockPaid() throws Exception {
            payCoins(conflicting, history.merchant, 100, 149);
            addClaim(conflicting, history.merchant, 50, false);
            expectViolations(Check.CREDIT_MISMATCH);
        }

        @Test
        void reportsASettlementOfCoinsThatAPartialPaymentSpent() throws Exception {
            payUnspentCoins();
            history.ledger.addEntry(1, SETTLED, FIRST_QUORUM, next.bytes());
            history.ledger.addEntry(40, history.merchant, next.amount(), RELEASE_HEIGHT);
            expectViolations(Check.RANGE_PAID_TWICE);
        }

        @ParameterizedTest
        @CsvSource({"49, false", "50, true"})
        void reportsARefundAboveWhatWasPaid(long amount, boolean isViolation) throws Exception {
            payUnspentCoins();
            history.ledger.addEntry(7, history.createHash(), amount, conflicting.bytes());
            history.ledger.addEntry(42, conflicting.id(), history.merchant, lock.owner(), amount, RELEASE_HEIGHT);
            expectViolationIf(isViolation, Check.REFUND_MISMATCH);
        }

        @Test
        void reportsAFailedTapWhosePayeeKeepsAPartialPayment() throws Exception {
            payUnspentCoins();
            history.writer.recordReversalReceipt(conflicting.bytes(), 0);
            history.ledger.addEntry(6, 7, 0, conflicting.bytes());
            expectViolations(Check.FAILED_TAP_CHARGED);
        }
    }

    /** The merchant claims 30, and an accomplice 70 and 50, from a bond of 90. */
    @Nested
    class ClaimPayments {
        private TestSpend accepted;
        private TestSpend firstOwn;
        private TestSpend secondOwn;

        private TestSpend settleClaim(TestKey payee, long amount, boolean isPriority) throws Exception {
            TestLock claimedLock = history.fundLock();
            history.ledger.sealBatch();
            TestSpend first = history.createSpend(claimedLock, 0, amount, claimedLock.owner());
            history.ledger.addEntry(1, SETTLED, FIRST_QUORUM, first.bytes());
            history.ledger.addEntry(32, claimedLock.owner(), amount);
            history.writer.recordSpendReceipt(first.bytes(), history.ledger.getOpenHeight(), false, 0);
            TestSpend second = history.createSpend(claimedLock, 0, amount, payee);
            history.ledger.addEntry(1, CLAIMED, SECOND_QUORUM, second.bytes());
            addClaim(second, payee, amount, isPriority);
            return second;
        }

        @BeforeEach
        void settleClaims() throws Exception {
            accepted = settleClaim(history.merchant, 30, false);
            history.recordTap(accepted, TapOutcome.ACCEPTED);
            firstOwn = settleClaim(bondPayer, 70, false);
            secondOwn = settleClaim(bondPayer, 50, false);
        }

        private void payClaim(TestSpend spend, TestKey payee, long amount) {
            history.ledger.addEntry(10, spend.id(), equivocator, payee, amount);
            history.ledger.addEntry(32, payee, amount);
        }

        @ParameterizedTest
        @CsvSource({"30, 35, 25, false", "18, 42, 30, true", "30, 30, 30, true", "30, 35, 24, true"})
        void reportsSharesThatIgnoreTheRankOrAreNotProRata(
                long merchantShare, long firstShare, long secondShare, boolean isViolation) throws Exception {
            history.ledger.addEntry(44, accepted.id());
            history.ledger.sealBatch();
            payClaim(firstOwn, bondPayer, firstShare);
            payClaim(accepted, history.merchant, merchantShare);
            payClaim(secondOwn, bondPayer, secondShare);
            assertThat(expectViolationIf(isViolation, Check.CLAIM_SHARE).counts())
                    .containsEntry("accepted_unpaid_value", 30 - merchantShare);
        }

        /** The first claim is in batch 4, so the window ends in batch 8. */
        @ParameterizedTest
        @CsvSource({"7, true", "8, false"})
        void reportsAPayoutBeforeTheEndOfTheClaimWindow(long height, boolean isViolation) throws Exception {
            sealWithClaimWindowUntilOpen(height);
            payClaim(accepted, history.merchant, 30);
            payClaim(firstOwn, bondPayer, 35);
            payClaim(secondOwn, bondPayer, 25);

            expectViolationIf(isViolation, Check.CLAIM_WINDOW);
        }

        @ParameterizedTest
        @CsvSource({"7, false", "8, true"})
        void reportsAClaimWindowThatEndsWithoutAPayout(long lastHeight, boolean isViolation) throws Exception {
            sealWithClaimWindowUntilOpen(lastHeight);

            expectViolationIf(isViolation, Check.CLAIM_WINDOW);
        }

        /** The first bond leaves 35 of the claim unpaid. The second has enough, and its window ends in batch 12. */
        @ParameterizedTest
        @CsvSource({"35, ", "34, CLAIM_SHARE", "0, CLAIM_WINDOW"})
        void reportsAnAddedOperatorWhoseBondDoesNotPayTheRest(long amount, Check expected) throws Exception {
            TestKey addedOperator = history.operators.get(1);
            history.ledger.addEntry(12, bondPayer, addedOperator, 1000);
            sealWithClaimWindowUntilOpen(8);
            payClaim(accepted, history.merchant, 30);
            payClaim(firstOwn, bondPayer, 35);
            payClaim(secondOwn, bondPayer, 25);
            history.ledger.addEntry(52, firstOwn.id(), bondPayer, 70, 1, addedOperator, 0, RELEASE_HEIGHT);
            history.sealUntilOpen(12);
            if (amount > 0) {
                history.ledger.addEntry(10, firstOwn.id(), addedOperator, bondPayer, amount);
                history.ledger.addEntry(32, bondPayer, amount);
            }

            expectViolationIf(expected != null, expected);
        }

        @Test
        void reportsAnOperatorThatIsAddedToAClaimTwice() throws Exception {
            history.ledger.addEntry(44, accepted.id());
            history.ledger.addEntry(52, firstOwn.id(), bondPayer, 70, 1, equivocator, 0, RELEASE_HEIGHT);

            expectViolations(Check.CLAIM_MISMATCH);
        }

        private void sealWithClaimWindowUntilOpen(long height) throws Exception {
            history.claimWindowMillis = 3 * TestLedger.INTERVAL_MILLIS + 1;
            history.ledger.addEntry(44, accepted.id());
            history.sealUntilOpen(height);
        }

        @Test
        void reportsAnAcceptedPaymentWhoseClaimHasNoPriority() throws Exception {
            expectViolations(Check.CLAIM_RANK);
        }

        @Test
        void reportsThePriorityOfAClaimThatNoGatewaySaw() throws Exception {
            history.ledger.addEntry(44, accepted.id());
            settleClaim(history.merchant, 10, true);
            expectViolations(Check.CLAIM_RANK);
        }
    }

    @Nested
    class BondReturns {
        private void returnBond(TestKey account, long amount) {
            history.ledger.addEntry(14, history.createHash(), equivocator, account, amount);
            history.ledger.addEntry(32, account, amount);
        }

        @ParameterizedTest
        @CsvSource({"90, 10, false", "91, 9, true"})
        void reportsAReturnAboveWhatItsRecipientPosted(long firstAmount, long secondAmount, boolean isViolation)
                throws Exception {
            history.ledger.addEntry(5, history.createHash(), history.merchant, equivocator, 10);
            history.ledger.addEntry(41, equivocator, history.merchant, 10);
            history.ledger.sealBatch();
            returnBond(bondPayer, firstAmount);
            returnBond(history.merchant, secondAmount);
            expectViolationIf(isViolation, Check.BOND_MISMATCH);
        }

        @Test
        void reportsABondReleaseToTheVotingKey() throws Exception {
            history.ledger.addEntry(11, history.createHash(), equivocator, 90);
            history.ledger.addEntry(32, equivocator, 90);
            expectViolations(Check.BOND_MISMATCH);
        }

        @Test
        void reportsAPostingThatIsBookedToAnotherPayer() throws Exception {
            history.ledger.addEntry(5, history.createHash(), history.merchant, equivocator, 10);
            history.ledger.addEntry(41, equivocator, bondPayer, 10);
            expectViolations(Check.CREDIT_MISMATCH);
        }
    }

    /** Each member has a bond of at least 50. A policy of batch 3 binds from batch 6. */
    @Nested
    class CommitteePolicy {
        @BeforeEach
        void postBonds() {
            history.operators.forEach(operator -> history.ledger.addEntry(12, bondPayer, operator, 50));
        }

        @ParameterizedTest
        @CsvSource({"1, 50, 6, false", "2, 50, 6, true", "1, 51, 6, true", "2, 51, 5, false"})
        void reportsALockBelowThePolicy(int floor, long minBond, long height, boolean isViolation) throws Exception {
            history.ledger.addEntry(47, floor, minBond, 0);
            history.sealUntilOpen(height);
            history.fundLock();
            expectViolationIf(isViolation, Check.COMMITTEE_BELOW_POLICY);
        }

        @ParameterizedTest
        @CsvSource({"2, 50, false", "3, 50, true", "2, 51, true"})
        void reportsARegistrationBelowThePolicy(int floor, long minBond, boolean isViolation) throws Exception {
            history.ledger.addEntry(47, floor, minBond, 0);
            history.sealUntilOpen(6);
            history.ledger.addEntry(
                    39, history.createKey(), 11, 1, 2, history.operators.get(0), history.operators.get(1), 2);
            expectViolationIf(isViolation, Check.COMMITTEE_BELOW_POLICY);
        }

        @Test
        void reportsAFloorThatFalls() throws Exception {
            history.ledger.addEntry(47, 3, 0, 0);
            history.ledger.sealBatch();
            history.ledger.addEntry(47, 2, 0, 0);
            expectViolations(Check.COMMITTEE_BELOW_POLICY);
        }
    }
}
