package org.signonce.systemtests;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The workloads that {@link WorkloadAttacksTest} leaves out. They have their own class so that another JVM runs them. */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class WorkloadFaultsTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            outage      | fault.partition  | {"nodes_per_operator": 1}
            fallback    | fault.clock_step | {"nodes_per_operator": 1}
            split-votes | races            | {"nodes_per_operator": 3, "ledger_partitions": 1}
            chaos       | history.taps     | {"operators": 3, "committee_size": 3, "threshold": 2}
            mixed       | double_spends    | {"operators": 5, "committees": 1, "nodes_per_operator": 3, "ledger_partitions": 2}
            """)
    void shortFormHasNoViolation(String name, String expectedCounter, String topology) throws Exception {
        new ShortWorkload(name, topology).assertNoViolation(directory, expectedCounter);
    }
}
