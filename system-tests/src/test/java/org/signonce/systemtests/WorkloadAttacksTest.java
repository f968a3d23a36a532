package org.signonce.systemtests;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a {@link ShortWorkload} of each workload in docs/guarantees.md that needs one node per operator. */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class WorkloadAttacksTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "races, races",
        "equivocation, double_spends",
        "collusion, resubmissions",
        "coin-reuse, coin_reuse",
        "claims, partial_overlaps",
        "convictions, double_spends",
        "overload, history.taps",
        "recovery/unthrottled-overload, flood_requests"
    })
    void shortFormHasNoViolation(String name, String expectedCounter) throws Exception {
        new ShortWorkload(name, "{\"nodes_per_operator\": 1}").assertNoViolation(directory, expectedCounter);
    }
}
