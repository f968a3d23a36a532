package org.signonce.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.checker.TestHistory.FIRST_QUORUM;
import static org.signonce.checker.TestHistory.SETTLED;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.checker.TestHistory.TestLock;
import org.signonce.checker.TestHistory.TestSpend;
import org.signonce.checker.history.TapOutcome;

/** A correct history, to which each test adds one flaw and then expects exactly the violations that describe it. */
@Timeout(60)
abstract class HistoryMutation {
    @TempDir
    Path directory;

    @TempDir
    Path workersDirectory;

    TestHistory history;
    TestLock lock;
    /** Coins [0, 100), accepted and settled in batch 2 with {@code FIRST_QUORUM}. */
    TestSpend paid;
    /** Coins [99, 149), which overlap {@code paid} by one coin. Not recorded. */
    TestSpend conflicting;
    /** Coins [100, 150), which adjoin {@code paid}. Not recorded. */
    TestSpend next;

    @BeforeEach
    void buildCorrectHistory() throws Exception {
        history = new TestHistory(directory);
        lock = history.fundLock();
        history.sealUntilOpen(2);
        paid = history.createSpend(lock, 0, 100);
        conflicting = history.createSpend(lock, 99, 50);
        next = history.createSpend(lock, 100, 50);
        history.recordTap(paid, TapOutcome.ACCEPTED);
        history.settleSpend(paid, SETTLED, FIRST_QUORUM);
    }

    CheckReport expectViolations(Check... expected) throws Exception {
        CheckReport report = history.check();
        // The history pays from its lock one batch after the funding, which only a depth of 1 permits.
        Stream<Check> implied = history.confirmationDepth > 1 ? Stream.of(Check.UNCONFIRMED_LOCK_SPENT) : Stream.of();
        assertThat(report.violations().stream().map(Violation::code).distinct())
                .as("%s", report.violations())
                .containsExactlyInAnyOrderElementsOf(Stream.concat(Arrays.stream(expected), implied)
                        .map(Check::getCode)
                        .toList());
        CheckReport distributed = DistributedCheck.checkOnWorkers(directory, workersDirectory, 3, 0);
        assertThat(distributed)
                .usingRecursiveComparison()
                .ignoringFields("violations")
                .isEqualTo(report);
        return report;
    }

    CheckReport expectViolationIf(boolean isViolation, Check check) throws Exception {
        return isViolation ? expectViolations(check) : expectViolations();
    }

    byte[] getOperatorKey(int index) {
        return history.operators.get(index).encode();
    }
}
