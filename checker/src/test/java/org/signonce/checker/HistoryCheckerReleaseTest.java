package org.signonce.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.checker.TestEncoder.encodeFields;
import static org.signonce.checker.TestHistory.CLAIM_VOIDED;
import static org.signonce.checker.TestHistory.FALLBACK_HEIGHT;
import static org.signonce.checker.TestHistory.FIRST_QUORUM;
import static org.signonce.checker.TestHistory.RETURNED;

import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.checker.TestHistory.TestSpend;
import org.signonce.checker.history.TapOutcome;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry.StatedRecord;

/** Releases of the coins [100, 150), for which {@code next} and {@code rival} race. */
class HistoryCheckerReleaseTest extends HistoryMutation {
    private TestSpend rival;

    @BeforeEach
    void createRival() {
        rival = history.createSpend(lock, 100, 50);
    }

    /** A statement is a member's index and the spend that it names: n for next, r for rival, or x for none. */
    @ParameterizedTest
    @CsvSource({
        "0x 1x 2x, false",
        "0x 1x, true",
        "0x 1x 1x, true",
        "0x 1x 5x, true",
        "0n 1x 2x, true",
        "0n 1r 2x 3x, false",
        "0n 1n 2r 3r, true",
        "0n 1n 2r 3r 4x, false"
    })
    void reportsAReleaseWithFewerThanKDenials(String statements, boolean isViolation) throws Exception {
        releaseCoins(100, 50, statements);

        expectViolationIf(isViolation, Check.RELEASE_UNJUSTIFIED);
    }

