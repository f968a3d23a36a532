package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;

/** Convictions and committees outlast restarts and a lost disk while the ledger and the watchtowers are down. */
class GroupStateTest {
    private final GatewayFixture fixture = new GatewayFixture(81);
    private final Payer payer = fixture.createPayer();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedGatewayNeverCountsTheConvictedVote(boolean isDiskLost) {
        convictFirstOperator();

        fixture.restartGateway(0, isDiskLost);

        assertNoPaymentIsAccepted(0);
        fixture.setBehavior(Behavior.HONEST, 3);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void convictionOutlastsTheReplacementOfEveryDisk() {
        convictFirstOperator();

        for (int index = 0; index < 3; index++) {
            fixture.restartGateway(index, true);
            fixture.awaitReady();
        }

        assertNoPaymentIsAccepted(2);
    }

    @Test
    void convictionOutlastsAPowerLossOfTheWholeGroup() {
        convictFirstOperator();

        fixture.gatewayMachines.forEach(SimulatedMachine::losePower);
        IntStream.range(0, 3).forEach(fixture::startGateway);
        fixture.startLedger();
        fixture.awaitReady();

        assertNoPaymentIsAccepted(0);
    }

    @Test
    void gatewayThatWasDownLearnsTheConvictionFromOnePeer() {
        fixture.gatewayMachines.getFirst().kill();
        convictFirstOperator();
        fixture.simulation
                .getNetwork()
                .dropMessages(message -> message.request().method().name().equals("gateway.exchange_group_state_v2")
                        && List.of(message.source(), message.destination()).contains(fixture.getGateway(1)));

        fixture.startGateway(0);

        assertNoPaymentIsAccepted(0);
        assertThat(fixture.gateways[0].isReady()).isTrue();
    }

    /** Gateway 2 is cut off during the conviction, so only the lost disk and the stopped gateway have stored it. */
    @Test
    void newDiskAcceptsNothingWhileThePeerThatMayHoldAConvictionIsDown() {
        fixture.simulation.getNetwork().isolate(List.of(fixture.getGateway(2)));
        convictFirstOperator();
        fixture.gatewayMachines.get(0).kill();
        fixture.gatewayMachines.get(1).kill();
        fixture.simulation.getNetwork().heal();

        fixture.restartGateway(0, true);

        assertNoPaymentIsAccepted(0);
        assertThat(fixture.submitPayment(payer.signPayment()).refusal()).isEqualTo(RefusalCode.UNAVAILABLE);
        assertThat(fixture.gateways[0].findUnreadyReason()).asString().contains("start both other gateways");
        fixture.startGateway(1);
        fixture.awaitReady();
        assertNoPaymentIsAccepted(0);
    }

    /** Only the stopped gateway and the stopped watchtowers hold the conviction. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ledgerDoesNotReplaceThePeerThatHoldsAConviction(boolean isDiskLost) {
        fixture.gatewayMachines.getFirst().kill();
        SimulatedDisk oldDisk = fixture.gatewayMachines.getFirst().getDisk().copyDurable();
        fixture.startGateway(0);
        fixture.runBatches(2);
        fixture.gatewayMachines.get(2).kill();
        convictFirstOperator();
        fixture.gatewayMachines.forEach(SimulatedMachine::kill);
        fixture.dropMethods(WatchtowerMethods.READ_FEED.name());
        fixture.gatewayMachines.getFirst().replaceDisk(oldDisk);

        fixture.startLedger();
        fixture.restartGateway(0, isDiskLost);
        fixture.startGateway(2);

        assertNoPaymentIsAccepted(0);
        assertNoPaymentIsAccepted(2);
    }

    @Test
    void oldDiskCountsNoVoteWhoseConvictionOnlyAStoppedWatchtowerHolds() {
        SimulatedDisk oldDisk = fixture.gatewayMachines.getFirst().getDisk().copyDurable();
        fixture.gatewayMachines.get(2).kill();
        convictFirstOperator();
        fixture.gatewayMachines.forEach(SimulatedMachine::kill);
        fixture.simulation.getNetwork().isolate(List.of(fixture.watchtowers.getFirst().endpoint));
        fixture.gatewayMachines.getFirst().replaceDisk(oldDisk);
        fixture.startLedger();

        IntStream.of(0, 2).forEach(fixture::startGateway);

        assertNoPaymentIsAccepted(0);
    }

    /** The convicted operator leaves exactly k others that vote, or one fewer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartBesideAStoppedPeerNeedsNoLedgerAndNoWatchtowerAtFiveOfSeven(boolean isDiskLost) {
        var wide = new GatewayFixture(82, Map.of(), 1, new TestNetwork(82, 5, 7));
        Payer sender = wide.createPayer();
        Payment first = sender.signPayment();
        wide.stopLedger();
        wide.watchtowers
                .getFirst()
                .evidence
                .addAll(Evidence.extract(
                        wide.keys.certify(first, 0), wide.keys.certify(sender.signConflict(first), 0)));
        wide.runBatches(2);
        wide.dropMethods(WatchtowerMethods.READ_FEED.name());
        wide.gatewayMachines.get(2).kill();
        wide.runBatches(1);

        wide.restartGateway(0, isDiskLost);
        wide.runBatches(3);

        assertThat(wide.gateways[0].getStatus()).containsEntry("recovery_state", "recovered");
        assertThat(wide.submitPayment(sender.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        wide.setBehavior(Behavior.UNAVAILABLE, 5, 6);
        assertThat(wide.submitPayment(sender.signPayment()).isAccepted()).isFalse();
    }

    @Test
    void restartBesideAStoppedPeerWaitsForAWatchtowerAtThreeOfFive() {
        var loss = fixture.dropMethods(WatchtowerMethods.READ_FEED.name());
        fixture.gatewayMachines.get(2).kill();
        fixture.runBatches(1);

        fixture.restartGateway(0, false);
        fixture.runBatches(3);

        assertThat(fixture.gateways[0].findUnreadyReason()).asString().contains("convictions");
        assertThat(fixture.submitPayment(payer.signPayment()).refusal()).isEqualTo(RefusalCode.UNAVAILABLE);
        loss.cancel();
        fixture.simulation.runUntil(fixture.gateways[0]::isReady, GatewayFixture.LONG_TIMEOUT);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void laterCommitteeIsKnownOnANewDisk() {
        Committee committee = new Committee(1, fixture.keys.committee.operators(), 4);
        fixture.submitOperation(new Operation.RegisterCommittee(committee), fixture.keys.issuerKey);
        fixture.runBatches(2);
        Payer member = fixture.createPayer(1, GatewayFixture.LOCK_LIFETIME_MILLIS);
        fixture.stopLedger();

        fixture.restartGateway(0, true);
        fixture.awaitReady();

        assertThat(fixture.submitPayment(member.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    /** Leaves the ledger and the watchtowers without a record, and only a quorum that includes the convicted operator. */
    private void convictFirstOperator() {
        Payment first = payer.signPayment();
        fixture.stopLedger();
        fixture.watchtowers
                .getFirst()
                .evidence
                .addAll(Evidence.extract(
                        fixture.keys.certify(first, 0), fixture.keys.certify(payer.signConflict(first), 0)));
        fixture.runBatches(2);
        fixture.watchtowers.getFirst().evidence.clear();
        fixture.setBehavior(Behavior.UNAVAILABLE, 3, 4);
        fixture.runBatches(1);
    }

    private void assertNoPaymentIsAccepted(int gatewayIndex) {
        for (int count = 0; count < 150; count++) {
            assertThat(fixture.submitPayment(gatewayIndex, fixture.createRequest(payer.signPayment()))
                            .isAccepted())
                    .isFalse();
            fixture.simulation.runFor(Duration.ofMillis(count / 4));
        }
    }
}
