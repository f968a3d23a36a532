package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.gateway.TerminalFleet.Interval;
import org.signonce.protocol.TestNetwork;
import org.signonce.runtime.rpc.Endpoint;

/** Separate terminals pay through an 18-of-30 committee in three sites while many machines fail at once. */
@Tag("slow")
class WideOutageTest {
    private static final int SITE_COUNT = 3;
    private static final Duration SITE_DELAY = Duration.ofMillis(12);
    private static final int RATE_PER_SECOND = 300;

    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void twelveFailedOperatorsFailNoTapAndAreRarelyAsked(int unavailableCount) {
        TerminalFleet fleet = createFleet(1);
        List<ScriptedGuarantor> failed = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            failed.add(fleet.fixture.guarantors.get(index * 5 / 2));
            failed.getLast().behavior = index < unavailableCount ? Behavior.UNAVAILABLE : Behavior.SILENT;
        }

        Interval onset = fleet.runLoad(1, 4);
        failed.forEach(guarantor -> guarantor.requestedCount = 0);
        Interval steadyState = fleet.runLoad(1, 3);
        fleet.runLoad(0, 1);

        assertThat(onset.getSuccessRatio()).isEqualTo(1);
        assertThat(steadyState.getSuccessRatio()).isEqualTo(1);
        assertThat(failed)
                .allSatisfy(guarantor -> assertThat(guarantor.requestedCount).isLessThan(3 * RATE_PER_SECOND / 5));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 2"})
    void terminalsOfALostSiteMoveToOtherGateways(int gatewaysPerSite, int recoverySeconds) {
        TerminalFleet fleet = createFleet(gatewaysPerSite);
        fleet.fixture.simulation.getMachines().forEach((endpoint, machine) -> {
            if (endpoint.host().matches("(gateway|operator)-.*") && findSite(endpoint) == 2) {
                machine.pause();
            }
        });

        fleet.runLoad(1, recoverySeconds);
        Interval recovered = fleet.runLoad(1, 3);
        fleet.runLoad(0, 5);

        assertThat(recovered.getSuccessRatio()).isGreaterThanOrEqualTo(0.99);
        assertThat(fleet.countPendingReversals()).isZero();
    }

    private static TerminalFleet createFleet(int groupCount) {
        var fixture = new GatewayFixture(1, Map.of(), groupCount, new TestNetwork(1, 18, 30));
        RandomGenerator random = fixture.simulation.getRandom();
        for (ScriptedGuarantor guarantor : fixture.guarantors) {
            guarantor.randomDelay = () -> Duration.ofNanos((long) (1e6 * (10 + 5 * random.nextExponential())));
        }
        fixture.simulation
                .getNetwork()
                .delayMessages(message -> findSite(message.source()) != findSite(message.destination()), SITE_DELAY);
        var fleet = new TerminalFleet(fixture, RATE_PER_SECOND, /* ignoreAdviceShare= */ 0);
        fleet.runLoad(1, 3);
        return fleet;
    }

    /** Consecutive machines of each role are in consecutive sites. */
    private static int findSite(Endpoint endpoint) {
        int separatorIndex = endpoint.host().indexOf('-');
        return separatorIndex < 0 ? 0 : Integer.parseInt(endpoint.host().substring(separatorIndex + 1)) % SITE_COUNT;
    }
}