    @Test
    void reportsAReleaseOfCoinsThatNoStatementLists() throws Exception {
        releaseCoins(100, 51, "0x 1x 2x");

        expectViolations(Check.RELEASE_UNJUSTIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAReleaseThatPrecedesTheVoid(boolean isViolation) throws Exception {
        history.voidSpend(isViolation ? rival : next);
        releaseCoins(100, 50, "0n 1n 2n");
        history.voidSpend(isViolation ? next : rival);

        expectViolationIf(isViolation, Check.RELEASE_UNJUSTIFIED);
    }

    @ParameterizedTest
    @CsvSource({"120, false", "119, true"})
    void reportsACoinThatIsReleasedTwice(long secondStart, boolean isViolation) throws Exception {
        releaseCoins(100, 20, "0x 1x 2x");
        releaseCoins(secondStart, 20, "0x 1x 2x");

        assertThat(expectViolationIf(isViolation, Check.RANGE_PAID_TWICE).counts())
                .containsEntry("released_ranges", isViolation ? 2L : 1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsALaterCertificateThatIsPaidFromReleasedCoins(boolean isViolation) throws Exception {
        history.voidSpend(next);
        releaseCoins(100, 50, "0n 1n 2n");
        if (isViolation) {
            history.settleSpend(next, RETURNED, FIRST_QUORUM);
        } else {
            history.ledger.addEntry(1, CLAIM_VOIDED, FIRST_QUORUM, next.bytes());
        }

        expectViolationIf(isViolation, Check.RANGE_PAID_TWICE);
    }

    @ParameterizedTest
    @CsvSource({"850, false", "900, true"})
    void reportsAReclaimOfReleasedCoins(long amount, boolean isViolation) throws Exception {
        releaseCoins(100, 50, "0x 1x 2x");
        history.sealUntilOpen(FALLBACK_HEIGHT);
        history.reclaimLock(lock, amount);

        expectViolationIf(isViolation, Check.RECLAIM_AMOUNT);
    }

    @Test
    void reportsAReleaseAfterTheReclaim() throws Exception {
        history.sealUntilOpen(FALLBACK_HEIGHT);
        history.reclaimLock(lock, 850);
        releaseCoins(100, 50, "0x 1x 2x");

        expectViolations(Check.RANGE_PAID_TWICE);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true"})
    void reportsAnHonestOperatorThatDeniesItsVote(int voter, boolean isViolation) throws Exception {
        history.writer.recordVote(next.bytes(), getOperatorKey(voter), 0);
        releaseCoins(100, 50, "0n 1x 2x 3x");

        expectViolationIf(isViolation, Check.DOUBLE_SIGNATURE);
    }

    @ParameterizedTest
    @CsvSource({"50, false", "49, true"})
    void reportsAFailedTapThatIsOnlyPartlyReleased(long amount, boolean isViolation) throws Exception {
        history.recordTap(next, TapOutcome.TIMED_OUT);
        history.voidSpend(next);
        releaseCoins(100, amount, "0n 1x 2x");

        expectViolationIf(isViolation, Check.FAILED_TAP_STRANDED);
    }

    @ParameterizedTest
    @CsvSource({"true, 50, false", "true, 49, true", "false, 49, false"})
    void reportsAReversedRaceThatIsNotReleased(boolean isRivalVoided, long amount, boolean isViolation)
            throws Exception {
        history.writer.recordVote(next.bytes(), getOperatorKey(0), 0);
        history.writer.recordVote(rival.bytes(), getOperatorKey(4), 0);
        history.writer.recordReversalReceipt(next.bytes(), 0);
        history.voidSpend(next);
        if (isRivalVoided) {
            history.voidSpend(rival);
        }
        releaseCoins(100, amount, "0n 1x 2x");

        expectViolationIf(isViolation, Check.RACED_COINS_STRANDED);
    }

    /** Operator 1 has voted for {@code next}, and the evidence holds its statement about 50 coins from {@code start} on. */
    @ParameterizedTest
    @CsvSource({
        "100, false, true, true,",
        "100, false, true, false, DOUBLE_SIGNATURE",
        "100, false, false, true, EVIDENCE_FALSE",
        "100, true, true, true, EVIDENCE_FALSE",
        "150, false, true, true, EVIDENCE_FALSE"
    })
    void verifiesEvidenceOfADeniedVote(
            long start, boolean namesSpend, boolean isVerified, boolean isEquivocator, @Nullable Check expected)
            throws Exception {
        if (isEquivocator) {
            history.writer.recordEquivocator(getOperatorKey(1));
        }
        history.writer.recordDenialEvidence(
                next.bytes(), encodeStatement(start, namesSpend ? next.id() : StatedRecord.RELEASED), isVerified, 0);

        expectViolations(Stream.ofNullable(expected).toArray(Check[]::new));
    }

    @ParameterizedTest
    @CsvSource({"7000,", "7001, EVIDENCE_LATE", ", EVIDENCE_MISSING"})
    void requiresEvidenceOfEachShownDenial(@Nullable Long evidenceTimeMillis, @Nullable Check expected)
            throws Exception {
        history.writer.recordEquivocator(getOperatorKey(1));
        history.writer.recordCertificate(next.bytes(), 0b10, 1_000);
        releaseCoins(100, 50, "0x 1x 2x");
        history.writer.recordSeal(FALLBACK_HEIGHT, 2_000);
        if (evidenceTimeMillis != null) {
            history.writer.recordDenialEvidence(
                    next.bytes(), encodeStatement(100, StatedRecord.RELEASED), true, evidenceTimeMillis);
        }

        expectViolations(Stream.ofNullable(expected).toArray(Check[]::new));
    }

    private byte[] encodeStatement(long start, Bytes32 spendId) {
        return encodeFields(getOperatorKey(1), lock.id(), start, 50, 1, start, 50, spendId);
    }

    private void releaseCoins(long start, long amount, String statements) {
        Map<Character, Bytes32> spendIds = Map.of('n', next.id(), 'r', rival.id(), 'x', StatedRecord.RELEASED);
        Object[] encoded = Arrays.stream(statements.split(" "))
                .map(statement ->
                        encodeFields(statement.charAt(0) - '0', 1, 100, 50, spendIds.get(statement.charAt(1))))
                .toArray();
        history.ledger.addEntry(
                24, lock.id(), 0, lock.owner(), 1, start, amount, encoded.length, encodeFields(encoded));
        history.ledger.addEntry(32, lock.owner(), amount);
    }
}
