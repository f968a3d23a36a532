package org.signonce.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.simulator.SeedRunner;

@Tag("slow")
class LockLimitSimulationTest {
    @Test
    void shouldKeepEveryCoinAndCreateNoLargerLockUnderRandomFaults() {
        SeedRunner.Report report = SeedRunner.runSeeds(
                NetworkSimulation::runLockLimitSeed, 0, 6, Runtime.getRuntime().availableProcessors(), _ -> {});

        assertThat(report.failuresBySeed()).isEmpty();
        assertThat(report.counters()).containsKeys("limited_locks", "split_transfers");
    }
}
