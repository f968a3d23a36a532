package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.gateway.TerminalFleet.Bottleneck;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.SimulatedNetwork;
import org.signonce.runtime.simulated.Simulation;

/** Separate terminals pay in three sites while one process stalls. */
@Tag("slow")
class SingleStallTest {
    private static final int SITE_COUNT = 3;
    private static final Duration SITE_DELAY = Duration.ofMillis(10);
    private static final int RATE_PER_SECOND = 300;
    private static final int STALL_SECONDS = 3;

    private GatewayFixture fixture;
    private Simulation simulation;

    enum Stall {
        NONE,
        GATEWAY_PAUSE,
        GATEWAY_SHORT_PAUSES,
        GATEWAY_KILL,
        GATEWAY_POWER_LOSS,
        GATEWAY_DISK_OF_60_MILLIS,
        GATEWAY_DISK_OF_400_MILLIS,
        GATEWAY_THIRD_OF_CPU,
        GATEWAY_GROWING_DELAY,
        GATEWAY_CUT_FROM_ONE_PEER,
        GATEWAY_CUT_FROM_ALL_SERVERS,
        OPERATOR_PAUSE,
        OPERATOR_SHORT_PAUSES,
        LEDGER_PAUSE,
        WATCHTOWER_PAUSE
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "GATEWAY_GROWING_DELAY")
    void stallFailsNoTap(Stall stall) {
        assertThat(measureSuccessRatio(createFleet(1, RATE_PER_SECOND), stall, 2))
                .isEqualTo(1);
    }

    @Test
    void growingDelayFailsNoTap() {
        double successRatio = measureSuccessRatio(createFleet(1, RATE_PER_SECOND), Stall.GATEWAY_GROWING_DELAY, 2);

        assertThat(successRatio).isGreaterThan(0.999);
        expectFailure(
                "a slowing gateway uses up a terminal's hedge budget before the hedge is needed",
                () -> assertThat(successRatio).isEqualTo(1));
    }

    @ParameterizedTest
    @EnumSource(names = {"GATEWAY_PAUSE", "GATEWAY_KILL", "GATEWAY_DISK_OF_400_MILLIS"})
    void stallOfOneLanesGatewayFailsNoTap(Stall stall) {
        assertThat(measureSuccessRatio(createFleet(3, RATE_PER_SECOND), stall, 2))
                .isEqualTo(1);
    }

    /** The other two gateways then run at three quarters of their capacity, and the first hedges reach them in a burst. */
    @ParameterizedTest
    @EnumSource(names = {"GATEWAY_PAUSE", "GATEWAY_KILL", "GATEWAY_THIRD_OF_CPU"})
    void stallAtHalfOfTheCapacityFailsUnderOnePercentOfTenSeconds(Stall stall) {
        TerminalFleet fleet = createFleet(1, Bottleneck.GATEWAYS.capacityPerSecond / 2);
        Bottleneck.GATEWAYS.applyCosts(fixture);

        assertThat(measureSuccessRatio(fleet, stall, 10 - STALL_SECONDS)).isGreaterThanOrEqualTo(0.99);
    }

    private TerminalFleet createFleet(int groupCount, int ratePerSecond) {
        fixture = new GatewayFixture(Long.getLong("signonce.testSeed", 1), Map.of(), groupCount);
        simulation = fixture.simulation;
        RandomGenerator random = simulation.getRandom();
        for (ScriptedGuarantor guarantor : fixture.guarantors) {
            guarantor.randomDelay = () -> Duration.ofNanos((long) (1e6 * (10 + 5 * random.nextExponential())));
        }
        simulation
                .getNetwork()
                .delayMessages(message -> findSite(message.source()) != findSite(message.destination()), SITE_DELAY);
        return new TerminalFleet(fixture, ratePerSecond, /* ignoreAdviceShare= */ 0);
    }

    /** Covers the stall and the {@code laterSeconds} after it. */
    private double measureSuccessRatio(TerminalFleet fleet, Stall stall, int laterSeconds) {
        fleet.runLoad(1, 3);
        Runnable endStall = startStall(stall);
        TerminalFleet.Interval stalled = fleet.runLoad(1, STALL_SECONDS);
        endStall.run();
        TerminalFleet.Interval resumed = fleet.runLoad(1, laterSeconds);
        fleet.runLoad(0, 1);

        System.out.printf("%s: during the stall %s; afterwards %s%n", stall, stalled, resumed);
        return (STALL_SECONDS * stalled.getSuccessRatio() + laterSeconds * resumed.getSuccessRatio())
                / (STALL_SECONDS + laterSeconds);
    }

