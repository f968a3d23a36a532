package org.signonce.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.checker.TestHistory.CLAIMED;
import static org.signonce.checker.TestHistory.FALLBACK_HEIGHT;
import static org.signonce.checker.TestHistory.FIRST_QUORUM;
import static org.signonce.checker.TestHistory.LOCK_AMOUNT;
import static org.signonce.checker.TestHistory.RETURNED;
import static org.signonce.checker.TestHistory.SECOND_QUORUM;
import static org.signonce.checker.TestHistory.SETTLED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.checker.TestHistory.TestLock;
import org.signonce.checker.TestHistory.TestSpend;
import org.signonce.checker.history.SenderKind;
import org.signonce.checker.history.TapOutcome;
import org.signonce.checker.wire.BatchFields.Totals;
import org.signonce.checker.wire.Bytes32;

/** P1 to P4, exactly-once settlement, conservation and the hash chain, under rules version 1. */
class HistoryCheckerTest extends HistoryMutation {
    @Test
    void acceptsPaymentsReversalsAndAReclaimWithAnyMemoryLimit() throws Exception {
        history.recordTap(next, TapOutcome.TIMED_OUT);
        history.settleSpend(next, SETTLED, FIRST_QUORUM);
        history.reverseSettledSpend(next);
        TestSpend voided = history.createSpend(lock, 150, 10);
        history.recordTap(voided, TapOutcome.ABORTED);
        history.ledger.addEntry(6, 7, 0, voided.bytes());
        history.sealUntilOpen(3);
        history.payRefund(next);
        history.settleSpend(voided, RETURNED, SECOND_QUORUM);
        history.writer.recordReclaimReceipt(lock.owner().encode(), lock.id().toByteArray(), FALLBACK_HEIGHT);
        history.sealUntilOpen(FALLBACK_HEIGHT);
        history.reclaimLock(lock, LOCK_AMOUNT - 160);

        CheckReport report = expectViolations();

        assertThat(report.unsettled()).isZero();
        assertThat(report.reversals()).isEqualTo(2);
        assertThat(report.reclaims()).isEqualTo(1);
        assertThat(report.counts()).containsEntry("taps", 3L).containsEntry("max_failed_tap_return_batches", 2L);
        assertThat(HistoryChecker.check(directory, 500)).isEqualTo(report);
    }

    @Nested
    class SignOnce {
        @Test
        void reportsAVoteForAnOverlapOfOneCoin() throws Exception {
            history.writer.recordVote(conflicting.bytes(), getOperatorKey(1), 0);
            expectViolations(Check.DOUBLE_SIGNATURE);
        }

        @Test
        void allowsAdjacentRangesAndVotesOfOtherOperators() throws Exception {
            history.writer.recordVote(next.bytes(), getOperatorKey(1), 0);
            history.writer.recordVote(conflicting.bytes(), getOperatorKey(4), 0);
            history.writer.recordProbe(conflicting.bytes(), getOperatorKey(0), false, 0);
            expectViolations();
        }

        @Test
        void reportsASignedProbe() throws Exception {
            history.writer.recordProbe(conflicting.bytes(), getOperatorKey(0), true, 0);
            expectViolations(Check.PROBE_SIGNED, Check.DOUBLE_SIGNATURE);
        }
    }

    @Nested
    class Equivocation {
        private void showSecondCertificate() {
            history.writer.recordEquivocator(getOperatorKey(2));
            history.writer.recordCertificate(paid.bytes(), FIRST_QUORUM, 1_000);
            history.writer.recordCertificate(conflicting.bytes(), SECOND_QUORUM, 10_000);
            history.settleSpend(conflicting, CLAIMED, SECOND_QUORUM);
        }

        @Test
        void allowsASecondCertificateWithTimelyEvidence() throws Exception {
            showSecondCertificate();
            history.writer.recordEvidence(conflicting.bytes(), paid.bytes(), getOperatorKey(2), true, 15_000);
            CheckReport report = expectViolations();
            assertThat(report.doubleCertificates()).isEqualTo(1);
            assertThat(report.maxEvidenceDelayMillis()).isEqualTo(5_000);
            assertThat(report.claimedValue()).isEqualTo(50);
            assertThat(report.unpaidValue()).isEqualTo(50);
        }

        @Test
        void reportsLateEvidence() throws Exception {
            showSecondCertificate();
            history.writer.recordEvidence(paid.bytes(), conflicting.bytes(), getOperatorKey(2), true, 15_001);
            expectViolations(Check.EVIDENCE_LATE);
        }

