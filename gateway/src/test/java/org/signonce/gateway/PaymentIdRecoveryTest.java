package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;

/** A payment ID is accepted once, whichever gateways crash and whichever one returns with an empty or old disk. */
class PaymentIdRecoveryTest {
    private final GatewayFixture fixture = new GatewayFixture(172);
    private final GatewayFixture.Payer payer = fixture.createPayer();
    private final Payment first = payer.signPayment();
    private final Payment second = payer.signAgain(first);

    @Test
    void paymentIdOutlastsAPowerLossOfTheGroupRightAfterTheAcceptance() {
        assertThat(submitAt(0, first)).isEqualTo(PaymentOutcome.ACCEPTED);

        fixture.gatewayMachines.forEach(SimulatedMachine::losePower);
        IntStream.range(0, 3).forEach(fixture::startGateway);

        assertSecondSpendIsNotAccepted(0, 1, 2);
        assertThat(submitAt(2, second).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
    }

    @Test
    void emptyDiskWaitsForThePeerThatHoldsThePaymentId() {
        acceptWithoutThirdGateway();

        fixture.replaceGatewayDisk(1);
        fixture.startGateway(1);
        fixture.startGateway(2);

        assertSecondSpendIsNotAccepted(2, 1);
        fixture.startGateway(0);
        assertSecondSpendIsNotAccepted(2, 1, 0);
        assertThat(submitAt(1, first)).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyDiskThatRestartsDuringItsCopyAdoptsNoLosingSpend(boolean hasLoserHeardPeers) {
        IntStream.of(0, 1)
                .forEach(peer ->
                        fixture.simulation.getNetwork().blockLink(fixture.getGateway(2), fixture.getGateway(peer)));
        assertThat(submitAt(2, second).isAccepted()).isFalse();
        assertThat(submitAt(0, first)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(4);
        fixture.simulation.getNetwork().heal();
        if (hasLoserHeardPeers) {
            fixture.runBatches(4);
        }
        fixture.gatewayMachines.get(1).pause();
        fixture.restartGateway(0, true);
        fixture.runBatches(3);

        fixture.restartGateway(0, false);
        fixture.gatewayMachines.get(1).resume();
        fixture.runBatches(4);

        assertSecondSpendIsNotAccepted(2, 0, 1);
        IntStream.range(0, 3)
                .forEach(index -> assertThat(submitAt(index, first)).isEqualTo(PaymentOutcome.ACCEPTED));
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(GatewayFixture.PRICE);
    }

    @Test
    void oldDiskWaitsForThePeerThatHoldsThePaymentId() {
        fixture.gatewayMachines.get(1).kill();
        SimulatedDisk oldDisk = fixture.gatewayMachines.get(1).getDisk().copyDurable();
        fixture.startGateway(1);
        fixture.runBatches(2);
        acceptWithoutThirdGateway();

        fixture.gatewayMachines.get(1).replaceDisk(oldDisk);
        fixture.startGateway(1);
        fixture.startGateway(2);

        assertSecondSpendIsNotAccepted(2, 1);
        fixture.startGateway(0);
        assertSecondSpendIsNotAccepted(2, 1, 0);
        assertThat(submitAt(2, first)).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(submitAt(2, payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void peerThatWasIsolatedDoesNotCompleteAnOldDisk(int batchesBetweenLosses) {
        SimulatedDisk oldDisk = fixture.gatewayMachines.get(1).getDisk().copyDurable();
        fixture.gatewayMachines.get(1).pause();
        fixture.runBatches(batchesBetweenLosses);
        fixture.gatewayMachines.get(1).resume();
        // The other two have bound themselves to each other, and need a moment to release that.
        fixture.simulation.runFor(Duration.ofMillis(100L * batchesBetweenLosses));
        fixture.simulation.getNetwork().isolate(List.of(fixture.getGateway(2)));
        fixture.runBatches(3);
        assertThat(submitAt(0, first)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(3);
        fixture.gatewayMachines.subList(0, 2).forEach(SimulatedMachine::kill);
        fixture.simulation.getNetwork().heal();

        fixture.gatewayMachines.get(1).replaceDisk(oldDisk);
        fixture.startGateway(1);

        assertSecondSpendIsNotAccepted(2, 1);
        fixture.startGateway(0);
        assertSecondSpendIsNotAccepted(2, 1, 0);
        assertThat(submitAt(2, payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void emptyDiskDoesNotTrustARunningPeerThatMissedTheLastPayment() {
        fixture.dropMethods("ledger.submit_certificates");
        fixture.simulation.getNetwork().blockLink(fixture.getGateway(0), fixture.getGateway(2));
        fixture.simulation.getNetwork().blockLink(fixture.getGateway(1), fixture.getGateway(2));
        assertThat(submitAt(0, first)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.gatewayMachines.get(1).kill();

        fixture.restartGateway(0, true);
        fixture.simulation.getNetwork().heal();

        assertSecondSpendIsNotAccepted(2, 0);
    }

    @Test
    void emptyDiskConfirmsNoPaymentIdBeforeItHasCopiedThem() {
        fixture.dropMethods("gateway.copy_payment_ids");
        assertThat(submitAt(0, first)).isEqualTo(PaymentOutcome.ACCEPTED);

        fixture.restartGateway(0, true);

        assertSecondSpendIsNotAccepted(2, 0);
    }

    @Test
    void gatewayThatIsStoppedRightAfterAPeersCrashWaitsForTheHandOver() {
        assertThat(submitAt(0, first)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(2);
        fixture.gatewayMachines.get(2).kill();
        fixture.simulation.runFor(Duration.ofMillis(150));

        fixture.simulation.awaitCompletion(fixture.gateways[0]::stop);
        fixture.restartGateway(0, false);
        fixture.simulation.runUntil(fixture.gateways[0]::isReady, GatewayFixture.LONG_TIMEOUT);

        assertThat(submitAt(0, second).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        assertThat(submitAt(0, payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void twoGatewaysThatRestartTogetherWaitForTheThirdButNotForTheLedger() {
        acceptWithoutThirdGateway();
        IntStream.range(0, 2).forEach(fixture::startGateway);
        fixture.runBatches(3);
        assertThat(submitAt(0, payer.signPayment()).refusal()).isEqualTo(RefusalCode.UNAVAILABLE);
        assertThat(fixture.gateways[0].findUnreadyReason()).contains("start both other gateways");
        fixture.stopLedger();

        fixture.restartGateway(2, true);
        fixture.awaitReady();

        assertThat(submitAt(2, second).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        assertThat(submitAt(0, payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void acceptedSpendIsSettledAlthoughARestoredPeerHasAssignedItsPaymentIdAgain() {
        SimulatedDisk oldDisk = fixture.gatewayMachines.get(1).getDisk().copyDurable();
        var loss = fixture.dropMethods("ledger.submit_certificates");
        acceptWithoutThirdGateway();
        fixture.gatewayMachines.get(1).replaceDisk(oldDisk);
        IntStream.of(1, 2).forEach(fixture::startGateway);
        fixture.runBatches(3);
        submitAt(2, second);

        loss.cancel();
        fixture.startGateway(0);
        fixture.runBatches(5);

        assertThat(fixture.getSpendStatus(first).certificate()).isNotNull();
    }

    @Test
    void acceptedSpendIsSettledAlthoughTheSecondSpendOfARestoredPeerIsRetriedInTheWholeGroup() {
        SimulatedDisk oldDisk = fixture.gatewayMachines.get(1).getDisk().copyDurable();
        var loss = fixture.dropMethods("ledger.submit_certificates");
        fixture.dropMethods("gateway.scan_certificates");
        acceptWithoutThirdGateway();
        fixture.gatewayMachines.get(1).replaceDisk(oldDisk);
        IntStream.of(1, 2).forEach(fixture::startGateway);
        fixture.runBatches(3);
        submitAt(2, second);
        fixture.stopLedger();
        fixture.startGateway(0);
        fixture.runBatches(3);
        submitAt(2, second);
        fixture.restartGateway(0, false);
        fixture.runBatches(3);

        loss.cancel();
        fixture.startLedger();
        fixture.runBatches(10);

        assertThat(fixture.getSpendStatus(first).certificate()).isNotNull();
    }

    @Test
    void oldDiskAcceptsNoSecondSpendOfAnUnsettledPaymentWhoseOtherHolderIsDown() {
        SimulatedDisk oldDisk = fixture.gatewayMachines.get(1).getDisk().copyDurable();
        fixture.dropMethods("ledger.submit_certificates");
        acceptWithoutThirdGateway();
        fixture.gatewayMachines.get(1).replaceDisk(oldDisk);
        IntStream.of(1, 2).forEach(fixture::startGateway);
        fixture.runBatches(3);

        PaymentOutcome outcome = submitAt(2, second);

        assertThat(outcome).isNotEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void peerThatReceivedNoCallsDoesNotCompleteAnOldDisk() {
        restoreBesideAPeerThatReceivedNoCalls();
        fixture.runBatches(3);

        assertSecondSpendIsNotAccepted(2, 1);
    }

    @Test
    void secondSpendThatIsInFlightAsAnOldDiskStartsIsNotAccepted() {
        restoreBesideAPeerThatReceivedNoCalls();

        PaymentOutcome outcome = submitAt(2, second);

        assertThat(outcome).isNotEqualTo(PaymentOutcome.ACCEPTED);
    }

    private void restoreBesideAPeerThatReceivedNoCalls() {
        SimulatedDisk oldDisk = fixture.gatewayMachines.get(1).getDisk().copyDurable();
        var loss = fixture.simulation
                .getNetwork()
                .dropMessages(
                        message -> message.isRequest() && message.destination().equals(fixture.getGateway(2)));
        fixture.runBatches(5);
        assertThat(submitAt(0, first)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(3);
        fixture.gatewayMachines.subList(0, 2).forEach(SimulatedMachine::kill);
        loss.cancel();
        fixture.gatewayMachines.get(1).replaceDisk(oldDisk);
        fixture.startGateway(1);
    }

    private void acceptWithoutThirdGateway() {
        fixture.gatewayMachines.get(2).kill();
        assertThat(submitAt(0, first)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(3);
        fixture.gatewayMachines.forEach(SimulatedMachine::kill);
    }

    private void assertSecondSpendIsNotAccepted(int... gatewayIndexes) {
        for (int delayMillis = 0; delayMillis < 100; delayMillis++) {
            assertThat(submitAt(gatewayIndexes[delayMillis % gatewayIndexes.length], second))
                    .as("outcome after delayMillis=%d", delayMillis)
                    .isNotEqualTo(PaymentOutcome.ACCEPTED);
            fixture.simulation.runFor(Duration.ofMillis(delayMillis));
        }
    }

    private PaymentOutcome submitAt(int gatewayIndex, Payment payment) {
        return fixture.submitPayment(gatewayIndex, fixture.createRequest(payment));
    }
}
