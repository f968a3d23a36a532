package org.signonce.checker;

import static org.signonce.checker.TestHistory.FIRST_QUORUM;
import static org.signonce.checker.TestHistory.SETTLED;
import static org.signonce.checker.TestHistory.WINDOW_BATCHES;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.checker.TestEncoder.TestKey;

/** Bindings, revocations and rotations. The merchant has 100 available, and 50 that batch 3 reserves until batch 6. */
class HistoryCheckerAcquirerTest extends HistoryMutation {
    private TestKey identityKey;
    private TestKey reversalKey;

    @BeforeEach
    void bindMerchant() throws Exception {
        identityKey = history.createKey();
        reversalKey = history.createKey();
        history.startRulesVersion2();
        history.ledger.addEntry(1, SETTLED, FIRST_QUORUM, next.bytes());
        history.ledger.addEntry(40, history.merchant, next.amount(), 3 + WINDOW_BATCHES);
        history.ledger.addEntry(39, history.merchant, 9, reversalKey);
        history.ledger.addEntry(49, history.createKey(), 16, identityKey, reversalKey, 0);
        history.sealUntilOpen(4);
    }

    @ParameterizedTest
    @CsvSource({"39, false", "49, true"})
    void reportsASecondAcquirerUnderRulesVersion3(int entryTag, boolean isViolation) throws Exception {
        history.ledger.addEntry(entryTag, history.merchant, 9, history.createKey(), 0);

        expectViolationIf(isViolation, Check.ACQUIRER_CHANGED);
    }

    @Test
    void reportsARotationByAnotherKeyThanTheIdentityKey() throws Exception {
        rotateKey(reversalKey, 4 + WINDOW_BATCHES);

        expectViolations(Check.ROTATION_UNAUTHORIZED);
    }

    @ParameterizedTest
    @CsvSource({"6, true", "7, false"})
    void reportsAReserveThatExpiresAfterARevocation(long revocationHeight, boolean isViolation) throws Exception {
        history.sealUntilOpen(revocationHeight);
        history.ledger.addEntry(49, reversalKey, 15, 0);
        history.sealUntilOpen(9);
        withdrawBalance();

        expectViolationIf(isViolation, Check.RESERVE_MOVED);
    }

    @ParameterizedTest
    @CsvSource({"8, 8, true", "8, 9, false", "6, 8, true"})
    void reportsAReserveThatExpiresWithinAWindowOfTheRotation(long endHeight, long height, boolean isViolation)
            throws Exception {
        history.ledger.addEntry(49, reversalKey, 15, 0);
        history.sealUntilOpen(5);
        rotateKey(identityKey, endHeight);
        history.sealUntilOpen(height);
        withdrawBalance();

        expectViolationIf(isViolation, Check.RESERVE_MOVED);
    }

    private void rotateKey(TestKey signer, long extensionEndHeight) {
        history.ledger.addEntry(49, signer, 17, reversalKey, history.createKey(), extensionEndHeight);
    }

    private void withdrawBalance() {
        TestKey payee = history.createKey();
        history.ledger.addEntry(3, history.createHash(), history.merchant, payee, 150);
        history.ledger.addEntry(32, payee, 150);
    }
}