        @Test
        void reportsMissingEvidence() throws Exception {
            showSecondCertificate();
            expectViolations(Check.EVIDENCE_MISSING);
        }

        @Test
        void repeatsOfOtherEvidenceDoNotExcuseMissingEvidence() throws Exception {
            showSecondCertificate();
            TestSpend other = history.createSpend(lock, 0, 1);
            for (int count = 0; count < 20_000; count++) {
                history.writer.recordEvidence(paid.bytes(), other.bytes(), getOperatorKey(2), true, 0);
            }
            expectViolations(Check.EVIDENCE_MISSING);
        }

        @Test
        void reportsASecondCertificateWithoutEquivocators() throws Exception {
            history.settleSpend(conflicting, CLAIMED, SECOND_QUORUM);
            expectViolations(Check.DOUBLE_CERTIFICATE, Check.DOUBLE_SIGNATURE);
        }

        @Test
        void reportsEvidenceOfSpendsThatDoNotConflict() throws Exception {
            history.writer.recordEvidence(paid.bytes(), next.bytes(), getOperatorKey(0), true, 0);
            expectViolations(Check.EVIDENCE_FALSE);
        }

        @Test
        void reportsTwoPaymentsFromOneRange() throws Exception {
            history.writer.recordEquivocator(getOperatorKey(2));
            history.settleSpend(conflicting, SETTLED, SECOND_QUORUM);
            expectViolations(Check.RANGE_PAID_TWICE);
        }
    }

    @Nested
    class TimelySettlement {
        @Test
        void reportsAnAcceptedSpendThatIsInNoBatch() throws Exception {
            history.recordTap(next, TapOutcome.ACCEPTED);
            assertThat(expectViolations(Check.TIMELY_SPEND_UNSETTLED).unsettled())
                    .isEqualTo(1);
        }

        @ParameterizedTest
        @CsvSource({"1, 2, 0", "2, 2, 1", "2, 3, 0", "20, 20, 1", "20, 21, 0"})
        void countsAnAcceptedSpendAsUnsettledUntilItsBatchIsConfirmed(int depth, long lastHeight, long unsettledCount)
                throws Exception {
            history.confirmationDepth = depth;
            history.sealUntilOpen(lastHeight);
            assertThat(expectViolations().unsettled()).isEqualTo(unsettledCount);
        }

        @Test
        void reportsATimelyCertificateThatAReclaimDisplaced() throws Exception {
            submitRefusedCertificateThenReclaim(FALLBACK_HEIGHT - 2);
            expectViolations(Check.TIMELY_SPEND_DISPLACED);
        }

        @Test
        void allowsAReclaimToDisplaceACertificateInsideTheMargin() throws Exception {
            submitRefusedCertificateThenReclaim(FALLBACK_HEIGHT - 1);
            expectViolations();
        }

        private void submitRefusedCertificateThenReclaim(long receiptHeight) throws Exception {
            history.writer.recordCertificate(next.bytes(), FIRST_QUORUM, 0);
            history.writer.recordSpendReceipt(next.bytes(), receiptHeight, true, 0);
            history.sealUntilOpen(FALLBACK_HEIGHT);
            history.reclaimLock(lock, LOCK_AMOUNT - 100);
        }

        @Test
        void reportsAReceiptWithoutAnEntry() throws Exception {
            history.writer.recordSpendReceipt(next.bytes(), 2, false, 0);
            expectViolations(Check.RECEIPT_LOST);
        }

        @Test
        void reportsAReclaimBeforeTheFallbackTime() throws Exception {
            history.sealUntilOpen(FALLBACK_HEIGHT - 1);
            history.reclaimLock(lock, LOCK_AMOUNT - 100);
            expectViolations(Check.RECLAIM_EARLY);
        }
    }

    @Nested
    class NeverHalfAccepted {
        @Test
        void reportsAFailedTapWhosePayeeKeepsTheMoney() throws Exception {
            history.recordTap(next, TapOutcome.TIMED_OUT);
            history.settleSpend(next, SETTLED, FIRST_QUORUM);
            expectViolations(Check.FAILED_TAP_CHARGED);
        }

        @Test
        void reportsARefundThatIsNeverPaid() throws Exception {
            history.recordTap(next, TapOutcome.TIMED_OUT);
            history.settleSpend(next, SETTLED, FIRST_QUORUM);
            history.reverseSettledSpend(next);
            history.sealUntilOpen(3);
            expectViolations(Check.REFUND_MISMATCH);
        }