    /** Returns the task that ends the stall after {@link #STALL_SECONDS}. */
    private Runnable startStall(Stall stall) {
        SimulatedMachine gateway = fixture.gatewayMachines.getFirst();
        SimulatedMachine operator = simulation.getMachines().get(fixture.guarantors.getFirst().endpoint);
        return switch (stall) {
            case NONE -> () -> {};
            case GATEWAY_PAUSE -> pauseMachine(gateway);
            case GATEWAY_SHORT_PAUSES -> pauseRepeatedly(gateway, 130, 370);
            case GATEWAY_KILL -> stopGateway(gateway::kill);
            case GATEWAY_POWER_LOSS -> stopGateway(gateway::losePower);
            case GATEWAY_DISK_OF_60_MILLIS -> delayDisk(gateway, 60);
            case GATEWAY_DISK_OF_400_MILLIS -> delayDisk(gateway, 400);
            case GATEWAY_THIRD_OF_CPU -> pauseRepeatedly(gateway, 40, 20);
            case GATEWAY_GROWING_DELAY -> delayIncreasingly(gateway.getEndpoint());
            case GATEWAY_CUT_FROM_ONE_PEER -> cutLinks(gateway.getEndpoint(), List.of(fixture.getGateway(1)));
            case GATEWAY_CUT_FROM_ALL_SERVERS ->
                cutLinks(
                        gateway.getEndpoint(),
                        simulation.getMachines().keySet().stream()
                                .filter(endpoint -> !endpoint.host().startsWith("terminal"))
                                .toList());
            case OPERATOR_PAUSE -> pauseMachine(operator);
            case OPERATOR_SHORT_PAUSES -> pauseRepeatedly(operator, 130, 370);
            case LEDGER_PAUSE -> pauseMachine(fixture.ledgerMachines.getFirst());
            case WATCHTOWER_PAUSE ->
                pauseMachine(simulation.getMachines().get(fixture.watchtowers.getFirst().endpoint));
        };
    }

    private static Runnable pauseMachine(SimulatedMachine machine) {
        machine.pause();
        return machine::resume;
    }

    private Runnable pauseRepeatedly(SimulatedMachine machine, int pausedMillis, int runningMillis) {
        for (int startMillis = 0; startMillis < STALL_SECONDS * 1_000; startMillis += pausedMillis + runningMillis) {
            simulation.schedule(Duration.ofMillis(startMillis), machine::pause);
            simulation.schedule(Duration.ofMillis(startMillis + pausedMillis), machine::resume);
        }
        return () -> {};
    }

    private Runnable stopGateway(Runnable stop) {
        stop.run();
        return () -> fixture.startGateway(0);
    }

    private static Runnable delayDisk(SimulatedMachine machine, int latencyMillis) {
        machine.setDiskLatency(DelayRange.ofMillis(latencyMillis, latencyMillis + 1));
        return () -> machine.setDiskLatency(SimulatedMachine.DEFAULT_DISK_LATENCY);
    }

    /** Every message to {@code gateway} takes 15 ms longer in each further quarter of a second, as behind a growing queue. */
    private Runnable delayIncreasingly(Endpoint gateway) {
        long startMillis = fixture.getNowMillis();
        List<Cancellable> rules = IntStream.range(0, 4 * STALL_SECONDS)
                .mapToObj(step -> simulation
                        .getNetwork()
                        .delayMessages(
                                message -> message.destination().equals(gateway)
                                        && fixture.getNowMillis() >= startMillis + 250L * step,
                                Duration.ofMillis(15)))
                .toList();
        return () -> rules.forEach(Cancellable::cancel);
    }

    private Runnable cutLinks(Endpoint gateway, List<Endpoint> others) {
        SimulatedNetwork network = simulation.getNetwork();
        for (Endpoint other : others) {
            network.blockLink(gateway, other);
            network.blockLink(other, gateway);
        }
        return network::heal;
    }

    /** Consecutive machines of each role are in consecutive sites. */
    private static int findSite(Endpoint endpoint) {
        int separatorIndex = endpoint.host().indexOf('-');
        return separatorIndex < 0 ? 0 : Integer.parseInt(endpoint.host().substring(separatorIndex + 1)) % SITE_COUNT;
    }
}
