package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.runtime.simulated.SimulatedMachine;

/** One gateway that reaches k guarantors and the ledger returns every voided tap of its acquirer. Two groups have six gateways. */
class AnyGatewayReturnTest {
    private final GatewayFixture fixture = new GatewayFixture(211, Map.of("min_payments_in_flight", 64), 2);
    private final Payer payer = fixture.createPayer();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 5})
    void onlyRunningGatewayReturnsTheMoney(int survivorIndex) {
        voidTapsDuringOutage(5);

        IntStream.range(0, 6)
                .filter(index -> index != survivorIndex)
                .forEach(index -> fixture.gatewayMachines.get(index).kill());
        fixture.runBatches(2);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(5 * PRICE);
    }

    @Test
    void gatewayWithoutPeersTakesAReversalAndReturnsItsMoney() {
        fixture.gatewayMachines.subList(1, 6).forEach(SimulatedMachine::kill);
        fixture.runBatches(2);

        assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payer.signPayment()), true)
                        .isReversed())
                .isTrue();
        fixture.runBatches(2);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    @Test
    void moneyReturnsAfterEveryGatewayHasLostItsDiskAndTheLedgerHasRestarted() {
        voidTapsDuringOutage(5);

        fixture.ledgerMachines.forEach(SimulatedMachine::losePower);
        IntStream.range(0, 6).forEach(index -> fixture.restartGateway(index, true));
        fixture.startLedger();
        fixture.runBatches(6);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(5 * PRICE);
    }

    /** Two operators hold another spend, so the tap needs all three others, of which five gateways miss one. */
    @Test
    void contestedTapReturnsThroughTheOnlyGatewayThatReachesItsQuorum() {
        Payment payment = payer.signPayment();
        Spend rival = payer.signConflict(payment).spend();
        fixture.guarantors.subList(3, 5).forEach(guarantor -> guarantor.tryRecord(rival));
        IntStream.range(0, 5)
                .forEach(index -> fixture.simulation
                        .getNetwork()
                        .blockLink(fixture.getGateway(index), fixture.guarantors.getFirst().endpoint));

        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment));
        fixture.runBatches(5);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    @Test
    void gatewaysDoNotRepeatEachOthersWork() {
        for (int count = 0; count < 300; count++) {
            fixture.reversePayment(count % 6, new ReversalRequest(fixture.terminal, payer.signPayment()));
        }
        fixture.runBatches(3);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(300 * PRICE);
        assertThat(fixture.guarantors)
                .allSatisfy(guarantor -> assertThat(guarantor.requestedCount).isLessThanOrEqualTo(300));
    }

    /** The guarantors vote 500 times a second. Payments ask for 600, and the returns of aborted taps for 100. */
    @Test
    void lastingOverloadDelaysNoReturnBeyondTheDeadline() {
        fixture.guarantors.forEach(guarantor -> guarantor.serviceTime = Duration.ofMillis(2));
        Payer crowd = fixture.createPayer();
        Payee payee = new Payee.Account(fixture.merchant.getPublicKey());
        List<Integer> failedCountsBySecond = new ArrayList<>();
        int failedCount = 0;

        for (int tick = 0; tick < 30 * 50; tick++) {
            int firstOffset = 12 * tick;
            List<PaymentRequest> requests = IntStream.range(firstOffset, firstOffset + 12)
                    .mapToObj(offset -> fixture.createRequest(crowd.signRange(payee, offset, 1)))
                    .toList();
            fixture.client.submitPayments(fixture.getGateway(0), requests, (_, _) -> {});
            for (int count = 0; count < 2; count++) {
                fixture.reverseUntilFinal(payer.signRange(payee, failedCount++, 1), 0, _ -> {});
            }
            fixture.simulation.runFor(Duration.ofMillis(20));
            if (tick % 50 == 49) {
                failedCountsBySecond.add(failedCount);
                int dueCount = failedCountsBySecond.size() <= 15
                        ? 0
                        : failedCountsBySecond.get(failedCountsBySecond.size() - 16);
                assertThat(fixture.getBalance(payer.key)).isGreaterThanOrEqualTo(dueCount);
            }
        }
    }

    private void voidTapsDuringOutage(int tapCount) {
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);
        for (int count = 0; count < tapCount; count++) {
            assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payer.signPayment()))
                            .isReversed())
                    .isTrue();
        }
        fixture.runBatches(2);
        assertThat(fixture.getBalance(payer.key)).isZero();
        fixture.setBehavior(Behavior.HONEST, 0, 1, 2);
    }
}
