package org.signonce.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.simulator.SeedRunner;

@Tag("slow")
class HoldSimulationTest {
    @Test
    void shouldCloseEachHoldOnceUnderRandomFaults() {
        SeedRunner.Report report = SeedRunner.runSeeds(
                NetworkSimulation::runHoldSeed, 0, 6, Runtime.getRuntime().availableProcessors(), _ -> {});

        assertThat(report.failuresBySeed()).isEmpty();
        assertThat(report.counters())
                .containsKeys("hold.captured", "hold.canceled", "hold.expired", "capture.captured", "capture.canceled")
                .containsKeys(
                        "capture.hold_captured",
                        "capture.hold_canceled",
                        "capture.hold_expired",
                        "capture.capture_id_reused");
    }
}
