package org.signonce.checker;

import static org.signonce.checker.TestHistory.FIRST_QUORUM;
import static org.signonce.checker.TestHistory.SETTLED;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.checker.TestEncoder.TestKey;
import org.signonce.checker.TestHistory.TestSpend;
import org.signonce.checker.history.TapOutcome;

/** Revoked voting keys. Operator 2 has an identity key, and batch 2 is sealed at 20 s. */
class HistoryCheckerRevocationTest extends HistoryMutation {
    private TestKey identityKey;

    @BeforeEach
    void registerIdentityKey() {
        identityKey = history.createKey();
        history.ledger.addEntry(39, history.createKey(), 36, history.operators.get(2), identityKey);
        history.writer.recordSeal(2, 20_000);
    }

    private void revokeVotingKey(TestKey signer) {
        history.ledger.addEntry(39, signer, 37, history.operators.get(2));
    }

    @ParameterizedTest
    @CsvSource({"25000, 7, true", "24999, 7, false", "25000, 11, false", "25000, 15, false"})
    void reportsAQuorumThatNeedsARevokedKey(long sendTimeMillis, long voterMask, boolean isViolation) throws Exception {
        revokeVotingKey(identityKey);
        history.writer.recordHonestTap(next.bytes(), next.amount(), TapOutcome.ACCEPTED, sendTimeMillis, 26_000);
        history.settleSpend(next, SETTLED, voterMask);

        expectViolationIf(isViolation, Check.REVOKED_VOTE_ACCEPTED);
    }

    @Test
    void permitsARevokedKeyInASpendToItsOwner() throws Exception {
        revokeVotingKey(identityKey);
        TestSpend spend = history.createSpend(lock, 100, 50, lock.owner());
        history.writer.recordHonestTap(spend.bytes(), spend.amount(), TapOutcome.ACCEPTED, 25_000, 26_000);
        history.ledger.addEntry(1, SETTLED, FIRST_QUORUM, spend.bytes());
        history.ledger.addEntry(32, lock.owner(), spend.amount());

        expectViolations();
    }

    @Test
    void reportsARevocationByAnotherKey() throws Exception {
        revokeVotingKey(history.operators.get(2));

        expectViolations(Check.REVOCATION_UNAUTHORIZED);
    }

    @Test
    void reportsASecondIdentityKey() throws Exception {
        history.ledger.addEntry(39, history.createKey(), 36, history.operators.get(2), history.createKey());

        expectViolations(Check.REVOCATION_UNAUTHORIZED);
    }
}
