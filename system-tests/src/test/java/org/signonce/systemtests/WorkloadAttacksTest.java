package org.signonce.systemtests;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a {@link ShortWorkload} of each workload in docs/guarantees.md that needs one node per operator. */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class WorkloadAttacksTest {
    private static final String TOPOLOGY = "{\"nodes_per_operator\": 1}";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            races        | races invalid_spends replays
            equivocation | double_spends history.max_convicted_operators fault.kill
            collusion    | double_spends resubmissions history.max_convicted_operators fault.kill
            coin-reuse   | coin_reuse fault.kill
            claims       | partial_overlaps history.max_convicted_operators
            offline      | history.deferred_taps offline_gates.proofs
            """)
    void shortFormHasNoViolation(String name, String expectedCounters) throws Exception {
        new ShortWorkload(name, TOPOLOGY).expectAcceptance().assertNoViolation(directory, expectedCounters);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            overload                      | retries
            recovery/unthrottled-overload | retries flood_requests
            """)
    void shortOverloadHasNoViolation(String name, String expectedCounters) throws Exception {
        new ShortWorkload(name, TOPOLOGY)
                .expectAcceptance()
                .limitCapacity()
                .assertNoViolation(directory, "refusal.overloaded history.failed_honest_taps " + expectedCounters);
    }

    /** As in the file, the watchtowers stop only after the first evidence is due, and return over 5 s before the ledger. */
    @Test
    void shortConvictionsHaveNoViolation() throws Exception {
        new ShortWorkload("convictions", TOPOLOGY)
                .rescheduleFault(0, 2, 19_000)
                .rescheduleFault(1, 8, 5_000)
                .rescheduleFault(2, 8, 5_000)
                .rescheduleFault(3, 9, 100)
                .rescheduleFault(4, 11, 100)
                .expectAcceptance()
                .assertNoViolation(
                        directory, "double_spends history.max_convicted_operators fault.kill fault.empty_disk");
    }
}
