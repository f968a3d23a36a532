package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.gateway.TerminalFleet.Interval;
import org.signonce.protocol.TestNetwork;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedMachine;

/**
 * One lane of a 36-of-60 committee in three sites, on hosts that withhold CPU time. No machine lacks capacity, so a refusal could only fail
 * a tap. One operator is dead, two are slow, and three refuse every request, as convicted ones are never asked.
 */
@Tag("slow")
class StarvedLaneTest {
    private static final int SITE_COUNT = 3;
    private static final int RATE_PER_SECOND = 600;
    private static final double BURST_LOAD = 1.3;
    private static final double WITHHELD_SHARE = 0.5;

    /** The least limit is scaled down with the rate. */
    private final GatewayFixture fixture =
            new GatewayFixture(1, Map.of("min_payments_in_flight", 2), 1, new TestNetwork(1, 36, 60));

    private final TerminalFleet fleet = createFleet();
    private final List<WithholdingHost> hosts = new ArrayList<>();

    @Test
    void starvedOperatorsFailNoTap() {
        starveOperators(6, 8, 10, 13, 15, 17, 21, 23, 28, 32, 36, 40, 44, 49, 53);

        Interval starved = runBurst(4);

        assertThat(starved.getSuccessRatio()).isEqualTo(1);
        assertThat(starved.getLatencyMillis(0.99)).isLessThan(125);
    }

    @Test
    void starvedGatewaysFailFewTapsAndReturnToTheCalmLatency() {
        starveOperators(7, 11, 18, 26, 34, 45);
        fixture.gatewayMachines.forEach(this::starveMachine);
        Interval starved = fleet.runLoad(BURST_LOAD, 6);

        hosts.forEach(WithholdingHost::stopWithholding);
        fleet.runLoad(1, 1);
        Interval recovered = runBurst(1);

        assertThat(starved.getSuccessRatio()).isGreaterThan(0.99);
        assertThat(recovered.getSuccessRatio()).isEqualTo(1);
        assertThat(recovered.getLatencyMillis(0.99)).isLessThan(100);
    }

    @Test
    void oneDeadAndOneSlowPeerThrottleNothing() {
        fixture.gatewayMachines.get(0).losePower();
        starveMachine(fixture.gatewayMachines.get(2));
        fixture.gatewayMachines.get(2).setDiskLatency(DelayRange.ofMillis(5, 15));
        fleet.runLoad(BURST_LOAD, 2);

        double successRatio = runBurst(4).getSuccessRatio();

        assertThat(successRatio).isGreaterThan(0.94);
        expectFailure(
                "taps time out while the only outbox peer of a single lane is starved",
                () -> assertThat(successRatio).isGreaterThan(0.97));
    }

    @Test
    void silenceOfOneSitesOperatorsFailsNoTap() {
        starveOperators(7, 11, 26, 34);
        fleet.runLoad(1, 1);
        IntStream.range(0, fixture.guarantors.size())
                .filter(index -> findSite(fixture.guarantors.get(index).endpoint) == 0)
                .forEach(index -> fixture.setBehavior(Behavior.SILENT, index));

        assertThat(runBurst(4).getSuccessRatio()).isEqualTo(1);
    }

    private Interval runBurst(int durationSeconds) {
        Interval interval = fleet.runLoad(BURST_LOAD, durationSeconds);
        fleet.runLoad(0, 1);
        return interval;
    }

    private void starveOperators(int... indexes) {
        for (int index : indexes) {
            starveMachine(fixture.simulation.getMachines().get(fixture.guarantors.get(index).endpoint));
        }
    }

    private void starveMachine(SimulatedMachine machine) {
        hosts.add(new WithholdingHost(fixture.simulation, machine, WITHHELD_SHARE));
    }

    private TerminalFleet createFleet() {
        RandomGenerator random = fixture.simulation.getRandom();
        for (ScriptedGuarantor guarantor : fixture.guarantors) {
            guarantor.randomDelay = () -> Duration.ofNanos((long) (1e6 * (7 + 4 * random.nextExponential())));
        }
        fixture.setBehavior(Behavior.SILENT, 0);
        fixture.guarantors.subList(1, 3).forEach(guarantor -> guarantor.delay = Duration.ofMillis(400));
        fixture.setBehavior(Behavior.UNAVAILABLE, 3, 4, 5);
        // The round trips between the sites 0 and 1, 0 and 2, and 1 and 2 are 10, 20 and 30 ms.
        for (int siteSum = 1; siteSum <= SITE_COUNT; siteSum++) {
            int matchedSum = siteSum;
            fixture.simulation
                    .getNetwork()
                    .delayMessages(
                            message -> findSite(message.source()) != findSite(message.destination())
                                    && findSite(message.source()) + findSite(message.destination()) == matchedSum,
                            Duration.ofMillis(5L * siteSum));
        }
        var created = new TerminalFleet(fixture, RATE_PER_SECOND, /* ignoreAdviceShare= */ 0.2);
        created.runLoad(0.5, 3);
        return created;
    }

    /** Consecutive machines of each role are in consecutive sites. */
    private static int findSite(Endpoint endpoint) {
        int separatorIndex = endpoint.host().indexOf('-');
        return separatorIndex < 0 ? 0 : Integer.parseInt(endpoint.host().substring(separatorIndex + 1)) % SITE_COUNT;
    }
}
