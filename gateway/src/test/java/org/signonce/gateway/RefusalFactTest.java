package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SpendVerdict;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;

/** A refusal is final only with a positive fact. Each test of a pending outcome fails under one weaker rule. */
class RefusalFactTest {
    private static final int OTHER_GROUP = 3;
    private static final PaymentOutcome PENDING_CONFLICT = PaymentOutcome.ofPending(RefusalCode.CONFLICT);
    private static final PaymentOutcome FINAL_CONFLICT = PaymentOutcome.ofRefusal(RefusalCode.CONFLICT);

    private final GatewayFixture fixture = new GatewayFixture(59, Map.of(), 2, new TestNetwork(59, 5, 7));
    private final Payer payer = fixture.createPayer(0, GatewayFixture.ACCEPT_MARGIN_MILLIS + 10_000);
    private final Payment payment = payer.signPayment();

    /** The two operators outside the certificate name the owner's rival, so 1 liar makes n - k + 1 names, and 2 make k - 1. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void liarsAndACheatingOwnerGetNoFinalRefusalForAnUnsettledAcceptedPayment(int liarCount) {
        Payment rival = payer.signConflict(payment);
        IntStream.of(5, 6).forEach(index -> fixture.guarantors.get(index).tryRecord(rival.spend()));
        Cancellable loss = acceptWithoutSettling();
        for (ScriptedGuarantor liar : fixture.guarantors.subList(0, liarCount)) {
            liar.behavior = Behavior.FALSE_REFUSALS;
            liar.inventedSpendId = rival.id();
        }

        PaymentOutcome outcome = submitAt(OTHER_GROUP, payment);

        assertThat(outcome).isEqualTo(liarCount == 0 ? PaymentOutcome.ACCEPTED : PENDING_CONFLICT);
        assertSettles(loss);
    }

    @Test
    void ledgerThatLacksTheSpendMakesNoRefusalFinal() {
        Cancellable loss = acceptWithoutSettling();
        fixture.setBehavior(Behavior.FALSE_REFUSALS, 0, 1, 2, 3, 4, 5, 6);

        assertThat(submitAt(OTHER_GROUP, payment)).isEqualTo(PENDING_CONFLICT);
        assertSettles(loss);
    }

    @Test
    void requestForACertificateGetsAFinalRefusalOnlyWithAFact() {
        Payment transfer = payer.signPayment(new Payee.Account(payer.key.getPublicKey()));
        PaymentRequest request =
                PaymentRequest.ofWallet(transfer, GatewayFixture.TIMEOUT_MILLIS).withCertificate();
        PaymentRequest rival = PaymentRequest.ofWallet(payer.signConflict(transfer), GatewayFixture.TIMEOUT_MILLIS)
                .withCertificate();
        Cancellable loss = fixture.dropMethods("ledger.submit_certificates");
        assertThat(fixture.submitPayment(0, request).certificate()).isNotNull();
        fixture.setBehavior(Behavior.FALSE_REFUSALS, 0, 1, 2, 3, 4, 5, 6);

        assertThat(fixture.submitPayment(OTHER_GROUP, request)).isEqualTo(PENDING_CONFLICT);
        loss.cancel();
        fixture.runBatches(15);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
        assertThat(fixture.submitPayment(OTHER_GROUP, request).refusal()).isNull();
        assertThat(fixture.submitPayment(OTHER_GROUP, rival)).isEqualTo(FINAL_CONFLICT);
    }

    @Test
    void acceptMarginMakesNoRefusalFinal() {
        Cancellable loss = acceptWithoutSettling();
        fixture.runBatches(11);

        assertThat(submitAt(OTHER_GROUP, payment)).isEqualTo(PaymentOutcome.ofPending(RefusalCode.LOCK_EXPIRED));
        assertSettles(loss);
    }

    /** A query that read the status before the coins would take the spend's own settlement for a rival's. */
    @Test
    void spendThatSettlesDuringItsRetryIsNotTakenForARival() {
        fixture.setBehavior(Behavior.FALSE_REFUSALS, 0, 1, 2, 3, 4, 5, 6);
        Payer lastingPayer = fixture.createPayer();
        Set<PaymentOutcome> outcomes = new HashSet<>();
        for (int delayMicros = 0; delayMicros < 60_000; delayMicros += 250) {
            Payment transfer = lastingPayer.signPayment(new Payee.Account(lastingPayer.key.getPublicKey()));
            fixture.simulation.schedule(
                    Duration.ofNanos(1_000L * delayMicros),
                    () -> fixture.ledger.submitCertificates(
                            List.of(fixture.keys.certify(transfer, 0, 1, 2, 3, 4)), _ -> {}));
            outcomes.add(fixture.submitPayment(0, PaymentRequest.ofWallet(transfer, GatewayFixture.TIMEOUT_MILLIS)));
            fixture.simulation.runFor(Duration.ofMillis(100));
        }

        assertThat(outcomes).containsExactlyInAnyOrder(PaymentOutcome.ACCEPTED, PENDING_CONFLICT);
    }

