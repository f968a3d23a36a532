package org.signonce.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.runtime.simulated.Message;
import org.signonce.simulator.SeedRunner;

@Tag("slow")
class NetworkSimulationTest {
    private static final int MAX_MUTATION_SEEDS = 200;
    private static final NetworkScenario COLLUDING = NetworkScenario.createScripted(
            1, NetworkScenario.Behavior.EQUIVOCATING, NetworkScenario.LONG_LOCK_LIFETIME_MILLIS);

    @Test
    void shouldKeepEveryPromiseUnderRandomFaults() {
        SeedRunner.Report report = SeedRunner.runSeeds(
                NetworkSimulation::runSeed, 0, 24, Runtime.getRuntime().availableProcessors(), _ -> {});

        assertThat(report.failuresBySeed()).isEmpty();
        assertThat(report.counters())
                .containsKeys("tap.accepted", "tap.timed_out", "refusal.conflict", "refusal.lock_expired")
                .containsKeys("failed_tap.returned", "certificate.claimed", "evidence", "intents_recovered")
                .containsKeys("refund.refunded", "refund.insufficient_funds", "withdrawal.applied", "reversal_debts")
                .containsKeys("final_reversal.voided", "final_reversal.refund_due", "replayed_reversals")
                .containsKeys("respends", "partial_payments", "dilutions", "acquirer_change.already_registered")
                .containsKeys("reversal_key_revocations", "reversal_key_rotations", "extended_reserves")
                .containsKeys("after_restart.accepted", "after_restart.pending")
                .containsKeys(Arrays.stream(FaultKind.values())
                        .map(kind -> "fault." + kind.name().toLowerCase(Locale.ROOT))
                        .toArray(String[]::new));
    }

    /** Two devices of a wallet sign the same coins, and a colluder withholds its statement. */
    @Test
    void shouldReturnOrExcuseTheCoinsOfTwoDevicesAtFourOfFive() {
        assertThat(NetworkSimulation.runSeed(5_200_255)).containsKey("failed_tap.returned");
    }

    @Test
    void shouldRepeatARunFromItsSeed() {
        assertThat(NetworkSimulation.runSeed(3)).containsKey("trace_checksum").isEqualTo(NetworkSimulation.runSeed(3));
    }

    /** The monitors must be able to fail: a role whose disk forgets what it confirmed breaks a promise. */
    @ParameterizedTest
    @CsvSource({"guarantor, P1", "terminal, P4"})
    void shouldFindAViolationWhenARoleRollsBackAllItsDisks(String hostPrefix, String promise) {
        assertThat(LongStream.range(0, MAX_MUTATION_SEEDS).anyMatch(seed -> {
                    try {
                        NetworkSimulation.runModified(seed, testbed -> scheduleRollback(testbed, hostPrefix));
                        return false;
                    } catch (AssertionError failure) {
                        return failure.getMessage().contains(promise + ":");
                    }
                }))
                .isTrue();
    }

    @Test
    void shouldFindAFailedTapWhoseMoneyIsLate() {
        assertThatThrownBy(() -> NetworkSimulation.runModified(
                        0,
                        testbed -> testbed.simulation
                                .getNetwork()
                                .dropMessages(message -> message.hasMethod(GatewayMethods.REVERSE_PAYMENTS)
                                        || (message.hasMethod(GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE)
                                                && message.source().host().startsWith("wallet")))))
                .hasMessageContaining("P4: the money of the failed spend");
    }

    /** The deadlines run during the outage, because the scenario has no random faults. */
    @ParameterizedTest
    @ValueSource(strings = {"gateway-1", "guarantor-3-0"})
    void shouldMeetTheDeadlinesWithOneNodeDown(String hostName) {
        assertThat(NetworkSimulation.runScenario(1, _ -> COLLUDING, testbed -> testbed.stoppedHostName = hostName))
                .containsKeys("evidence_deadlines", "failed_tap.returned");
    }

    @Test
    void shouldFindAnEquivocationWithoutEvidenceAfterTheFirstConviction() {
        assertThatThrownBy(() -> LongStream.rangeClosed(1, 10)
                        .forEach(seed -> NetworkSimulation.runScenario(
                                seed,
                                _ -> COLLUDING,
                                testbed -> testbed.simulation
                                        .getNetwork()
                                        .dropMessages(message -> message.destination()
                                                        .host()
                                                        .equals("subscriber")
                                                && testbed.counters.toMap().getOrDefault("evidence", 0L) >= 3))))
                .hasMessageContaining("P2: no evidence 5 s after");
    }

    @Test
    void shouldFindSplitCoinsThatAreNotReleased() {
        assertThatThrownBy(() -> LongStream.range(0, 20)
                        .forEach(seed -> NetworkSimulation.runScenario(
                                seed,
                                _ -> COLLUDING.withColluders(0).withFaults(FaultKind.SITE_LOSS),
                                testbed -> testbed.simulation
                                        .getNetwork()
                                        .dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_RELEASES)))))
                .hasMessageMatching("(?s).*P4: the money of the failed spend .*: coin .*");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldMeetTheDeadlinesDuringOverlappingFaults(long seed) {
        assertThat(runWithOverlappingFaults(seed, _ -> false))
                .containsKeys("evidence_deadlines", "failed_tap.returned", "fault.power_loss", "fault.pause");
    }

    @Test
    void shouldFindMissingEvidenceDuringOverlappingFaults() {
        assertThatThrownBy(() -> runWithOverlappingFaults(
                        1, message -> message.destination().host().equals("subscriber")))
                .hasMessageContaining("P2: no evidence 5 s after");
    }

    @Test
    void shouldPublishEvidenceInTimeWhileFaultsHitTheLedgerAndEveryHonestOperator() {
        assertThat(runWithOverlappingFaults(1, "gateway-1|watchtower-0|ledger-.*|guarantor-[1-9].*", _ -> false))
                .containsKey("evidence_deadlines");
    }

    private static Map<String, Long> runWithOverlappingFaults(long seed, Predicate<Message> isDropped) {
        return runWithOverlappingFaults(seed, "gateway-1|watchtower-0|guarantor-3-[01]", isDropped);
    }

    private static Map<String, Long> runWithOverlappingFaults(
            long seed, String targetPattern, Predicate<Message> isDropped) {
        var scenario = new NetworkScenario(
                COLLUDING.operators(),
                COLLUDING.settings(),
                List.of(
                        FaultKind.KILL,
                        FaultKind.POWER_LOSS,
                        FaultKind.PAUSE,
                        FaultKind.PARTITION,
                        FaultKind.ONE_WAY_PARTITION,
                        FaultKind.SLOW_DISK,
                        FaultKind.CLOCK_STEP),
                /* faultGapMillis= */ 300);
        return NetworkSimulation.runScenario(seed, _ -> scenario, testbed -> {
            testbed.faultTargetNames = testbed.hosts.stream()
                    .map(host -> host.machine.getEndpoint().host())
                    .filter(name -> name.matches(targetPattern))
                    .collect(Collectors.toSet());
            testbed.simulation.getNetwork().dropMessages(isDropped);
        });
    }

    private static void scheduleRollback(Testbed testbed, String hostPrefix) {
        for (Host host : testbed.hosts) {
            if (host.machine.getEndpoint().host().startsWith(hostPrefix)) {
                testbed.simulation.schedule(Duration.ofSeconds(8), () -> {
                    var backup = host.machine.getDisk().copyDurable();
                    testbed.simulation.schedule(Duration.ofSeconds(5), () -> {
                        host.machine.losePower();
                        host.machine.replaceDisk(backup);
                    });
                });
            }
        }
    }
}
