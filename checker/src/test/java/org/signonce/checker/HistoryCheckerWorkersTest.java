package org.signonce.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.checker.TestHistory.TestLock;
import org.signonce.checker.TestHistory.TestSpend;
import org.signonce.checker.history.HistorySplitter;
import org.signonce.checker.history.TapOutcome;

/** What only a history on several workers can get wrong. {@link HistoryMutation} checks every other flaw on three. */
class HistoryCheckerWorkersTest extends HistoryMutation {
    @Test
    void findsOneLostPaymentAmongManyThatSpillToDisk() throws Exception {
        for (int lockIndex = 0; lockIndex < 50; lockIndex++) {
            TestLock funded = history.fundLock();
            history.ledger.sealBatch();
            for (int offset = 0; offset < 400; offset++) {
                TestSpend spend = history.createSpend(funded, offset, 1);
                history.recordTap(spend, TapOutcome.ACCEPTED);
                if (lockIndex != 20 || offset != 7) {
                    history.settleSpend(spend, TestHistory.SETTLED, TestHistory.FIRST_QUORUM);
                }
            }
        }

        CheckReport report = expectViolations(Check.TIMELY_SPEND_UNSETTLED);

        assertThat(report.unsettled()).isEqualTo(1);
        assertThat(report.counts()).containsEntry("taps", 20_001L);
        assertThat(HistoryChecker.check(directory, 0)).isEqualTo(report);
    }

    @Test
    void reportsABatchThatNoWorkerExported() throws Exception {
        history.sealUntilOpen(3);
        history.fundLock();
        history.ledger.unexportedHeight = 3;

        assertThat(expectViolations(Check.CONTENT_MISMATCH).counts()).containsEntry("violation.content_mismatch", 1L);
    }

    @Test
    void rejectsAPageThatTwoWorkersExported() throws Exception {
        history.check();
        try (HistoryChecker checker = HistoryChecker.routeHistory(directory)) {
            assertThatThrownBy(() -> checker.checkShare(0, 2, (_, bucket) -> checker.readBucket(bucket)))
                    .hasMessageContaining("recorded twice");
        }
    }

    @Test
    void failsIfAnotherWorkersEventsAreUnavailable() throws Exception {
        history.check();
        List<Path> parts = List.of(workersDirectory.resolve("first"), workersDirectory.resolve("second"));
        HistorySplitter.splitHistory(directory, parts);
        try (HistoryChecker first = HistoryChecker.routeHistory(parts.get(0));
                HistoryChecker second = HistoryChecker.routeHistory(parts.get(1))) {
            assertThatThrownBy(() -> first.checkShare(0, 2, (_, bucket) -> {
                        if (bucket == 100) {
                            throw new IOException("connection reset");
                        }
                        return second.readBucket(bucket);
                    }))
                    .isInstanceOf(IOException.class)
                    .hasMessage("connection reset");
        }
    }
}
