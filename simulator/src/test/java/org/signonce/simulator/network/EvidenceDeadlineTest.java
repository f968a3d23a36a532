package org.signonce.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.OverlapMethods;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.runtime.simulated.Message;
import org.signonce.simulator.SeedRunner;

/** Evidence is published within 5 s while random faults hit every gateway, watchtower and ledger node in turn. */
@Tag("slow")
class EvidenceDeadlineTest {
    private static final int SEED_COUNT = Integer.getInteger("signonce.evidenceSeeds", 12);
    private static final int MAX_MUTATION_SEEDS = 60;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldPublishEvidenceInTimeWithAnyOneNodeDown(boolean hasShortVoteRetention) {
        SeedRunner.Report report = SeedRunner.runSeeds(
                seed -> runSeed(seed, "(gateway|watchtower|ledger)-.*", hasShortVoteRetention, _ -> false),
                0,
                SEED_COUNT,
                Runtime.getRuntime().availableProcessors(),
                _ -> {});

        assertThat(report.failuresBySeed()).isEmpty();
        assertThat(report.counters())
                .containsKeys("evidence_deadlines", "fault.kill", "fault.power_loss", "fault.pause", "fault.partition")
                .containsKeys("outage.gateway-0", "outage.gateway-1", "outage.gateway-2")
                .containsKeys("outage.watchtower-0", "outage.watchtower-1", "outage.ledger-0-0", "outage.ledger-0-1");
    }

    /** Each defect is harmless until the other node of the pair is down. Even seeds run fastest. */
    @ParameterizedTest
    @CsvSource({
        "gateway, watchtower-0, watchtower-1",
        "gateway, watchtower-1, watchtower-0",
        "watchtower, ledger-0-0, ledger-0-1",
        "watchtower, ledger-0-1, ledger-0-0"
    })
    void shouldFindLateEvidenceIfOneNodeOfAPairIsNotAsked(String callerPrefix, String ignoredHost, String failingHost) {
        boolean hasShortVoteRetention = ignoredHost.startsWith("ledger");
        Predicate<Message> isDropped = message -> message.source().host().startsWith(callerPrefix)
                && message.destination().host().equals(ignoredHost)
                && Stream.of(WatchtowerMethods.REPORT_VOTES, OverlapMethods.FIND_OVERLAPS, LedgerMethods.FIND_CONFLICTS)
                        .anyMatch(message::hasMethod);

        assertThatThrownBy(() -> LongStream.range(0, MAX_MUTATION_SEEDS)
                        .map(index -> 2 * index)
                        .forEach(seed -> runSeed(seed, failingHost, hasShortVoteRetention, isDropped)))
                .hasMessageContaining("P2: no evidence 5 s after");
    }

    /** Odd seeds have 2k - n colluders at 5-of-7, whose guarantors do not follow the ledger, and even seeds at 3-of-5. */
    private static Map<String, Long> runSeed(
            long seed, String targetPattern, boolean hasShortVoteRetention, Predicate<Message> isDropped) {
        var scenario = new NetworkScenario(
                seed % 2 == 0
                        ? new NetworkScenario.Operators(3, 5, 1, 1, NetworkScenario.Behavior.EQUIVOCATING)
                        : new NetworkScenario.Operators(5, 7, 1, 3, NetworkScenario.Behavior.EQUIVOCATING),
                new NetworkScenario.Settings(
                        /* gatewayGroupCount= */ 1,
                        /* ledgerPartitionCount= */ 1,
                        /* confirmationDepth= */ 1,
                        NetworkScenario.LONG_LOCK_LIFETIME_MILLIS,
                        NetworkScenario.ACCEPT_MARGIN_MILLIS,
                        /* hasSmallBonds= */ false,
                        /* askAllGuarantors= */ seed % 4 < 2),
                List.of(FaultKind.KILL, FaultKind.POWER_LOSS, FaultKind.PAUSE, FaultKind.PARTITION),
                /* faultGapMillis= */ 2_000);
        return NetworkSimulation.runScenario(seed, _ -> scenario, testbed -> {
            testbed.areFaultsSequential = true;
            testbed.hasShortVoteRetention = hasShortVoteRetention;
            testbed.faultTargetNames = testbed.hosts.stream()
                    .map(host -> host.machine.getEndpoint().host())
                    .filter(name -> name.matches(targetPattern))
                    .collect(Collectors.toSet());
            testbed.simulation.getNetwork().dropMessages(isDropped);
        });
    }
}
