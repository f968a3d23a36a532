package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.gateway.TerminalFleet.Bottleneck;
import org.signonce.gateway.TerminalFleet.Interval;
import org.signonce.runtime.simulated.CpuCosts;
import org.signonce.runtime.simulated.SimulatedMachine;

/** Gateways and separate terminals together, after events that make the shoppers' retries exceed the capacity. */
@Tag("slow")
class FlowControlTest {
    private static final double IGNORE_ADVICE_SHARE = 0.02;
    private static final double NORMAL_LOAD = 0.7;

    /** The other tests state their load relative to this capacity. */
    @ParameterizedTest
    @EnumSource
    void capacityIsNearItsStatedValue(Bottleneck bottleneck) {
        var fleet = new TerminalFleet(bottleneck, IGNORE_ADVICE_SHARE);

        fleet.runLoad(NORMAL_LOAD, 1);
        Interval below = fleet.runLoad(0.9, 2);
        fleet.runLoad(1.5, 1);
        Interval above = fleet.runLoad(1.5, 1);
        fleet.runLoad(0, 1);

        assertThat(below.getSuccessRatio()).isGreaterThanOrEqualTo(0.99);
        assertThat(above.getSuccessRatio()).isLessThan(0.9);
    }

    @ParameterizedTest
    @CsvSource({"GUARANTORS, 2", "GATEWAYS, 6"})
    void recoversAfterAllGatewaysPause(Bottleneck bottleneck, int recoverySeconds) {
        var fleet = new TerminalFleet(bottleneck, IGNORE_ADVICE_SHARE);

        pauseGateways(fleet);

        assertRecovery(fleet, NORMAL_LOAD, recoverySeconds);
    }

    @Test
    void gatewayBottleneckRecoversWithinTwoSecondsAfterAllGatewaysPause() {
        var fleet = new TerminalFleet(Bottleneck.GATEWAYS, IGNORE_ADVICE_SHARE);
        pauseGateways(fleet);

        fleet.runLoad(NORMAL_LOAD, 2);
        Interval recovered = fleet.runLoad(NORMAL_LOAD, 2);
        fleet.runLoad(0, 1);

        assertThat(recovered.getSuccessRatio()).isGreaterThanOrEqualTo(0.99);
    }

    /** The goodput varies by a tenth with the state at the overload's onset, so one run can meet the target by chance. */
    @Test
    void gatewayBottleneckKeepsNineTenthsOfItsGoodputAtThreeTimesCapacity() {
        double minGoodputShare = Math.min(measureGatewayGoodputShare(1), measureGatewayGoodputShare(3));

        assertThat(minGoodputShare).isGreaterThan(0.7);
        expectFailure(
                "an overload costs over a tenth of the goodput",
                () -> assertThat(minGoodputShare).isGreaterThan(0.9));
    }

    /** With less headroom than at the normal load, the shoppers' retries last longer on every seed. */
    @Test
    void gatewaysNearTheirCapacityRecoverWithinTwoSecondsAfterAllPause() {
        var fleet = new TerminalFleet(Bottleneck.GATEWAYS, IGNORE_ADVICE_SHARE);
        pauseGateways(fleet);

        fleet.runLoad(0.9, 2);
        Interval recovered = fleet.runLoad(0.9, 2);
        fleet.runLoad(0, 1);

        assertThat(recovered.getSuccessRatio()).isGreaterThan(0.3);
        expectFailure(
                "over 1% of the taps still fail two seconds after all gateways have paused",
                () -> assertThat(recovered.getSuccessRatio()).isGreaterThanOrEqualTo(0.99));
    }

    @Test
    void keepsNineTenthsOfItsGoodputIfAFifthOfTheTerminalsIgnoreAdvice() {
        var fleet = new TerminalFleet(Bottleneck.GATEWAYS, /* ignoreAdviceShare= */ 0.2);
        fleet.runLoad(NORMAL_LOAD, 2);

        Interval overload = fleet.runLoad(3, 5);
        fleet.runLoad(0, 1);

        double goodputShare = overload.getGoodputPerSecond() / Bottleneck.GATEWAYS.capacityPerSecond;
        assertThat(goodputShare).isGreaterThan(0.4);
        expectFailure(
                "an overload costs over a tenth of the goodput",
                () -> assertThat(goodputShare).isGreaterThan(0.9));
    }

    /** The control, which shows that the simulation can find a collapse. */
    @Test
    void collapsesInAnOverloadIfNoTerminalFollowsAdvice() {
        var fleet = new TerminalFleet(Bottleneck.GATEWAYS, /* ignoreAdviceShare= */ 1);

        fleet.runLoad(3, 2);
        Interval overload = fleet.runLoad(3, 1);
        fleet.runLoad(0, 1);

        assertThat(overload.getGoodputPerSecond()).isLessThan(0.1 * Bottleneck.GATEWAYS.capacityPerSecond);
        expectFailure(
                "terminals that ignore the advice keep a gateway overloaded",
                () -> assertThat(overload.getGoodputPerSecond())
                        .isGreaterThan(0.5 * Bottleneck.GATEWAYS.capacityPerSecond));
    }

    @Test
    void keepsMostGoodputAtThreeTimesCapacityAndRecovers() {
        var fleet = new TerminalFleet(Bottleneck.GUARANTORS, IGNORE_ADVICE_SHARE);
        fleet.runLoad(NORMAL_LOAD, 1);

        Interval overload = fleet.runLoad(3, 10);

        assertRecovery(fleet, NORMAL_LOAD, 3);
        assertThat(overload.getGoodputPerSecond()).isGreaterThan(0.9 * Bottleneck.GUARANTORS.capacityPerSecond);
    }

