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
import org.signonce.protocol.Lock;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.CompletionRequest;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.SettlementOutcome.State;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.runtime.simulated.DelayRange;

/** No gateway of two groups accepts a submission that is sent after the final answer to its reversal. */
class FinalReversalTest {
    private static final int OTHER_GROUP = 3;

    private final GatewayFixture fixture = new GatewayFixture(71, Map.of(), 2);
    private final Payer payer = fixture.createPayer();
    private final Payment payment = payer.signPayment();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyGatewayRefusesAfterAllHaveRestarted(boolean isSettled) {
        if (isSettled) {
            assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);
            fixture.runBatches(2);
        }

        assertThat(reverseFinally(payment).state()).isEqualTo(isSettled ? State.REFUND_DUE : State.VOIDED);

        assertThat(submitAt(OTHER_GROUP).refusal()).isEqualTo(RefusalCode.REVERSED);
        IntStream.range(0, 6).forEach(index -> fixture.restartGateway(index, false));
        fixture.awaitReady();
        IntStream.range(0, 6)
                .forEach(index -> assertThat(submitAt(index).refusal()).isEqualTo(RefusalCode.REVERSED));
        fixture.runBatches(3);
        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    @Test
    void paymentOfAWholeLockIsMarkedWithoutSuppliedLockProofs() {
        Payment whole = payer.signRange(payment.spend().payee(), 0, GatewayFixture.LOCK_AMOUNT);
        assertThat(fixture.submitPayment(whole)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(5);

        ReversalRequest request = new ReversalRequest(fixture.terminal, whole.signedSpend(), List.of());

        assertThat(fixture.reversePayment(0, request, true).state()).isEqualTo(State.REFUND_DUE);
    }

    @Test
    void paymentOfAReclaimedLockIsMarkedWithoutSuppliedLockProofs() {
        Payer owner = fixture.createPayer(0, GatewayFixture.ACCEPT_MARGIN_MILLIS + 10_000);
        Payment old = owner.signPayment();
        assertThat(fixture.submitPayment(old)).isEqualTo(PaymentOutcome.ACCEPTED);
        Lock lock = owner.lock.lock();
        fixture.submitOperation(new Operation.Reclaim(0, lock.computeId(fixture.keys.networkId)), owner.key);
        fixture.runBatches(40);
        assertThat(fixture.getBalance(owner.key)).isEqualTo(GatewayFixture.LOCK_AMOUNT - PRICE);

        ReversalRequest request = new ReversalRequest(fixture.terminal, old.signedSpend(), List.of());

        assertThat(fixture.reversePayment(0, request, true).state()).isEqualTo(State.REFUND_DUE);
        assertThat(fixture.gateways[0].getStatus()).containsEntry("completion_entries", 0);
    }

    @Test
    void reversalThatDoesNotAwaitFinalityIsMarkedInTheBackground() {
        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment));
        fixture.runBatches(1);

