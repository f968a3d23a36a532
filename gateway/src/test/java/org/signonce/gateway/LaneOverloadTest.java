package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.TerminalFleet.Interval;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.CpuCosts;

/** Three lanes in three sites, whose gateways' CPU limits the throughput. */
@Tag("slow")
class LaneOverloadTest {
    private static final int LANE_COUNT = 3;
    private static final int CAPACITY_PER_SECOND = 800;
    private static final int FORWARDED_CAPACITY_PER_SECOND = 600;
    private static final CpuCosts GATEWAY_COSTS = new CpuCosts(200_000, 1_200, 40_000);
    private static final double IGNORE_ADVICE_SHARE = 0.02;

    private final GatewayFixture fixture = new GatewayFixture(1, Map.of(), LANE_COUNT);

    /** A terminal that knows only one group has two thirds of its payments forwarded. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsHalfOfItsGoodputInAnOverloadAndRecovers(boolean knowsOneGroup) {
        TerminalFleet fleet = createFleet(knowsOneGroup);
        fixture.gatewayMachines.forEach(machine -> machine.setCpuCosts(GATEWAY_COSTS));
        fleet.runLoad(0.5, 2);

        Interval overload = fleet.runLoad(3, 6);
        fleet.runLoad(0.5, 4);
        Interval recovered = fleet.runLoad(0.5, 2);
        fleet.runLoad(0, 1);

        assertThat(overload.getGoodputPerSecond())
                .isGreaterThan(0.5 * (knowsOneGroup ? FORWARDED_CAPACITY_PER_SECOND : CAPACITY_PER_SECOND));
        assertThat(recovered.getSuccessRatio()).isGreaterThanOrEqualTo(0.99);
        assertThat(countFallbacks()).isZero();
    }

    @Test
    void oneLaneWithoutAQuorumDoesNotThrottleTheOthers() {
        TerminalFleet fleet = createFleet(/* knowsOneGroup= */ false);
        fleet.runLoad(0.5, 1);
        List<Endpoint> lane = fixture.directory.gatewayGroups().get(1).members();
        fixture.simulation
                .getNetwork()
                .dropMessages(message -> lane.contains(message.source())
                        && message.destination().host().startsWith("operator"));
        fleet.runLoad(0.5, 4);

        Interval interval = fleet.runLoad(0.5, 3);
        fleet.runLoad(0, 1);

        assertThat(interval.getSuccessRatio()).isGreaterThan(0.6);
    }

    private long countFallbacks() {
        return fixture.metricsByGateway.values().stream()
                .mapToLong(metrics -> metrics.getCounter("signonce_gateway_lane_fallbacks_total", "")
                        .getValue())
                .sum();
    }

    private TerminalFleet createFleet(boolean knowsOneGroup) {
        fixture.simulation
                .getNetwork()
                .delayMessages(
                        message -> findIndex(message.source()) % 3 != findIndex(message.destination()) % 3,
                        Duration.ofMillis(8));
        NetworkDirectory all = fixture.directory;
        return new TerminalFleet(
                fixture,
                CAPACITY_PER_SECOND,
                IGNORE_ADVICE_SHARE,
                terminalIndex -> !knowsOneGroup
                        ? all
                        : new NetworkDirectory(
                                all.parameters(),
                                all.organizations(),
                                all.operators(),
                                all.committees(),
                                all.ledgerPartitions(),
                                List.of(all.gatewayGroups().get(terminalIndex / 3 % LANE_COUNT)),
                                all.watchtowerGroups()));
    }

    private static int findIndex(Endpoint endpoint) {
        int separatorIndex = endpoint.host().indexOf('-');
        return separatorIndex < 0 ? 0 : Integer.parseInt(endpoint.host().substring(separatorIndex + 1));
    }
}
