package org.signonce.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.simulator.SeedRunner;

@Tag("slow")
class OwnerSimulationTest {
    @Test
    void shouldRecoverAndFreezeOwnersUnderRandomFaults() {
        SeedRunner.Report report = SeedRunner.runSeeds(
                NetworkSimulation::runOwnerSeed, 0, 6, Runtime.getRuntime().availableProcessors(), _ -> {});

        assertThat(report.failuresBySeed()).isEmpty();
        assertThat(report.counters())
                .containsKeys(
                        "recovered_amount",
                        "thief.certificates",
                        "thief.refused_debits",
                        "wallet.frozen",
                        "wallet.recovered",
                        "certificate.settled_to_account");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldEmptyTheLocksWithoutFaultsAndDuringShardMoves(boolean movesShards) {
        NetworkScenario scenario = NetworkScenario.createScripted(
                        1, NetworkScenario.Behavior.HONEST, NetworkScenario.LONG_LOCK_LIFETIME_MILLIS)
                .withQuorum(5, 7);

        Map<String, Long> counters = NetworkSimulation.runScenario(
                1,
                _ -> new NetworkScenario(
                        scenario.operators(),
                        scenario.settings(),
                        movesShards ? List.of(FaultKind.RECONFIGURATION) : List.of(),
                        300),
                testbed -> {
                    testbed.hasHotel = true;
                    testbed.hasSupportDesk = true;
                });

        assertThat(counters.get("recovered_amount")).isPositive();
        assertThat(counters.containsKey("recall_deadlines")).isEqualTo(!movesShards);
    }
}
