package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedMachine;

/** The work of a gateway that is cut off is done in time while any node that it reaches can do it. */
class CutOffGatewayTest {
    private final GatewayFixture fixture = new GatewayFixture(171);
    private final GatewayFixture.Payer payer = fixture.createPayer();

    @Test
    void thirdGatewayRelaysForBothHoldersOfACertificate() {
        blockLedgerLinks(2);

        assertPaymentsSettle(1);
    }

    @Test
    void gatewaysThatEachLackAnotherPartitionRelayForOneAnother() {
        GatewayFixture.Payer[] payers = new GatewayFixture.Payer[2];
        while (payers[0] == null || payers[1] == null) {
            GatewayFixture.Payer candidate = fixture.createPayer();
            payers[fixture.ledger.getRouting().getLockPartition(0, candidate.key.getPublicKey())] = candidate;
        }
        for (int index = 0; index < 3; index++) {
            fixture.simulation
                    .getNetwork()
                    .blockLink(
                            fixture.getGateway(index),
                            fixture.ledgerMachines.get(Math.min(index, 1)).getEndpoint());
        }

        for (int count = 0; count < 400; count++) {
            assertThat(fixture.submitPayment(payers[count % 2].signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        }
        fixture.runBatches(8);

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(400 * PRICE);
    }

    @Test
    void oneGuarantorRelaysForAWholeGroup() {
        fixture.guarantors.getLast().startRelay(fixture.directory);
        blockLedgerLinks(3);

        assertPaymentsSettle(600);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void relayedClaimRanksFirst(boolean hasDishonestRelays) {
        fixture.submitOperation(
                new Operation.RegisterAcquirer(
                        fixture.keys.createKey().getPublicKey(), fixture.reversalKey.getPublicKey()),
                fixture.keys.issuerKey);
        Payment settled = payer.signPayment();
        Payment claim = payer.signConflict(settled);
        fixture.ledger.submitCertificates(List.of(fixture.keys.certify(settled, 0, 3, 4)), _ -> {});
        fixture.runBatches(1);
        if (hasDishonestRelays) {
            fixture.guarantors
                    .subList(0, 4)
                    .forEach(guarantor -> guarantor.startEndorsementMisroutingRelay(fixture.directory));
        }
        fixture.simulation.schedule(
                Duration.ofSeconds(hasDishonestRelays ? 10 : 0),
                () -> fixture.guarantors.getLast().startRelay(fixture.directory));
        blockLedgerLinks(3);

        assertThat(fixture.submitPayment(claim)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.simulation.runFor(Duration.ofMillis(GatewayFixture.ACCEPT_MARGIN_MILLIS / 2));
        fixture.runBatches(hasDishonestRelays ? 10 : 0);

        CallResult<SpendDetails> details =
                fixture.simulation.await(callback -> fixture.ledger.getSpendDetails(claim.spend(), callback));
        assertThat(details.getOrThrow().isPriorityClaim()).isTrue();
        assertThat(fixture.gateways[0].getStatus()).containsEntry("outbox_entries", 0);
    }

    @Test
    void forgedReceiptsDoNotAcknowledgeACertificate() {
        fixture.guarantors.subList(0, 4).forEach(guarantor -> guarantor.startDishonestRelay(fixture.directory));
        fixture.guarantors.getLast().startRelay(fixture.directory);
        blockLedgerLinks(3);

        assertPaymentsSettle(5);
    }

    @Test
    void receiptsOfAnotherPartitionDoNotEndTheSearchForARelay() {
        fixture.guarantors.getFirst().startMisroutingRelay(fixture.directory);
        blockLedgerLinks(3);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(8);

        fixture.guarantors.getLast().startRelay(fixture.directory);
        fixture.runBatches(8);

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
    }

    @Test
    void addressesOfOneOperatorDoNotHideTheOtherRelays() {
        List<ScriptedGuarantor> guarantors = fixture.guarantors.stream()
                .sorted(Comparator.comparing(guarantor -> guarantor.key.getPublicKey()))
                .toList();
        guarantors.getFirst().listFalseAddresses();
        guarantors.getLast().startRelay(fixture.directory);
        fixture.reconfigureGateways(Map.of());
        blockLedgerLinks(3);

        assertPaymentsSettle(5);
    }

    @Test
    void silentRelayLosesItsTurns() {
        ScriptedGuarantor silent = fixture.guarantors.getFirst();
        silent.startSilentRelay(fixture.directory);
        fixture.guarantors.getLast().startRelay(fixture.directory);
        blockLedgerLinks(3);
        for (int count = 0; count < 10; count++) {
            assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
            fixture.runBatches(2);
        }
        fixture.runBatches(15);

        for (int count = 0; count < 100; count++) {
            assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
            fixture.simulation.runFor(Duration.ofMillis(20));
        }
        fixture.runBatches(3);

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(110 * PRICE);
    }

    @Test
    void endOfALedgerOutageRelaysNoCertificate() {
        fixture.guarantors.forEach(guarantor -> guarantor.startRelay(fixture.directory));
        List<Message> relayed = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.hasMethod(RelayMethods.SUBMIT_CERTIFICATES)) {
                relayed.add(message);
            }
        });
        for (int index = 0; index < 10; index++) {
            fixture.stopLedger();
            assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
            fixture.simulation.runFor(Duration.ofMillis(2_000 + 70 * index));
            fixture.startLedger();
            fixture.runBatches(3);
        }

        assertThat(relayed).isEmpty();
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(10 * PRICE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void peerCompletesTheReversalsOfGatewaysThatReachNoGuarantor(int cutOffCount) {
        for (int index = 0; index < cutOffCount; index++) {
            Endpoint gateway = fixture.getGateway(index);
            fixture.guarantors.forEach(
                    guarantor -> fixture.simulation.getNetwork().blockLink(gateway, guarantor.endpoint));
        }

        for (int count = 0; count < 100; count++) {
            assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payer.signPayment()))
                            .isReversed())
                    .isTrue();
        }
        fixture.runBatches(7);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(100 * PRICE);
    }

    private void blockLedgerLinks(int gatewayCount) {
        for (SimulatedMachine gateway : fixture.gatewayMachines.subList(0, gatewayCount)) {
            fixture.ledgerMachines.forEach(
                    ledger -> fixture.simulation.getNetwork().blockLink(gateway.getEndpoint(), ledger.getEndpoint()));
        }
    }

    private void assertPaymentsSettle(int paymentCount) {
        for (int count = 0; count < paymentCount; count++) {
            assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        }
        fixture.simulation.runFor(Duration.ofMillis(GatewayFixture.ACCEPT_MARGIN_MILLIS / 2));

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(paymentCount * PRICE);
        assertThat(fixture.gateways[0].getStatus()).containsEntry("outbox_entries", 0);
    }
}