    @Test
    void namesThatArriveAfterAQuorumIsRuledOutCompleteTheProof() {
        Payment rival = payer.signConflict(payment);
        fixture.stopLedger();
        for (int index = 0; index < 7; index++) {
            fixture.guarantors.get(index).tryRecord(rival.spend());
            fixture.guarantors.get(index).delay = Duration.ofMillis(2L * index);
        }

        assertThat(submitAt(0, payment)).isEqualTo(FINAL_CONFLICT);
    }

    @Test
    void reclaimMakesLockExpiredFinal() {
        Hash lockId = payment.spend().inputs().getFirst().lockId();
        fixture.submitOperation(new Operation.Reclaim(0, lockId), payer.key);
        fixture.runBatches(20);
        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ofPending(RefusalCode.LOCK_EXPIRED));

        fixture.runBatches(12);

        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ofRefusal(RefusalCode.LOCK_EXPIRED));
    }

    @Test
    void releaseMakesConflictFinal() {
        var order = ReleaseOrder.sign(fixture.keys.networkId, payer.lock, 0, PRICE, payer.key);
        ReleaseOutcome released = fixture.awaitOutcome(callback -> fixture.client.releaseCoins(
                fixture.getGateway(0), List.of(order), GatewayFixture.LONG_TIMEOUT, callback));
        assertThat(released).isEqualTo(ReleaseOutcome.CONSUMED);

        assertThat(submitAt(0, payment)).isEqualTo(FINAL_CONFLICT);
    }

    @Test
    void ledgerTellsNothingAboutCoinsWithoutTheOwnersSignature() {
        Payment rival = payer.signConflict(payment);
        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(1);
        SignedSpend forged =
                new SignedSpend(rival.spend(), payment.signedSpend().signature());
        Spend spend = rival.spend();
        var stranger = fixture.keys.createKey();
        SignedSpend foreign = new Spend(
                        fixture.keys.networkId,
                        stranger.getPublicKey(),
                        0,
                        spend.inputs(),
                        spend.payee(),
                        spend.paymentId())
                .sign(stranger);

        CallResult<List<SpendVerdict>> verdicts = fixture.simulation.await(callback -> fixture.ledger.getSpendVerdicts(
                List.of(payment.signedSpend(), rival.signedSpend(), forged, foreign), callback));

        assertThat(verdicts.getOrThrow())
                .containsExactly(
                        SpendVerdict.PAID,
                        SpendVerdict.CONSUMED,
                        SpendVerdict.INVALID_SIGNATURE,
                        SpendVerdict.UNDECIDED);
    }

    @Test
    void outcomeStaysPendingWithoutItsReason() {
        fixture.setBehavior(Behavior.FALSE_REFUSALS, 0, 1, 2, 3, 4, 5, 6);
        fixture.dropMethods(GatewayMethods.GET_PENDING_REASONS.name());

        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.PENDING);
    }

    private Cancellable acceptWithoutSettling() {
        Cancellable loss = fixture.dropMethods("ledger.submit_certificates");
        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        return loss;
    }

    private void assertSettles(Cancellable loss) {
        loss.cancel();
        fixture.runBatches(15);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
        assertThat(submitAt(OTHER_GROUP, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    private PaymentOutcome submitAt(int gatewayIndex, Payment submitted) {
        return fixture.submitPayment(gatewayIndex, fixture.createRequest(submitted));
    }
}
