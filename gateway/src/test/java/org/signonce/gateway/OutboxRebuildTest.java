package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome.State;
import org.signonce.runtime.simulated.SimulatedDisk;

/** Disks are replaced one at a time while work exists only in the outboxes. */
class OutboxRebuildTest {
    private final GatewayFixture fixture = new GatewayFixture(121);
    private final Payer payer = fixture.createPayer();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void certificatesAndCompletionsOutlastEveryDisk(int firstIndex) {
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);
        assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payer.signPayment()))
                        .state())
                .isEqualTo(State.VOIDED);
        fixture.stopLedger();
        fixture.setBehavior(Behavior.HONEST, 0, 1, 2);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);

        for (int step = 0; step < 6; step++) {
            fixture.restartGateway((firstIndex + step) % 3, true);
            fixture.awaitReady();
        }
        assertThat(fixture.gateways)
                .allSatisfy(gateway -> assertThat(gateway.getStatus()).containsEntry("outbox_entries", 1));
        fixture.startLedger();
        fixture.setBehavior(Behavior.HONEST, 0, 1, 2);
        fixture.runBatches(5);

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
        assertThat(fixture.gateways)
                .allSatisfy(gateway -> assertThat(gateway.getStatus())
                        .containsEntry("outbox_entries", 0)
                        .containsEntry("completion_entries", 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void certificatesAndCompletionsOutlastDamageToRecoveredEntries(int damagedIndex) {
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);
        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payer.signPayment()));
        fixture.stopLedger();
        fixture.setBehavior(Behavior.HONEST, 0, 1, 2);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.restartGateway(0, false);
        fixture.runBatches(3);

        SimulatedDisk disk = fixture.gatewayMachines.get(damagedIndex).getDisk();
        disk.listFiles().stream()
                .filter(name -> name.matches("(certificates|completions)\\..*log"))
                .forEach(name -> disk.corruptByte(name, 100));
        fixture.runBatches(3);
        fixture.startLedger();
        fixture.runBatches(8);

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
        assertThat(fixture.gateways)
                .allMatch(GatewayNode::isReady)
                .allSatisfy(gateway -> assertThat(gateway.getStatus())
                        .containsEntry("outbox_entries", 0)
                        .containsEntry("completion_entries", 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void entryThatAScrubFindsDamagedOutlastsTheDiskOfItsOtherHolder(int damagedIndex) {
        fixture.stopLedger();
        int paymentCount = 100;
        for (int count = 0; count < paymentCount; count++) {
            assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        }
        SimulatedDisk disk = fixture.gatewayMachines.get(damagedIndex).getDisk();
        disk.corruptByte(
                disk.listFiles().stream()
                        .filter(name -> name.matches("certificates\\..*log"))
                        .sorted()
                        .toList()
                        .get(2),
                100);
        fixture.runBatches(70);
        fixture.awaitReady();

        fixture.restartGateway(1 - damagedIndex, true);
        fixture.awaitReady();
        fixture.restartGateway(damagedIndex, false);
        fixture.startLedger();
        fixture.runBatches(10);

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(paymentCount * PRICE);
    }

    /** The backlog exceeds both a page of records and a page of held IDs. */
    @Test
    void largeBacklogIsCopiedWhole() {
        int paymentCount = 4_500;
        fixture.stopLedger();
        for (int offset = 0; offset < paymentCount; offset++) {
            Payment payment = payer.signRange(new Payee.Account(fixture.merchant.getPublicKey()), offset, 1);
            assertThat(fixture.submitPayment(offset % 3, fixture.createRequest(payment)))
                    .isEqualTo(PaymentOutcome.ACCEPTED);
        }

        fixture.restartGateway(1, true);
        fixture.awaitReady();

        assertThat(fixture.gateways[1].getStatus()).containsEntry("outbox_entries", paymentCount);
    }

    @Test
    void newDiskTakesPaymentsAfterAHandOverButIsNotReadyUntilItHasCopiedEveryPeer() {
        fixture.gatewayMachines.get(1).kill();
        fixture.runBatches(1);

        fixture.restartGateway(0, true);
        fixture.runBatches(3);
        fixture.restartGateway(0, false);
        fixture.runBatches(3);

        assertThat(fixture.gateways[0].findUnreadyReason()).asString().contains("outboxes");
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.startGateway(1);
        fixture.awaitReady();
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }
}
