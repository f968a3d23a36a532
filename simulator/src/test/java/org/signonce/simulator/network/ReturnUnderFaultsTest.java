package org.signonce.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.api.guarantor.GuarantorMethods;

/** The deadline of failed taps while overlapping faults hit the ledger, the gateways and every operator. */
@Tag("slow")
class ReturnUnderFaultsTest {
    private static final long SEED_COUNT = Long.getLong("signonce.seedCount", 6);

    @Test
    void shouldReturnFailedTapsWithinFifteenAvailableBatches() {
        long checkedCount = LongStream.range(0, SEED_COUNT)
                .map(seed -> runSeed(seed, _ -> {}).getOrDefault("deadlines_during_faults", 0L))
                .sum();

        assertThat(checkedCount).isGreaterThan(SEED_COUNT);
    }

    /** Returns resume 6 s after the last fault, so only a deadline that runs during them can fail. */
    @Test
    void shouldFindReturnsThatWaitForTheEndOfTheFaults() {
        Consumer<Testbed> defect = testbed -> testbed.simulation
                .getNetwork()
                .dropMessages(message -> (message.hasMethod(GuarantorMethods.MARK_REVERSED)
                                || message.hasMethod(GuarantorMethods.REQUEST_STATEMENTS))
                        && !testbed.faultHistory.isHealthySince(testbed.simulation.getNowNanos()
                                + FaultHistory.RECOVERY_TIME.minusSeconds(6).toNanos()));

        assertThatThrownBy(() -> LongStream.range(0, SEED_COUNT).forEach(seed -> runSeed(seed, defect)))
                .hasMessageContaining("P4: the money of the failed spend");
    }

    private static Map<String, Long> runSeed(long seed, Consumer<Testbed> defect) {
        NetworkScenario scripted = NetworkScenario.createScripted(
                1, NetworkScenario.Behavior.HONEST, NetworkScenario.LONG_LOCK_LIFETIME_MILLIS);
        var scenario = new NetworkScenario(
                scripted.operators(),
                scripted.settings(),
                List.of(FaultKind.KILL, FaultKind.POWER_LOSS, FaultKind.PAUSE, FaultKind.SLOW_DISK),
                /* faultGapMillis= */ 1_500);
        return NetworkSimulation.runScenario(seed, _ -> scenario, defect.andThen(testbed -> {
            testbed.faultTargetNames = testbed.hosts.stream()
                    .map(host -> host.machine.getEndpoint().host())
                    .filter(name -> name.matches("(ledger|gateway|guarantor)-.*"))
                    .collect(Collectors.toSet());
            // Otherwise few taps would fail.
            testbed.simulation
                    .getNetwork()
                    .dropMessages(message ->
                            message.hasMethod(GuarantorMethods.VOTE) && testbed.faultHistory.hasActiveFault());
        }));
    }
}
