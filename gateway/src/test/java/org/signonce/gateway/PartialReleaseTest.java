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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** A failed tap's free coins return without its wallet, whatever has become of its other coins. */
class PartialReleaseTest {
    private final GatewayFixture fixture = new GatewayFixture(175);
    private final GatewayFixture.Payer payer = fixture.createPayer();
    private final Payee payee = new Payee.Account(fixture.merchant.getPublicKey());

    @ParameterizedTest
    @CsvSource({"32, true", "32, false", "100, false"})
    void coinsBehindAFullStatementReturn(int recordCount, boolean isSettled) {
        for (int offset = 0; offset < recordCount; offset++) {
            Payment earlier = payer.signRange(payee, offset, 1);
            if (isSettled) {
                assertThat(fixture.submitPayment(earlier)).isEqualTo(PaymentOutcome.ACCEPTED);
            } else {
                fixture.guarantors.subList(0, 3).forEach(guarantor -> guarantor.tryRecord(earlier.spend()));
            }
        }

        assertReturnsPrice(payer.signRange(payee, 0, recordCount + PRICE));
    }

    @Test
    void coinsBesideAClosedLockReturn() {
        NetworkId networkId = fixture.keys.networkId;
        Hash closedId = fixture.submitOperation(
                        new Operation.FundLocks(
                                List.of(new LockOrder(payer.lock.lock().terms(), 1))),
                        fixture.keys.issuerKey)
                .getFundedLocks(networkId)
                .getFirst()
                .computeId(networkId);
        fixture.runBatches(2);
        List<Input> inputs =
                List.of(new Input(closedId, 0, 1), new Input(payer.lock.lock().computeId(networkId), 0, PRICE));
        Spend spend = new Spend(
                networkId,
                payer.key.getPublicKey(),
                0,
                inputs.stream().sorted(Comparator.comparing(Input::lockId)).toList(),
                payee,
                payer.signPayment().spend().paymentId());
        fixture.guarantors.forEach(guarantor -> guarantor.closedLockIds.add(closedId));

        assertReturnsPrice(new ReversalRequest(fixture.terminal, spend.sign(payer.key), List.of()));
    }

    @Test
    void contestedCoinsReturnAfterALongOutageOfOperators() {
        reverseContestedTapsWithLittleSpace(1);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    @Test
    void releaseThatNeedsARestartingOperatorIsRepeated() {
        Payment payment = payer.signPayment();
        fixture.guarantors
                .subList(0, 2)
                .forEach(guarantor ->
                        guarantor.tryRecord(payer.signConflict(payment).spend()));
        fixture.setBehavior(ScriptedGuarantor.Behavior.FALSE_REFUSALS, 2);
        fixture.setBehavior(ScriptedGuarantor.Behavior.UNAVAILABLE, 4);
        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment));
        fixture.runBatches(10);
        assertThat(fixture.getBalance(payer.key)).isZero();

        fixture.setBehavior(ScriptedGuarantor.Behavior.HONEST, 4);
        fixture.runBatches(6);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    @Test
    void manyContestedCoinsOfOneOwnerReturnAfterALongOutageOfOperators() {
        reverseContestedTapsWithLittleSpace(12);

        long balance = fixture.getBalance(payer.key);
        assertThat(balance).isGreaterThanOrEqualTo(8 * PRICE);
        assertThat(balance).isEqualTo(12 * PRICE);
    }

