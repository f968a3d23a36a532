package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Network;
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
        fixture.gatewayMachines.get(1).kill();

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
        assertThat(fixture.gateways[0].findUnreadyReason()).asString().contains("convictions");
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
    void twoGatewaysRestartWithoutTheThirdWhileAWatchtowerIsDown() {
        fixture.gatewayMachines.forEach(SimulatedMachine::kill);
        fixture.simulation.getNetwork().isolate(List.of(fixture.watchtowers.getLast().endpoint));
        fixture.startGateway(0);
        fixture.startGateway(1);
        fixture.runBatches(5);

        PaymentOutcome outcome = fixture.submitPayment(payer.signPayment());

        assertThat(fixture.gateways[0].isReady()).isEqualTo(outcome.isAccepted());
        expectFailure(
                "two gateways that restart without the third need every watchtower",
                () -> assertThat(outcome).isEqualTo(PaymentOutcome.ACCEPTED));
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

    @Test
    void newGroupBecomesReadyWithoutItsThirdMember() {
        fixture.gatewayMachines.forEach(SimulatedMachine::kill);

        fixture.restartGateway(0, true);
        fixture.runBatches(1);
        fixture.restartGateway(1, true);
        fixture.runBatches(2);

        assertThat(List.of(fixture.gateways[0], fixture.gateways[1])).allMatch(GatewayNode::isReady);
    }

    @Test
    void newDiskIsNotReadyWhileThePeersLackTheMethodsThatRebuildIt() {
        fixture.gatewayMachines.forEach(SimulatedMachine::kill);
        fixture.gatewayMachines.subList(1, 3).forEach(this::startWithoutRebuildMethods);
        fixture.restartGateway(0, true);
        fixture.runBatches(3);
        assertThat(fixture.gateways[0].isReady()).isFalse();

        fixture.restartGateway(1, false);
        fixture.runBatches(3);
        assertThat(fixture.gateways[0].isReady()).isFalse();

        fixture.restartGateway(2, false);
        fixture.runBatches(3);
        assertThat(fixture.gateways[0].isReady()).isTrue();
    }

    @Test
    void existingDiskTakesPaymentsBesidePeersThatLackTheNewerMethods() {
        assertRestartBesideOlderPeersTakesPayments();
    }

    private void assertRestartBesideOlderPeersTakesPayments() {
        fixture.gatewayMachines.forEach(SimulatedMachine::kill);
        fixture.gatewayMachines.subList(1, 3).forEach(this::startWithoutRebuildMethods);
        fixture.stopLedger();

        fixture.restartGateway(0, false);
        fixture.runBatches(1);

        assertThat(fixture.gateways[0].isReady()).isTrue();
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void convictionForAFalseStatementDoesNotSeparateAGatewayFromOlderPeers() {
        Spend spend = payer.signPayment().spend();
        Input range = spend.inputs().getFirst();
        SigningKey operator = fixture.keys.operatorKeys.getFirst();
        Statement statement = Statement.sign(
                fixture.keys.networkId,
                range,
                List.of(new Statement.Entry(range.offset(), range.end(), Statement.RELEASED)),
                operator);
        fixture.watchtowers
                .getFirst()
                .evidence
                .add(new Evidence.DeniedVote(
                        spend, Vote.sign(fixture.keys.networkId, spend.id(), operator), statement));
        fixture.runBatches(2);
        assertThat(fixture.gateways[0].getStatus())
                .containsEntry("convicted_operators", List.of(operator.getPublicKey()));

        assertRestartBesideOlderPeersTakesPayments();
    }

    @Test
    void secondSpendIsNotAcceptedBesidePeersThatCheckNoPaymentId() {
        Payment payment = payer.signPayment();
        fixture.gatewayMachines.getFirst().kill();
        assertThat(fixture.submitPayment(1, fixture.createRequest(payment))).isEqualTo(PaymentOutcome.ACCEPTED);
        assertRestartBesideOlderPeersTakesPayments();

        PaymentOutcome outcome = fixture.submitPayment(payer.signAgain(payment));

        expectFailure(
                "a half-upgraded group can accept a payment ID twice",
                () -> assertThat(outcome).isNotEqualTo(PaymentOutcome.ACCEPTED));
    }

    /** A gateway of 0.2.0 takes {@code UNKNOWN_METHOD} as a complete copy, and would report an empty disk as rebuilt. */
    @ParameterizedTest
    @ValueSource(ints = {414, 415})
    void retiredCopyMethodIsUnavailable(int methodId) {
        var method = new Method<>(methodId, "gateway.copy", Access.SAME_ORGANIZATION, PublicKey.CODEC, Empty.CODEC);
        SimulatedMachine peer = fixture.gatewayMachines.get(1);
        peer.kill();
        Network network = peer.boot().getNetwork();

        CallResult<Empty> result = fixture.simulation.await(callback -> network.call(
                fixture.getGateway(0), method, payer.key.getPublicKey(), GatewayFixture.LONG_TIMEOUT, callback));

        assertThat(result)
                .isInstanceOfSatisfying(
                        CallResult.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    /** Serves only the time bound, the group state and the outbox methods 410 to 413, whose requests it acknowledges unread. */
    private void startWithoutRebuildMethods(SimulatedMachine machine) {
        Network network = machine.boot().getNetwork();
        Codec<byte[]> unread = new Codec<>(ByteWriter::writeRaw, reader -> reader.readRaw(reader.getRemaining()));
        for (int id = 410; id <= 413; id++) {
            Method<byte[], Empty> method =
                    new Method<>(id, "gateway.outbox_" + id, Access.SAME_ORGANIZATION, unread, Empty.CODEC);
            network.register(method, (_, _, responder) -> responder.respond(Empty.INSTANCE));
        }
        network.register(
                new Method<>(416, "gateway.exchange_group_state", Access.SAME_ORGANIZATION, unread, unread),
                (_, state, responder) -> {
                    // The registry follows the version, the member index and a flag.
                    Registry registry =
                            Registry.readFrom(new ByteReader(fixture.keys.networkId, state, 3, state.length - 3));
                    if (!registry.equals(registry.toNarrowFormat())) {
                        responder.fail(ErrorCode.MALFORMED, "the registry is not in the narrow format");
                        return;
                    }
                    // The member index follows the version.
                    state[1] = (byte) fixture.gatewayMachines.indexOf(machine);
                    responder.respond(state);
                });
        network.register(
                GatewayMethods.GET_TIME_BOUND,
                (_, _, responder) ->
                        responder.respond(fixture.simulation.getWallMillis() + GatewayFixture.BATCH_INTERVAL_MILLIS));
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