        @Test
        void reportsTheReversalOfAnAcceptedTap() throws Exception {
            history.reverseSettledSpend(paid);
            expectViolations(Check.ACCEPTED_TAP_NOT_PAID);
        }

        @Test
        void allowsAMerchantRefund() throws Exception {
            history.writer.recordRefund(paid.bytes(), true);
            history.reverseSettledSpend(paid);
            expectViolations();
        }

        @Test
        void reportsALostReversal() throws Exception {
            history.writer.recordReversalReceipt(next.bytes(), 0);
            expectViolations(Check.REVERSAL_LOST);
        }

        @Test
        void reportsAnAcceptanceAtTheWrongPriceWithTooFewVotes() throws Exception {
            history.writer.recordTap(next.bytes(), 51, SenderKind.HONEST, TapOutcome.ACCEPTED, 0b11, 0);
            history.settleSpend(next, SETTLED, FIRST_QUORUM);
            expectViolations(Check.INVALID_PAYMENT_ACCEPTED, Check.ACCEPTED_WITHOUT_QUORUM);
        }

        @Test
        void reportsALateReclaimOfTheWrongAmount() throws Exception {
            history.writer.recordReclaimReceipt(lock.owner().encode(), lock.id().toByteArray(), FALLBACK_HEIGHT);
            history.sealUntilOpen(FALLBACK_HEIGHT + 1);
            history.reclaimLock(lock, LOCK_AMOUNT - 101);
            expectViolations(Check.RECLAIM_LATE, Check.RECLAIM_AMOUNT);
        }
    }

    /** Batch h is sealed at h * 10 s. The tap fails during batch 3, so the first whole batches after it are 4 and 5. */
    @Nested
    class FailedTapDeadline {
        private TestLock lastingLock;
        private TestSpend failed;

        @BeforeEach
        void failTap() throws Exception {
            lastingLock = history.fundLock(1_000, 100_000);
            history.sealUntilOpen(3);
            failed = history.createSpend(lastingLock, 0, 10);
            history.recordTap(failed, TapOutcome.TIMED_OUT, 25_000);
        }

        private void voidTap(TestSpend spend) {
            history.ledger.addEntry(6, 7, 0, spend.bytes());
        }

        private void returnMoney(long height) throws Exception {
            voidTap(failed);
            history.sealUntilOpen(height);
            history.settleSpend(failed, RETURNED, FIRST_QUORUM);
        }

        private void recordSeals(long stalledHeight) {
            for (long height = 1; height <= 10; height++) {
                history.writer.recordSeal(height, height * 10_000 + (height >= stalledHeight ? 3_000 : 0));
            }
        }

        @Test
        void reportsMoneyThatIsNotBackAtTheEnd() throws Exception {
            voidTap(failed);
            expectViolations(Check.FAILED_TAP_STRANDED);
        }

        @Test
        void leavesASpendInsideTheSettlementMarginToTheReclaim() throws Exception {
            returnMoney(FALLBACK_HEIGHT - 1);
            history.recordTap(next, TapOutcome.REFUSED, 45_000);
            expectViolations();
        }

        @ParameterizedTest
        @CsvSource({
            "none, 5",
            "abort, 5",
            "rare_failure, 5",
            "outage, 6",
            "failures, 5",
            "terminal_refusal, 5",
            "stall, 6"
        })
        void allowsAReturnInTheSecondAvailableBatch(String eventInBatch4, long deadline) throws Exception {
            recordEvent(eventInBatch4);
            returnMoney(deadline);
            assertThat(expectViolations().counts().get("failed_honest_taps_with_deadline"))
                    .isPositive();
        }

        @ParameterizedTest
        @CsvSource({
            "none, 5",
            "abort, 5",
            "rare_failure, 5",
            "outage, 6",
            "failures, 5",
            "terminal_refusal, 5",
            "stall, 6"
        })
        void reportsAReturnAfterTheSecondAvailableBatch(String eventInBatch4, long deadline) throws Exception {
            recordEvent(eventInBatch4);
            returnMoney(deadline + 1);
            expectViolations(Check.FAILED_TAP_RETURNED_LATE);
        }

