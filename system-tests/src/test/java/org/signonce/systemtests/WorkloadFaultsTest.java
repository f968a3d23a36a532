package org.signonce.systemtests;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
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

    @Test
    void shortOutageFailsTapsWithoutAViolation() throws Exception {
        new ShortWorkload("outage", "{\"nodes_per_operator\": 1}")
                .assertNoViolation(directory, "fault.partition history.failed_honest_taps");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            fallback    | fault.clock_step fault.ledger_stall history.reclaims | {"nodes_per_operator": 1}
            split-votes | races fault.kill fault.pause fault.empty_disk | {"nodes_per_operator": 3, "ledger_partitions": 1}
            chaos       | conflict_probes | {"operators": 3, "committee_size": 3, "threshold": 2}
            metro-chaos | captures history.holds_captured | {"operators": 3, "committee_size": 3, "threshold": 2}
            mixed       | double_spends history.max_convicted_operators | {"operators": 5, "committees": 1, "nodes_per_operator": 3, "ledger_partitions": 2}
            """)
    void shortFormHasNoViolation(String name, String expectedCounters, String topology) throws Exception {
        new ShortWorkload(name, topology).expectAcceptance().assertNoViolation(directory, expectedCounters);
    }
}
