package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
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

/** Gateways that restart one at a time, each as soon as the previous one is ready, do not need a third that is down or paused. */
class HandOverRestartTest {
    private final GatewayFixture fixture = new GatewayFixture(173);
    private final GatewayFixture.Payer payer = fixture.createPayer();
    private final Payment first = payer.signPayment();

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

    /** Leaves the calls in the other direction, and their responses, intact. */
    private void blockCalls(int caller, int server) {
        fixture.simulation
                .getNetwork()
                .dropMessages(message -> message.isRequest()
                        && message.source().equals(fixture.getGateway(caller))
                        && message.destination().equals(fixture.getGateway(server)));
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