        @ParameterizedTest
        @CsvSource({"2, 5", "2, 6", "20, 5", "20, 6"})
        void setsTheSameDeadlineAtEveryConfirmationDepth(int depth, long returnHeight) throws Exception {
            history.confirmationDepth = depth;
            recordEvent("none");
            returnMoney(returnHeight);
            history.sealUntilOpen(returnHeight + depth - 1);
            if (returnHeight == 5) {
                expectViolations();
            } else {
                expectViolations(Check.FAILED_TAP_RETURNED_LATE);
            }
        }

        @ParameterizedTest
        @CsvSource({"1, 5056", "3, 25088"})
        void measuresTheLagFromAcceptanceToTheConfirmingSeal(int depth, long expectedLagMillis) throws Exception {
            history.confirmationDepth = depth;
            recordEvent("none");
            history.sealUntilOpen(4);
            recordTaps(1, TapOutcome.ABORTED);
            returnMoney(5);
            history.sealUntilOpen(8);
            assertThat(expectViolations().settlementLagCounts()).isEqualTo(Map.of(expectedLagMillis, 1L));
        }

        @Test
        void setsNoDeadlineForATapWithoutATime() throws Exception {
            TestSpend untimed = history.createSpend(lastingLock, 10, 10);
            history.recordTap(untimed, TapOutcome.TIMED_OUT, 0);
            recordEvent("none");
            returnMoney(5);
            voidTap(untimed);
            history.sealUntilOpen(8);
            history.settleSpend(untimed, RETURNED, FIRST_QUORUM);
            expectViolations();
        }

        @Test
        void reportsALateRefund() throws Exception {
            recordEvent("none");
            history.settleSpend(failed, SETTLED, FIRST_QUORUM);
            history.sealUntilOpen(5);
            history.reverseSettledSpend(failed);
            history.sealUntilOpen(6);
            history.payRefund(failed);
            expectViolations(Check.FAILED_TAP_RETURNED_LATE);
        }

        @Test
        void countsABatchThatReturnsALargeBacklog() throws Exception {
            recordEvent("none");
            history.sealUntilOpen(4);
            for (int index = 0; index < 20_001; index++) {
                TestSpend other = history.createSpend(lastingLock, 1_000 + index, 1);
                voidTap(other);
                history.settleSpend(other, RETURNED, FIRST_QUORUM);
            }
            returnMoney(6);
            expectViolations(Check.FAILED_TAP_RETURNED_LATE);
        }

        private void recordEvent(String event) {
            recordSeals(event.equals("stall") ? 4 : Long.MAX_VALUE);
            switch (event) {
                case "outage" -> history.writer.recordOutage(35_000, 35_100);
                case "abort" -> recordTaps(0, TapOutcome.ABORTED);
                case "rare_failure" -> recordTaps(99, TapOutcome.REFUSED);
                case "failures" -> recordTaps(98, TapOutcome.REFUSED);
                case "terminal_refusal" -> history.writer.recordTerminalRefusal(0, 35_000);
                default -> {}
            }
        }

        /** Records accepted taps and one other in the same second of batch 4. The other's money returns at once. */
        private void recordTaps(int acceptedCount, TapOutcome otherOutcome) {
            for (int index = 0; index <= acceptedCount; index++) {
                TestSpend spend = history.createSpend(lastingLock, 100 + index, 1);
                boolean isAccepted = index < acceptedCount;
                history.recordTap(spend, isAccepted ? TapOutcome.ACCEPTED : otherOutcome, 35_000);
                if (!isAccepted) {
                    voidTap(spend);
                }
                history.settleSpend(spend, isAccepted ? SETTLED : RETURNED, FIRST_QUORUM);
            }
        }
    }

    @Nested
    class ExactlyOnce {
        @Test
        void reportsAReplayedCertificate() throws Exception {
            history.recordTap(paid, TapOutcome.ACCEPTED);
            expectViolations(Check.ACCEPTED_TWICE);
        }

        @Test
        void reportsASecondSettlement() throws Exception {
            history.settleSpend(paid, SETTLED, FIRST_QUORUM);
            expectViolations(Check.SETTLED_TWICE);
        }

        @Test
        void reportsASettlementBeyondTheEndOfTheLock() throws Exception {
            history.settleSpend(history.createSpend(lock, LOCK_AMOUNT - 1, 2), SETTLED, FIRST_QUORUM);
            expectViolations(Check.SETTLED_INVALID_SPEND);
        }

