package org.signonce.checker;

import static org.signonce.checker.TestEncoder.encodeFields;
import static org.signonce.checker.TestHistory.FIRST_QUORUM;
import static org.signonce.checker.TestHistory.SETTLED;
import static org.signonce.checker.TestHistory.WINDOW_BATCHES;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.checker.TestEncoder.TestKey;
import org.signonce.checker.TestHistory.TestLock;
import org.signonce.checker.TestHistory.TestSpend;
import org.signonce.checker.wire.Bytes32;

/** An owner with a recovery key and 300 in its account, on a network that has named a compliance key in batch 3. */
class HistoryCheckerOwnerTest extends HistoryMutation {
    private TestKey owner;
    private TestKey recoveryKey;
    private TestKey complianceKey;
    private TestKey newOwner;
    private Bytes32 recoveryId;

    @BeforeEach
    void registerKeys() throws Exception {
        history.startRulesVersion2();
        owner = history.createKey();
        recoveryKey = history.createKey();
        complianceKey = history.createKey();
        newOwner = history.createKey();
        recoveryId = history.createHash();
        history.ledger.addEntry(2, history.createHash(), owner, 300);
        setRecoveryKey(owner, owner, recoveryKey);
        history.ledger.addEntry(28, history.createHash(), history.createKey(), 50, complianceKey);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsARecoveryKeyThatTheOwnerReplaces(boolean isSignedByOwner) throws Exception {
        setRecoveryKey(isSignedByOwner ? owner : recoveryKey, owner, newOwner);

        expectViolationIf(isSignedByOwner, Check.RECOVERY_UNAUTHORIZED);
    }

    @Test
    void reportsARecoveryKeyThatAFrozenOwnerRegisters() throws Exception {
        setFrozen(complianceKey, newOwner, true);
        setRecoveryKey(newOwner, newOwner, recoveryKey);

        expectViolations(Check.RECOVERY_UNAUTHORIZED);
    }

    @Test
    void reportsARecoveryByAnotherKey() throws Exception {
        history.ledger.addEntry(28, recoveryId, complianceKey, 49, owner, newOwner);

        expectViolations(Check.RECOVERY_UNAUTHORIZED);
    }

    @Test
    void reportsAFreezeByAnotherKey() throws Exception {
        setFrozen(recoveryKey, owner, true);

        expectViolations(Check.FREEZE_UNAUTHORIZED);
    }

    @ParameterizedTest
    @CsvSource({"4, false, false", "5, false, true", "5, true, false"})
    void reportsADebitOnceAFreezeIsInEffect(long height, boolean isUnfrozen, boolean isViolation) throws Exception {
        setFrozen(complianceKey, owner, true);
        history.sealUntilOpen(height);
        if (isUnfrozen) {
            setFrozen(complianceKey, owner, false);
        }
        transfer(history.createHash(), owner, newOwner, 300);

        expectViolationIf(isViolation, Check.RESTRICTED_OWNER_DEBITED);
    }

    @ParameterizedTest
    @CsvSource({"4, false", "5, true"})
    void reportsALockForAFrozenOwner(long height, boolean isViolation) throws Exception {
        setFrozen(complianceKey, owner, true);
        history.sealUntilOpen(height);
        TestSpend gift = history.createSpendToPayee(lock, 100, 50, encodeFields(2, TestHistory.encodeTerms(owner)));
        history.ledger.addEntry(1, SETTLED, FIRST_QUORUM, gift.bytes());
        history.certifyLock(owner, 50, gift.id());

        expectViolationIf(isViolation, Check.RESTRICTED_OWNER_GOT_LOCK);
    }

    @ParameterizedTest
    @CsvSource({"true, 300,", "false, 300, RECOVERY_MISDIRECTED", "true, 299, RECOVERY_INCOMPLETE"})
    void reportsARecoveryThatMovesTooLittleOrElsewhere(boolean paysNewOwner, long amount, Check expected)
            throws Exception {
        recoverOwner(owner);
        transfer(recoveryId, owner, newOwner, 100);
        history.sealUntilOpen(5);
        transfer(recoveryId, owner, paysNewOwner ? newOwner : recoveryKey, amount - 100);
        history.sealUntilOpen(7);

        expectViolationIf(expected != null, expected);
    }

    @Test
    void reportsARecoveryThatMovesFrozenMoney() throws Exception {
        setFrozen(complianceKey, owner, true);
        recoverOwner(owner);
        history.sealUntilOpen(5);
        transfer(recoveryId, owner, newOwner, 300);

        expectViolations(Check.FROZEN_MONEY_MOVED);
    }

    @Test
    void reportsARecoveryThatMovesAReserve() throws Exception {
        history.ledger.addEntry(1, SETTLED, FIRST_QUORUM, next.bytes());
        history.ledger.addEntry(40, history.merchant, 50, 3 + WINDOW_BATCHES);
        setRecoveryKey(history.merchant, history.merchant, recoveryKey);
        recoverOwner(history.merchant);
        history.sealUntilOpen(4);
        transfer(recoveryId, history.merchant, newOwner, 150);

        expectViolations(Check.RESERVE_MOVED);
    }

    @ParameterizedTest
    @CsvSource({
        "1, true, true, FROZEN_MONEY_MOVED",
        "1, true, false,",
        "1, false, true,",
        "1, false, false, REFUND_MISMATCH",
        "0, true, true,",
        "0, true, false, REFUND_MISMATCH",
        "7, true, true,"
    })
    void reportsADebtThatAFrozenAccountPaysOrAnUnfrozenOneKeeps(
            long rulesVersion6Height, boolean isFrozen, boolean isPaid, Check expected) throws Exception {
        history.rulesVersion6Height = rulesVersion6Height;
        setFrozen(complianceKey, history.merchant, true);
        setFrozen(complianceKey, history.merchant, isFrozen);
        history.sealUntilOpen(5);
        history.writer.recordRefund(paid.bytes(), false);
        history.reverseSettledSpend(paid);
        history.sealUntilOpen(6);
        if (isPaid) {
            history.payRefund(paid);
        }
        history.sealUntilOpen(7);

        expectViolationIf(expected != null, expected);
    }

    @Test
    void reportsARecoveryThatPrecedesADebt() throws Exception {
        history.writer.recordRefund(paid.bytes(), false);
        history.reverseSettledSpend(paid);
        setRecoveryKey(history.merchant, history.merchant, recoveryKey);
        history.sealUntilOpen(5);
        recoverOwner(history.merchant);
        transfer(recoveryId, history.merchant, newOwner, 100);

        expectViolations(Check.DEBT_EVADED);
    }

    /** A freeze does not cover the lock, which is older than the compliance key. */
    @ParameterizedTest
    @CsvSource({"true, false, true", "true, true, false", "false, false, false"})
    void reportsARecalledLockThatOutlivesItsFallbackTime(boolean isRecovered, boolean isReclaimed, boolean isViolation)
            throws Exception {
        if (isRecovered) {
            setRecoveryKey(lock.owner(), lock.owner(), recoveryKey);
            recoverOwner(lock.owner());
        } else {
            setFrozen(complianceKey, lock.owner(), true);
        }
        history.sealUntilOpen(TestHistory.FALLBACK_HEIGHT);
        if (isReclaimed) {
            history.reclaimLock(lock, 900);
        }

        expectViolationIf(isViolation, Check.RECALL_INCOMPLETE);
    }

    @ParameterizedTest
    @CsvSource({"6, false", "7, true"})
    void reportsCoinsThatStayInARecalledLock(long lastHeight, boolean isViolation) throws Exception {
        freezeNewLock();
        for (long height = 4; height <= lastHeight; height++) {
            history.writer.recordSeal(height, height * TestLedger.INTERVAL_MILLIS);
        }
        history.sealUntilOpen(lastHeight);

        expectViolationIf(isViolation, Check.RECALL_INCOMPLETE);
    }

    @ParameterizedTest
    @CsvSource({"10000, true, false", "10001, true, true", "10000, false, false", "10001, false, true"})
    void reportsAThiefWhoPaysLongAfterTheOrder(long delayMillis, boolean isAccepted, boolean isViolation)
            throws Exception {
        TestSpend spend = history.createSpend(freezeNewLock(), 0, 50);
        history.writer.recordSeal(5, 50_000);
        history.sealUntilOpen(6);
        history.writer.recordSubmission(spend.bytes(), 50_000 + delayMillis, isAccepted);
        history.ledger.addEntry(1, SETTLED, FIRST_QUORUM, spend.bytes());
        history.ledger.addEntry(40, history.merchant, 50, 6 + WINDOW_BATCHES);

        expectViolationIf(isViolation, Check.RESTRICTED_OWNER_PAID);
    }

    /** Creates the lock in batch 4, and freezes its owner in batch 5. */
    private TestLock freezeNewLock() throws Exception {
        history.sealUntilOpen(4);
        TestLock created = history.fundLock(100, 500);
        history.sealUntilOpen(5);
        setFrozen(complianceKey, created.owner(), true);
        return created;
    }

    private void setRecoveryKey(TestKey signer, TestKey subject, TestKey key) {
        history.ledger.addEntry(28, history.createHash(), signer, 48, subject, key, 0);
    }

    private void recoverOwner(TestKey subject) {
        history.ledger.addEntry(28, recoveryId, recoveryKey, 49, subject, newOwner);
    }

    private void setFrozen(TestKey signer, TestKey subject, boolean isFrozen) {
        history.ledger.addEntry(28, history.createHash(), signer, 51, subject, isFrozen ? 1 : 0);
    }

    private void transfer(Bytes32 operationId, TestKey payer, TestKey payee, long amount) {
        history.ledger.addEntry(3, operationId, payer, payee, amount);
        history.ledger.addEntry(32, payee, amount);
    }
}