    /** The guarantors can then vote for about 130 payments a second, and 10 ms batches alone would exceed their CPU time. */
    @Test
    void starvedGuarantorsKeepAcceptingAndRecover() {
        var fleet = new TerminalFleet(Bottleneck.GUARANTORS, IGNORE_ADVICE_SHARE);
        fleet.runLoad(NORMAL_LOAD, 2);

        setGuarantorCosts(fleet, new CpuCosts(4_000_000, 9_000, 0));
        fleet.runLoad(NORMAL_LOAD, 2);
        Interval starved = fleet.runLoad(NORMAL_LOAD, 5);
        setGuarantorCosts(fleet, CpuCosts.NONE);

        assertRecovery(fleet, NORMAL_LOAD, 8);
        assertThat(starved.getGoodputPerSecond()).isGreaterThan(80);
    }

    @Test
    void coldGatewayThatRejoinsFailsNoTap() {
        var fleet = new TerminalFleet(Bottleneck.GATEWAYS, IGNORE_ADVICE_SHARE);
        SimulatedMachine machine = fleet.fixture.gatewayMachines.getFirst();
        fleet.runLoad(0.5, 1);
        machine.kill();
        fleet.runLoad(0.5, 2);

        machine.setCpuCosts(new CpuCosts(1_000_000, 4_000, 200_000));
        fleet.fixture.startGateway(0);
        Interval rejoining = fleet.runLoad(0.5, 6);
        fleet.runLoad(0, 1);

        assertThat(rejoining.getSuccessRatio()).isGreaterThanOrEqualTo(0.999);
    }

    @Test
    void drainingLedgerBacklogFailsNoTap() {
        var fleet = new TerminalFleet(Bottleneck.GATEWAYS, IGNORE_ADVICE_SHARE);
        fleet.runLoad(NORMAL_LOAD, 1);
        fleet.fixture.stopLedger();
        Interval outage = fleet.runLoad(NORMAL_LOAD, 8);
        fleet.runLoad(NORMAL_LOAD, 1);

        fleet.fixture.startLedger();
        Interval draining = fleet.runLoad(NORMAL_LOAD, 3);
        fleet.runLoad(0, 1);

        assertThat(outage.getSuccessRatio()).isGreaterThanOrEqualTo(0.999);
        assertThat(draining.getSuccessRatio()).isGreaterThanOrEqualTo(0.99);
        assertThat(fleet.fixture.gateways)
                .allSatisfy(gateway -> assertThat(gateway.getStatus()).containsEntry("outbox_entries", 0));
    }

    /** A latency that no queue causes must not keep the terminals throttled. */
    @Test
    void recoversFromALostQuorumOverSlowLinks() {
        var fleet =
                new TerminalFleet(new GatewayFixture(1), Bottleneck.GUARANTORS.capacityPerSecond, IGNORE_ADVICE_SHARE);
        Bottleneck.GUARANTORS.applyCosts(fleet.fixture);
        setGuarantorCosts(fleet, new CpuCosts(100_000, 3_000, 0));
        fleet.fixture.simulation.getNetwork().delayMessages(_ -> true, Duration.ofMillis(18));
        fleet.runLoad(0.1, 3);

        fleet.fixture.setBehavior(Behavior.SILENT, 0, 1, 2);
        assertThat(fleet.runLoad(0.1, 5).getSuccessRatio()).isZero();
        fleet.fixture.setBehavior(Behavior.HONEST, 0, 1, 2);

        assertRecovery(fleet, 0.1, 3);
    }

    @Test
    void overloadRepeatsExactlyForOneSeed() {
        assertThat(traceOverload()).isEqualTo(traceOverload());
    }

    private static double measureGatewayGoodputShare(int normalSeconds) {
        var fleet = new TerminalFleet(Bottleneck.GATEWAYS, IGNORE_ADVICE_SHARE);
        fleet.runLoad(NORMAL_LOAD, normalSeconds);

        Interval overload = fleet.runLoad(3, 10);
        fleet.runLoad(NORMAL_LOAD, 3);
        Interval recovered = fleet.runLoad(NORMAL_LOAD, 2);
        fleet.runLoad(0, 1);

        assertThat(recovered.getSuccessRatio()).isGreaterThanOrEqualTo(0.99);
        return overload.getGoodputPerSecond() / Bottleneck.GATEWAYS.capacityPerSecond;
    }

    private static long traceOverload() {
        var fleet = new TerminalFleet(Bottleneck.GUARANTORS, IGNORE_ADVICE_SHARE);
        fleet.runLoad(NORMAL_LOAD, 1);
        fleet.runLoad(3, 2);
        return fleet.fixture.simulation.getTraceHash();
    }

    private static void setGuarantorCosts(TerminalFleet fleet, CpuCosts costs) {
        fleet.fixture.guarantors.forEach(guarantor ->
                fleet.fixture.simulation.getMachines().get(guarantor.endpoint).setCpuCosts(costs));
    }

    private static void pauseGateways(TerminalFleet fleet) {
        fleet.runLoad(NORMAL_LOAD, 2);
        fleet.fixture.gatewayMachines.forEach(SimulatedMachine::pause);
        fleet.runLoad(NORMAL_LOAD, 3);
        fleet.fixture.gatewayMachines.forEach(SimulatedMachine::resume);
    }

    private static void assertRecovery(TerminalFleet fleet, double load, int recoverySeconds) {
        fleet.runLoad(load, recoverySeconds);
        Interval recovered = fleet.runLoad(load, 2);
        fleet.runLoad(0, 5);

        assertThat(recovered.getSuccessRatio()).isGreaterThanOrEqualTo(0.99);
        assertThat(fleet.countPendingReversals()).isZero();
    }
}
