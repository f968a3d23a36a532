package org.signonce.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.checker.TestHistory.FIRST_QUORUM;
import static org.signonce.checker.TestHistory.SETTLED;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.checker.TestHistory.TestSpend;
import org.signonce.checker.history.DeferredEvent;
import org.signonce.checker.wire.LedgerEntry.StatedRecord;

/** Deferred taps: {@code next}, whose coins are free, and {@code conflicting}, of which one coin is spent. */
class HistoryCheckerDeferredTest extends HistoryMutation {
    private static final long CONSENT_END_MILLIS = 4 * TestLedger.INTERVAL_MILLIS;

    @Test
    void acceptsACollectedFareAndAProvenLoss() throws Exception {
        recordEvents(next, DeferredEvent.DEFERRED_HONEST);
        history.settleSpend(next, SETTLED, FIRST_QUORUM);
        recordEvents(
                history.createSpend(lock, 0, 7),
                DeferredEvent.DEFERRED_CHEATING,
                DeferredEvent.LOST,
                DeferredEvent.PROVEN);

        assertThat(expectViolations().counts())
                .containsEntry("deferred_taps", 2L)
                .containsEntry("deferred_lost_value", 7L);
    }

    @Test
    void reportsAnHonestFareThatStaysUncollected() throws Exception {
        recordEvents(next, DeferredEvent.DEFERRED_HONEST, DeferredEvent.PENDING);

        expectViolations(Check.DEFERRED_TAP_UNPAID);
    }

    @Test
    void reportsATerminalThatReversesADeferredTap() throws Exception {
        recordEvents(next, DeferredEvent.DEFERRED_HONEST, DeferredEvent.LOST);
        history.voidSpend(next);

        expectViolations(Check.DEFERRED_TAP_UNPAID);
    }

    @ParameterizedTest
    @CsvSource({"3, true", "4, false"})
    void reportsAReleaseBeforeTheConsentEnds(long height, boolean isViolation) throws Exception {
        recordEvents(next, DeferredEvent.DEFERRED_HONEST, DeferredEvent.LOST);
        history.sealUntilOpen(height);
        Object[] denials = IntStream.range(0, 3)
                .mapToObj(member -> TestEncoder.encodeFields(member, 1, 100, 50, StatedRecord.RELEASED))
                .toArray();
        history.ledger.addEntry(24, lock.id(), 0, lock.owner(), 1, 100, 50, 3, TestEncoder.encodeFields(denials));
        history.ledger.addEntry(32, lock.owner(), 50);

        expectViolationIf(isViolation, Check.DEFERRED_TAP_UNPAID);
    }

    @Test
    void reportsALostTapThatItsTerminalCountsAsCollected() throws Exception {
        recordEvents(conflicting, DeferredEvent.DEFERRED_CHEATING);

        expectViolations(Check.DEFERRED_REPORT_FALSE);
    }

    @Test
    void reportsAPaidTapThatItsTerminalCountsAsLost() throws Exception {
        recordEvents(next, DeferredEvent.DEFERRED_HONEST, DeferredEvent.LOST);
        history.settleSpend(next, SETTLED, FIRST_QUORUM);

        expectViolations(Check.DEFERRED_REPORT_FALSE);
    }

    @Test
    void reportsADoubleSpendWithoutItsProof() throws Exception {
        recordEvents(conflicting, DeferredEvent.DEFERRED_CHEATING, DeferredEvent.LOST);

        expectViolations(Check.DOUBLE_SPEND_MISREPORTED);
    }

    @Test
    void reportsAProofAgainstAnHonestOwner() throws Exception {
        recordEvents(next, DeferredEvent.DEFERRED_HONEST, DeferredEvent.PROVEN);
        history.settleSpend(next, SETTLED, FIRST_QUORUM);

        expectViolations(Check.DOUBLE_SPEND_MISREPORTED);
    }

    private void recordEvents(TestSpend spend, DeferredEvent... events) {
        for (DeferredEvent event : events) {
            history.writer.recordDeferredTap(spend.bytes(), event, CONSENT_END_MILLIS);
        }
    }
}