        assertThat(submitAt(OTHER_GROUP).refusal()).isEqualTo(RefusalCode.REVERSED);
    }

    @Test
    void answerIsNotFinalWithoutAQuorumAndItsRepetitionsShareOneEntry() {
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);

        for (int count = 0; count < 5; count++) {
            assertThat(reverseFinally(payment).refusal()).isEqualTo(RefusalCode.REVERSAL_NOT_FINAL);
        }

        assertThat(fixture.gateways[0].getStatus()).containsEntry("completion_entries", 1);
        assertThat(fixture.getSpendStatus(payment).reversal()).isNotNull();
        fixture.setBehavior(Behavior.HONEST, 0);
        assertThat(reverseFinally(payment).state()).isEqualTo(State.VOIDED);
    }

    @Test
    void marksThatArriveAfterTheTimeoutAnswerTheRepeatedRequest() {
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);
        assertThat(reverseFinally(payment).refusal()).isEqualTo(RefusalCode.REVERSAL_NOT_FINAL);
        fixture.setBehavior(Behavior.HONEST, 0);
        fixture.runBatches(2);
        fixture.setBehavior(Behavior.UNAVAILABLE, 0);

        assertThat(reverseFinally(payment).state()).isEqualTo(State.VOIDED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void paymentInFlightIsRefusedWhenItsGroupTakesItsReversal(int gatewayIndex) {
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(200));
        List<PaymentOutcome> outcomes = startSubmission(gatewayIndex);

        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment));
        fixture.runBatches(3);

        assertThat(outcomes).containsExactly(PaymentOutcome.ofRefusal(RefusalCode.REVERSED));
        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    @Test
    void paymentThatIsBeingStoredIsPendingWhenItIsReversed() {
        fixture.gatewayMachines.subList(1, 3).forEach(peer -> peer.setDiskLatency(DelayRange.ofMillis(500, 500)));
        List<PaymentOutcome> outcomes = startSubmission(0);

        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment));
        fixture.runBatches(1);

        assertThat(outcomes).containsExactly(PaymentOutcome.PENDING);
        assertThat(fixture.submitPayment(payment).refusal()).isEqualTo(RefusalCode.REVERSED);
    }

    /** The other group has its votes before the marks, and is still writing the certificate after the final answer. */
    @Test
    void laterSubmissionDoesNotJoinAnAttemptWhoseVotesPredateTheMarks() {
        fixture.gatewayMachines.subList(4, 6).forEach(peer -> peer.setDiskLatency(DelayRange.ofMillis(1_500, 1_500)));
        List<PaymentOutcome> earlierOutcomes = startSubmission(OTHER_GROUP);

        assertThat(reverseFinally(payment).isReversed()).isTrue();

        assertThat(earlierOutcomes).isEmpty();
        assertThat(submitAt(OTHER_GROUP).refusal()).isEqualTo(RefusalCode.REVERSED);
    }

    /** Guarantors cannot mark a spend without its owner's signature, so its void would never become final. */
    @Test
    void paymentThatIsAcceptedAfterTheReversalOfAForgedCopyIsPaid() {
        Payment forged = new Payment(payment.spend().sign(fixture.merchant), payment.locks());
        SettlementOutcome outcome = fixture.reversePayment(0, new ReversalRequest(fixture.terminal, forged));
        fixture.runBatches(5);

        assertThat(submitAt(OTHER_GROUP)).isEqualTo(PaymentOutcome.ACCEPTED);

        fixture.runBatches(3);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
        assertThat(outcome.refusal()).isEqualTo(RefusalCode.INVALID_SIGNATURE);
    }

    @Test
    void groupRefusesAfterAReversalThatHasJoinedAWalletsCompletion() {
        fixture.guarantors.forEach(guarantor -> guarantor.canMark = false);
        ReversalRequest request = new ReversalRequest(fixture.terminal, payment);
        fixture.reversePayment(OTHER_GROUP, request);
        List<CompletionRequest> completions = List.of(new CompletionRequest(payment.signedSpend(), payment.locks()));
        fixture.client.completeSpends(fixture.getGateway(0), completions, GatewayFixture.LONG_TIMEOUT, (_, _) -> {});
        fixture.simulation.runFor(Duration.ofMillis(100));

        assertThat(fixture.reversePayment(0, request).state()).isEqualTo(State.VOIDED);

        assertThat(submitAt(0).refusal()).isEqualTo(RefusalCode.REVERSED);
    }

    @Test
    void forgedSignatureReversesNothing() {
        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);

        SettlementOutcome outcome =
                reverseFinally(new Payment(payment.spend().sign(fixture.merchant), payment.locks()));

        assertThat(outcome.refusal()).isEqualTo(RefusalCode.INVALID_SIGNATURE);
        assertThat(fixture.getSpendStatus(payment).reversal()).isNull();
    }

    @Test
    void reversalIsNotFinalWhileTheGuarantorsLackTheMarkMethod() {
        fixture.guarantors.forEach(guarantor -> guarantor.canMark = false);
        assertThat(reverseFinally(payment).refusal()).isEqualTo(RefusalCode.REVERSAL_NOT_FINAL);

        fixture.guarantors.forEach(guarantor -> guarantor.canMark = true);
        fixture.runBatches(10);
        assertThat(reverseFinally(payment).refusal()).isNull();
        assertThat(submitAt(2).refusal()).isEqualTo(RefusalCode.REVERSED);
        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    private List<PaymentOutcome> startSubmission(int gatewayIndex) {
        List<PaymentOutcome> outcomes = new ArrayList<>();
        List<PaymentRequest> requests = List.of(fixture.createRequest(payment).withTimeoutMillis(5_000));
        fixture.client.submitPayments(
                fixture.getGateway(gatewayIndex), requests, (_, outcome) -> outcomes.add(outcome));
        fixture.simulation.runFor(Duration.ofMillis(50));
        return outcomes;
    }

    private PaymentOutcome submitAt(int gatewayIndex) {
        return fixture.submitPayment(
                gatewayIndex, fixture.createRequest(payment).withTimeoutMillis(5_000));
    }

    private SettlementOutcome reverseFinally(Payment reversed) {
        return fixture.reversePayment(0, new ReversalRequest(fixture.terminal, reversed), true);
    }
}
