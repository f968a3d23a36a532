package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.replication.HomeMethods;
import org.signonce.gateway.replication.HomeMethods.CopyPurpose;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.simulated.SimulatedDisk;

/** Gateways that restart one at a time, each as soon as the previous one is ready, do not need a third that is down or paused. */
class HandOverRestartTest {
    private final GatewayFixture fixture = new GatewayFixture(173);
    private final GatewayFixture.Payer payer = fixture.createPayer();
    private final Payment first = payer.signPayment();
    private final List<Cancellable> blockedCalls = new ArrayList<>();

    @BeforeEach
    void acceptFirstPayment() {
        assertThat(fixture.submitPayment(first)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(4);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void peerRestartsAsSoonAsTheGatewayIsReady(boolean isThirdPaused, boolean isGraceful) {
        // Makes the hand-over slower than the other steps of a start.
        fixture.simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest()
                                && message.hasMethod(HomeMethods.COPY)
                                && message.decodeRequest(HomeMethods.COPY).purpose() == CopyPurpose.BIND,
                        Duration.ofMillis(700));
        if (isThirdPaused) {
            fixture.gatewayMachines.get(2).pause();
        } else {
            fixture.gatewayMachines.get(2).kill();
        }
        fixture.simulation.runFor(Duration.ofSeconds(3));

        for (int index : List.of(0, 1, 0, 1, 0)) {
            if (isGraceful) {
                stopGateway(index);
            }
            restartUntilReady(index);
        }

        assertGroupDecides();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 500, 950})
    void gatewayThatIsStoppedRightAfterAPeersPauseCompletesTheHandOver(int delayMillis) {
        fixture.gatewayMachines.get(2).pause();
        fixture.simulation.runFor(Duration.ofMillis(delayMillis));

        stopGateway(0);
        restartUntilReady(0);
        fixture.gatewayMachines.get(1).kill();
        restartUntilReady(1);

        assertGroupDecides();
    }

