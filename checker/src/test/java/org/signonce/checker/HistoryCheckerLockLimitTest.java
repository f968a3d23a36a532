package org.signonce.checker;

import static org.signonce.checker.TestEncoder.encodeFields;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.checker.TestEncoder.TestKey;
import org.signonce.checker.TestHistory.TestSpend;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.DomainHasher;

/** Batch 2 sets the largest lock to 100. */
class HistoryCheckerLockLimitTest extends HistoryMutation {
    @BeforeEach
    void setLimit() {
        history.ledger.addEntry(39, history.createKey(), 24, 100);
    }

    @ParameterizedTest
    @CsvSource({"3, 101, false", "4, 100, false", "4, 101, true"})
    void reportsALockAboveTheLimitOnceEveryPartitionHasIt(long height, long amount, boolean isViolation)
            throws Exception {
        history.sealUntilOpen(height);
        history.fundLock(100, amount);
        expectViolationIf(isViolation, Check.LOCK_ABOVE_LIMIT);
    }

    @Test
    void acceptsASplitTransfer() throws Exception {
        settleSplitTransfer(100, 50);
        expectViolations();
    }

    @Test
    void reportsASplitIntoOtherLocks() throws Exception {
        settleSplitTransfer(90, 60);
        expectViolations(Check.CREDIT_MISMATCH, Check.LOCK_NOT_CERTIFIED);
    }

    private void settleSplitTransfer(long firstAmount, long secondAmount) throws Exception {
        history.sealUntilOpen(4);
        TestKey recipient = history.createKey();
        byte[] payee = encodeFields(2, TestHistory.encodeTerms(recipient));
        TestSpend spend = history.createSpendToPayee(lock, 100, 150, payee);
        history.ledger.addEntry(1, TestHistory.SETTLED, TestHistory.FIRST_QUORUM, spend.bytes());
        history.ledger.addEntry(25, spend.id(), payee, 150, 100);
        Bytes32 secondId = new DomainHasher(TestLedger.NETWORK_ID)
                .computeHash("ledger/funding", ByteBuffer.wrap(encodeFields(spend.id(), 1)));
        history.certifyLock(recipient, firstAmount, spend.id());
        history.certifyLock(recipient, secondAmount, secondId);
    }
}
