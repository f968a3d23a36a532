package org.signonce.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.simulator.SeedRunner;

@Tag("slow")
class BankSimulationTest {
    @Test
    void shouldApplyEachReferenceOnceUnderRandomFaults() {
        SeedRunner.Report report = SeedRunner.runSeeds(
                NetworkSimulation::runBankSeed, 0, 6, Runtime.getRuntime().availableProcessors(), _ -> {});

        assertThat(report.failuresBySeed()).isEmpty();
        assertThat(report.counters())
                .containsKeys("mint.applied", "mint.already_applied", "mint.reference_reused")
                .containsKeys("mint.cap_exceeded", "mint.unauthorized")
                .containsKeys("redemption.applied", "redemption.already_applied", "redemption.reference_reused")
                .containsKey("redemption.insufficient_funds");
    }
}