    @Test
    void burstOfContestedReversalsLeavesSpaceForAnotherOwner() {
        GatewayFixture.Payer otherPayer = fixture.createPayer();
        assertThat(reverseContestedTapsDuringOutage(200, 15_000)).anyMatch(SettlementOutcome::isReversed);

        boolean isReversed = fixture.reversePayment(0, new ReversalRequest(fixture.terminal, otherPayer.signPayment()))
                .isReversed();

        assertThat(isReversed).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void burstOfContestedReversalsLeavesSpaceAtThePeers(int gatewayIndex) {
        GatewayFixture.Payer otherPayer = fixture.createPayer();
        reverseContestedTapsDuringOutage(200, 15_000);

        assertThat(fixture.gateways).allMatch(GatewayNode::isReady);
        assertThat(fixture.reversePayment(gatewayIndex, new ReversalRequest(fixture.terminal, otherPayer.signPayment()))
                        .isReversed())
                .isTrue();
    }

    @Test
    void contestedEntryThatFillsTheOutboxAloneLeavesSpaceForFurtherReversals() {
        GatewayFixture.Payer otherPayer = fixture.createPayer();
        reverseContestedTapsDuringOutage(32, 5_000);
        List<SettlementOutcome> outcomes = new ArrayList<>();

        for (int count = 0; count < 5; count++) {
            fixture.reverseUntilFinal(otherPayer.signPayment(), 1, outcomes::add);
            fixture.runBatches(2);
        }

        assertThat(outcomes).hasSize(5).allMatch(SettlementOutcome::isReversed);
    }

    @Test
    void contestedCoinsReturnFromAnOutboxThatIsHalfFull() {
        reverseContestedTapsDuringOutage(128, 100_000);

        fixture.setBehavior(ScriptedGuarantor.Behavior.HONEST, 2, 3, 4);
        fixture.runBatches(20);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(128 * PRICE);
    }

    @Test
    void contestedCoinsReturnAfterAnotherReversalHasFoundTheOutboxHalfFull() {
        GatewayFixture.Payer otherPayer = fixture.createPayer();
        assertThat(reverseContestedTapsDuringOutage(128, 100_000)).hasSize(128).allMatch(SettlementOutcome::isReversed);
        assertThat(fixture.gateways).allMatch(GatewayNode::isReady);
        for (int count = 0; count < 20; count++) {
            assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, otherPayer.signPayment()))
                            .isReversed())
                    .isTrue();
            fixture.simulation.runFor(Duration.ofMillis(300));
        }

        fixture.setBehavior(ScriptedGuarantor.Behavior.HONEST, 2, 3, 4);
        fixture.runBatches(20);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(128 * PRICE);
    }

    private void reverseContestedTapsWithLittleSpace(int tapCount) {
        assertThat(reverseContestedTapsDuringOutage(tapCount, 100))
                .hasSize(tapCount)
                .allMatch(SettlementOutcome::isReversed);
        fixture.setBehavior(ScriptedGuarantor.Behavior.HONEST, 2, 3, 4);
        fixture.runBatches(20);
    }

    private List<SettlementOutcome> reverseContestedTapsDuringOutage(int tapCount, int maxOutboxBytes) {
        fixture.setBehavior(ScriptedGuarantor.Behavior.UNAVAILABLE, 2, 3, 4);
        fixture.reconfigureGateways(Map.of("max_outbox_bytes", maxOutboxBytes));
        List<NamedReversal> reversals = new ArrayList<>();
        while (reversals.size() < tapCount) {
            Payment payment = payer.signPayment();
            fixture.guarantors.getFirst().tryRecord(payer.signConflict(payment).spend());
            reversals.add(NamedReversal.ofCheckedSpend(new ReversalRequest(fixture.terminal, payment), false));
        }
        List<SettlementOutcome> outcomes = new ArrayList<>();
        fixture.client.reverseTaps(
                fixture.getGateway(0), reversals, GatewayFixture.LONG_TIMEOUT, (_, outcome) -> outcomes.add(outcome));
        fixture.runBatches(20);
        return outcomes;
    }

    private void assertReturnsPrice(Payment payment) {
        assertReturnsPrice(new ReversalRequest(fixture.terminal, payment));
    }

    private void assertReturnsPrice(ReversalRequest request) {
        assertThat(fixture.reversePayment(0, request).isReversed()).isTrue();
        fixture.runBatches(4);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }
}