    @Test
    void gatewayThatIsStoppedBeforeItNoticesAPeersCrashCompletesTheHandOver() {
        fixture.gatewayMachines.get(2).kill();

        stopGateway(0);
        restartUntilReady(0);

        assertGroupDecides();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30, 60, 90})
    void gatewayThatIsStoppedWhileItsPeerRecoversCompletesTheHandOver(int delayMillis) {
        fixture.gatewayMachines.get(2).kill();
        fixture.simulation.runFor(Duration.ofSeconds(2));
        fixture.restartGateway(0, false);
        fixture.simulation.runFor(Duration.ofMillis(delayMillis));

        stopGateway(1);
        restartUntilReady(1);

        assertGroupDecides();
    }

    @Test
    void stopWaitsOnlyForOneReplyOfEachRunningPeer() {
        assertThat(stopGateway(0)).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void stopDoesNotWaitWhenBothPeersAreDown() {
        fixture.gatewayMachines.get(1).kill();
        fixture.gatewayMachines.get(2).kill();
        fixture.simulation.runFor(Duration.ofSeconds(2));

        assertThat(stopGateway(0)).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void stopTimesOutWhenThePeerMakesNoHandOver() {
        fixture.simulation.getNetwork().blockLink(fixture.getGateway(0), fixture.getGateway(2));

        assertThat(stopGateway(0)).isBetween(Duration.ofSeconds(5), Duration.ofSeconds(6));
    }

    @Test
    void thirdGatewayReleasesTwoThatAreBoundToEachOtherAndLoseTheirLink() {
        fixture.gatewayMachines.get(2).pause();
        fixture.runBatches(4);
        assertThat(fixture.gateways[0].getStatus())
                .containsEntry("payment_id_holder", fixture.getGateway(1).toAddress());
        blockCalls(0, 1);
        blockCalls(1, 0);
        fixture.gatewayMachines.get(2).resume();
        fixture.runBatches(4);

        assertGroupDecides();
    }

    @Test
    void holderReleasesAGatewayThatCannotCallIt() {
        blockCalls(0, 2);
        fixture.gatewayMachines.get(1).pause();
        fixture.runBatches(4);
        fixture.gatewayMachines.get(1).resume();
        fixture.runBatches(4);
        fixture.gatewayMachines.get(2).kill();
        fixture.runBatches(2);

        assertGroupDecides();
    }

    @Test
    void twoGatewaysRestartWhileTheThirdAcceptsNoCalls() {
        blockCalls(0, 2);
        blockCalls(1, 2);
        fixture.runBatches(4);

        for (int index : List.of(0, 1, 0)) {
            stopGateway(index);
            restartUntilReady(index);
        }

        assertGroupDecides();
    }

    @Test
    void twoGatewaysRestartWhileTheThirdCannotRecover() {
        blockCalls(1, 2);
        blockCalls(2, 1);
        fixture.restartGateway(2, false);
        fixture.runBatches(5);

        for (int index : List.of(0, 1, 0)) {
            stopGateway(index);
            restartUntilReady(index);
        }

        assertGroupDecides();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gatewayThatAloneMissesTheThirdIsReleasedBeforeItsHolderCrashes(boolean isCutSymmetric) {
        blockCalls(1, 2);
        if (isCutSymmetric) {
            blockCalls(2, 1);
        }
        fixture.gatewayMachines.get(2).pause();
        fixture.runBatches(4);
        assertThat(fixture.gateways[1].getStatus()).containsKey("payment_id_holder");
        fixture.gatewayMachines.get(2).resume();
        fixture.runBatches(4);
        fixture.gatewayMachines.get(0).kill();
        unblockCalls();
        fixture.runBatches(4);

        assertThat(fixture.submitPayment(1, fixture.createRequest(payer.signAgain(first)))
                        .refusal())
                .isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        assertThat(fixture.submitPayment(1, fixture.createRequest(payer.signPayment())))
                .isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void gatewayThatOnlyItsHolderCallsIsReleasedWhenTheThirdReturns() {
        blockCalls(1, 0);
        blockCalls(1, 2);
        blockCalls(2, 1);
        fixture.gatewayMachines.get(2).pause();
        fixture.runBatches(4);
        assertThat(fixture.gateways[1].getStatus()).containsKey("payment_id_holder");
        fixture.gatewayMachines.get(2).resume();
        fixture.runBatches(4);

        assertThat(fixture.gateways[1].getStatus()).doesNotContainKey("payment_id_holder");

        fixture.gatewayMachines.get(0).kill();
        unblockCalls();
        fixture.runBatches(4);
        assertThat(fixture.submitPayment(1, fixture.createRequest(payer.signPayment())))
                .isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void gatewaysAreNotReadyWhileADeadHolderStopsTheirGroup() {
        fixture.gatewayMachines.get(2).pause();
        fixture.runBatches(4);
        assertThat(List.of(fixture.gateways[0], fixture.gateways[1])).allMatch(GatewayNode::isReady);
        fixture.gatewayMachines.get(0).kill();
        fixture.gatewayMachines.get(2).resume();
        fixture.runBatches(4);

        assertThat(fixture.gateways[1].findUnreadyReason()).contains("after a hand-over");
        assertThat(fixture.gateways[2].findUnreadyReason()).contains("after a hand-over");

        fixture.startGateway(0);
        fixture.awaitReady();
        assertGroupDecides();
    }

    @Test
    void gatewayThatAcceptsNoCallsIsNotReady() {
        blockCalls(0, 2);
        blockCalls(1, 2);
        fixture.runBatches(4);

        assertThat(List.of(fixture.gateways[0], fixture.gateways[1])).allMatch(GatewayNode::isReady);
        assertThat(fixture.gateways[2].findUnreadyReason()).contains("after a hand-over");
    }

    @Test
    void gatewayThatAcceptsNoCallsDecidesWithTheSurvivorOfACrash() {
        blockCalls(0, 2);
        blockCalls(1, 2);
        fixture.runBatches(4);
        fixture.gatewayMachines.get(0).kill();
        fixture.runBatches(4);

        PaymentOutcome outcome = fixture.submitPayment(2, fixture.createRequest(payer.signPayment()));

        expectFailure(
                "a gateway that accepts no calls counts as down, so the crash of another stops the group",
                () -> assertThat(outcome).isEqualTo(PaymentOutcome.ACCEPTED));
    }

    /** The holder receives no report, so only its own calls can give it the position. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gatewayOnAnOldDiskIsNotReadyAfterAHandOverAcrossAOneWayCut(boolean isHolderRestarted) {
        fixture.stopLedger();
        blockCalls(0, 1);
        fixture.simulation.runFor(Duration.ofSeconds(3));
        SimulatedDisk backup = fixture.gatewayMachines.get(0).getDisk().copyDurable();
        assertThat(fixture.submitPayment(0, fixture.createRequest(payer.signPayment())))
                .isEqualTo(PaymentOutcome.ACCEPTED);
        if (isHolderRestarted) {
            fixture.restartGateway(1, false);
            fixture.simulation.runFor(Duration.ofSeconds(2));
        }
        fixture.gatewayMachines.get(2).kill();
        fixture.simulation.runFor(Duration.ofSeconds(5));

        restartFirstGatewayFromBackup(backup);
    }

    /** Only the calls about positions are dropped. The holder sends {@code FOLLOW} instead of {@code BIND} once it holds the promise. */
    @Test
    void handOverAndRecoveryAwaitTheOutboxPosition() {
        fixture.stopLedger();
        Cancellable droppedPositions = fixture.dropMethods("gateway.report_outbox_position");
        blockCalls(0, 1);
        fixture.simulation.runFor(Duration.ofSeconds(3));
        SimulatedDisk backup = fixture.gatewayMachines.get(0).getDisk().copyDurable();
        assertThat(fixture.submitPayment(0, fixture.createRequest(payer.signPayment())))
                .isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.gatewayMachines.get(2).kill();
        fixture.simulation.runFor(Duration.ofSeconds(5));
        boolean[] isPromiseHeld = {false};
        fixture.simulation
                .getNetwork()
                .addObserver(message -> isPromiseHeld[0] |= message.isRequest()
                        && message.hasMethod(HomeMethods.COPY)
                        && message.source().equals(fixture.getGateway(1))
                        && message.destination().equals(fixture.getGateway(0))
                        && message.decodeRequest(HomeMethods.COPY).purpose() == CopyPurpose.FOLLOW);
        fixture.simulation.runFor(Duration.ofSeconds(5));
        assertThat(isPromiseHeld[0]).isFalse();
        droppedPositions.cancel();
        fixture.simulation.runUntil(() -> isPromiseHeld[0], Duration.ofSeconds(10));

        droppedPositions = fixture.dropMethods("gateway.report_outbox_position");
        fixture.gatewayMachines.get(0).kill();
        fixture.gatewayMachines.get(0).replaceDisk(backup.copyDurable());
        unblockCalls();
        fixture.startGateway(0);
        fixture.simulation.runFor(Duration.ofSeconds(5));
        assertThat(fixture.gateways[0].getStatus()).containsEntry("recovery_state", "copying_payment_ids");
        droppedPositions.cancel();

        restartFirstGatewayFromBackup(backup);
    }

    /** Requires that the third gateway is down, and asserts that the first is ready only after its return. */
    private void restartFirstGatewayFromBackup(SimulatedDisk backup) {
        fixture.gatewayMachines.get(0).kill();
        fixture.gatewayMachines.get(0).replaceDisk(backup);
        unblockCalls();
        fixture.startLedger();
        fixture.startGateway(0);
        fixture.simulation.runFor(Duration.ofSeconds(10));
        assertThat(fixture.gateways[0].getStatus()).containsEntry("recovery_state", "recovered");
        assertThat(fixture.gateways[0].isReady()).isFalse();

        fixture.startGateway(2);
        fixture.awaitReady();
        assertThat(fixture.gateways[0].getStatus()).containsEntry("outbox_repaired", true);
    }

    private void unblockCalls() {
        blockedCalls.forEach(Cancellable::cancel);
        blockedCalls.clear();
    }

    /** Leaves the calls in the other direction, and their responses, intact. */
    private void blockCalls(int caller, int server) {
        blockedCalls.add(fixture.simulation
                .getNetwork()
                .dropMessages(message -> message.isRequest()
                        && message.source().equals(fixture.getGateway(caller))
                        && message.destination().equals(fixture.getGateway(server))));
    }

    /** Returns the simulated duration of the graceful stop. */
    private Duration stopGateway(int index) {
        long startNanos = fixture.simulation.getNowNanos();
        fixture.simulation.awaitCompletion(fixture.gateways[index]::stop);
        return Duration.ofNanos(fixture.simulation.getNowNanos() - startNanos);
    }

    private void restartUntilReady(int index) {
        fixture.restartGateway(index, false);
        fixture.simulation.runUntil(fixture.gateways[index]::isReady, Duration.ofSeconds(10));
    }

    private void assertGroupDecides() {
        fixture.runBatches(1);
        assertThat(fixture.submitPayment(payer.signAgain(first)).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }
}