        @Test
        void reportsALockThatIsCreatedTwice() throws Exception {
            byte[] encodedLock = TestEncoder.encodeFields(1, history.createKey(), 0, 1, 5, history.createHash());
            history.ledger.addEntry(33, encodedLock);
            history.ledger.addEntry(33, encodedLock);
            expectViolations(Check.LOCK_CREATED_TWICE, Check.VALUE_NOT_CONSERVED, Check.CREDIT_MISMATCH);
        }

        @Test
        void reportsAnOperationThatRanTwice() throws Exception {
            Bytes32 operationId = history.createHash();
            history.ledger.addEntry(2, operationId, history.merchant, 5);
            history.ledger.addEntry(2, operationId, history.merchant, 5);
            expectViolations(Check.OPERATION_REPEATED);
        }

        @Test
        void reportsAClaimWithoutAConflict() throws Exception {
            history.settleSpend(next, CLAIMED, FIRST_QUORUM);
            expectViolations(Check.CLAIM_MISMATCH);
        }
    }

    @Nested
    class Conservation {
        @Test
        void reportsACreditToTheWrongAccount() throws Exception {
            history.ledger.addEntry(1, SETTLED, FIRST_QUORUM, next.bytes());
            history.ledger.addEntry(32, history.createKey(), next.amount());
            expectViolations(Check.CREDIT_MISMATCH);
        }

        @Test
        void reportsACreditWithoutADebit() throws Exception {
            history.ledger.addEntry(32, history.merchant, 1);
            expectViolations(Check.VALUE_NOT_CONSERVED, Check.CREDIT_MISMATCH);
        }

        @Test
        void reportsTotalsThatTheEntriesDoNotGive() throws Exception {
            history.ledger.totalsCorruption =
                    totals -> new Totals(totals.issued(), totals.accounts() + 1, totals.locks() - 1, 0, 0);
            expectViolations(Check.TOTALS_MISMATCH);
        }

        @Test
        void reportsAnOverdraft() throws Exception {
            history.ledger.addEntry(3, history.createHash(), lock.owner(), history.merchant, 1);
            history.ledger.addEntry(32, history.merchant, 1);
            expectViolations(Check.NEGATIVE_BALANCE);
        }

        @Test
        void reportsCreditsThatDoNotBalanceAcrossWorkers() {
            CheckReport sender = createWorkerReport(0, List.of(5L, 7L));
            assertThat(CheckReport.merge(List.of(sender, createWorkerReport(1, List.of(-5L, -7L))))
                            .violations())
                    .isEmpty();
            assertThat(CheckReport.merge(List.of(sender, createWorkerReport(1, List.of(-5L, 0L))))
                            .violations())
                    .extracting(Violation::code)
                    .containsExactly(Check.CREDIT_MISMATCH.getCode());
        }

        private static CheckReport createWorkerReport(int partition, List<Long> creditImbalances) {
            return new Findings().createReport(Map.of(partition, creditImbalances), 0, 0);
        }
    }

    @Nested
    class HashChain {
        @Test
        void reportsAHeaderThatDoesNotFollowItsPredecessor() throws Exception {
            history.ledger.previousHash = history.createHash();
            expectViolations(Check.BROKEN_CHAIN);
        }

        @Test
        void reportsAnInvalidLedgerSignature() throws Exception {
            byte[] genesis = history.ledger.headers.getFirst();
            genesis[genesis.length - 10] ^= 1;
            expectViolations(Check.BROKEN_CHAIN);
        }

        @Test
        void reportsAnEntryThatChangedAfterTheSeal() throws Exception {
            history.ledger.pages.get(1)[5] ^= 1;
            expectViolations(Check.CONTENT_MISMATCH);
        }
    }

    @Test
    void reportsAnInvalidRequestThatANodeAccepted() throws Exception {
        history.writer.recordInvalidRequest("forged lock at a gateway", false);
        history.writer.recordInvalidRequest("forged lock at a guarantor", true);
        assertThat(expectViolations(Check.INVALID_REQUEST_ACCEPTED).violations())
                .hasSize(1);
    }

    @Test
    void rejectsATruncatedOrDamagedFile() throws Exception {
        history.check();
        Path file = directory.resolve("test.history");
        byte[] bytes = Files.readAllBytes(file);

        Files.write(file, Arrays.copyOf(bytes, bytes.length - 8));
        assertThatThrownBy(() -> HistoryChecker.check(directory))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("truncated");

        bytes[40] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> HistoryChecker.check(directory))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("checksum");
    }
}
