package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.LONG_TIMEOUT;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.CompletionRequest;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.SettlementOutcome.State;
import org.signonce.protocol.api.gateway.StatusRequest;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Reversals, the completion of reversed spends, refunds and status queries. */
@Tag("slow")
class GatewayReversalTest {
    private final GatewayFixture fixture = new GatewayFixture(21);
    private final Payer payer = fixture.createPayer();
    private final Payment payment = payer.signPayment();
    private final GatewayCredential apiKey = fixture.tokens.issueMerchantCredential(fixture.merchant.getPublicKey());

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void moneyOfAFailedTapReturnsWithinTwoBatchesOfAReachableQuorum(boolean hasLockProofs) {
        fixture.setBehavior(Behavior.SILENT, 0, 1, 2);
        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.TIMED_OUT);
        ReversalRequest request = new ReversalRequest(
                fixture.terminal, payment.signedSpend(), hasLockProofs ? payment.locks() : List.of());
        assertThat(fixture.reversePayment(1, request).state()).isEqualTo(State.VOIDED);
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);
        fixture.runBatches(30);
        assertThat(fixture.getBalance(payer.key)).isZero();

        fixture.setBehavior(Behavior.HONEST, 0);
        fixture.runBatches(2);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
        assertThat(fixture.getBalance(fixture.merchant)).isZero();
    }

    @Test
    void reversalOfASettledPaymentRefundsItOnce() {
        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(2);

        assertThat(reverse(fixture.terminal).state()).isEqualTo(State.REFUND_DUE);
        assertThat(reverse(apiKey).state()).isEqualTo(State.REFUND_DUE);

        fixture.runBatches(3);
        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
        assertThat(fixture.getBalance(fixture.merchant)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void paymentIsRefusedAfterItsReversal(boolean isSettled) {
        if (isSettled) {
            assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);
            fixture.runBatches(2);
        }
        assertThat(reverse(fixture.terminal).isReversed()).isTrue();

        assertThat(fixture.submitPayment(payment).refusal()).isEqualTo(RefusalCode.REVERSED);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void onlyTheNamedTerminalOrItsMerchantMayReverse() {
        PublicKey merchant = fixture.merchant.getPublicKey();
        GatewayCredential otherMerchant =
                fixture.tokens.issueMerchantCredential(fixture.keys.createKey().getPublicKey());

        assertThat(reverse(new GatewayCredential(merchant, 7, Hash.ZERO)).refusal())
                .isEqualTo(RefusalCode.UNAUTHENTICATED);
        assertThat(reverse(fixture.tokens.issueTerminalCredential(merchant, 8)).refusal())
                .isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        assertThat(reverse(otherMerchant).refusal()).isEqualTo(RefusalCode.WRONG_PAYEE);
        assertThat(getStatus(otherMerchant).refusal()).isEqualTo(RefusalCode.WRONG_PAYEE);
        assertThat(fixture.getSpendStatus(payment).reversal()).isNull();
        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void spendIsNotCompletedBeforeItsReversalHasAReceipt() {
        fixture.stopLedger();

        assertThat(reverse(fixture.terminal).isRetryable()).isTrue();

        fixture.runBatches(2);
        assertThat(fixture.countRequestedVotes()).isZero();
    }

    @Test
    void spendWhoseCoinsAnotherHoldsIsProbedRarelyAndReturnsOnceThatIsVoided() {
        Spend rival = payer.signConflict(payment).spend();
        fixture.guarantors.subList(2, 5).forEach(guarantor -> guarantor.tryRecord(rival));
        fixture.setBehavior(Behavior.UNAVAILABLE, 0);
        assertThat(reverse(fixture.terminal).state()).isEqualTo(State.VOIDED);
        fixture.runBatches(100);
        assertThat(fixture.getBalance(payer.key)).isZero();
        assertThat(fixture.guarantors.getLast().requestedCount).isLessThan(150);
        assertThat(fixture.gateways)
                .allMatch(node -> node.getStatus().get("completion_entries").equals(0));

        fixture.submitOperation(new Operation.Reverse(rival), fixture.merchant, Outcome.VOIDED);
        fixture.runBatches(3);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    /** Two lying operators make an honest spend look like a raced one while a third is down. */
    @Test
    void contestedCompletionsAreProbedRarelyAndFinishWithinTwoBatchesOfTheRecovery() {
        fixture.setBehavior(Behavior.FALSE_REFUSALS, 3, 4);
        fixture.setBehavior(Behavior.UNAVAILABLE, 0);
        for (int count = 0; count < 50; count++) {
            fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payer.signPayment()));
        }
        fixture.runBatches(600);
        assertThat(fixture.guarantors.getFirst().requestedCount).isBetween(50, 50 + 610);

        fixture.setBehavior(Behavior.HONEST, 0);
        fixture.runBatches(2);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(50 * PRICE);
    }

    /** Each spend is an outbox entry of its own, and the quorum needs an operator that answers after 400 ms. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backlogOfAnOutageDrainsOverSlowLinks(boolean hasPayments) {
        Payer other = fixture.createPayer();
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);
        for (int count = 0; count < 2_000; count++) {
            fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payer.signPayment()));
        }

        fixture.guarantors.getFirst().delay = Duration.ofMillis(400);
        fixture.setBehavior(Behavior.HONEST, 0);
        for (int tick = 0; tick < (hasPayments ? 240 : 202); tick++) {
            if (hasPayments) {
                PaymentRequest request =
                        fixture.createRequest(other.signPayment()).withTimeoutMillis(2_000);
                fixture.client.submitPayments(
                        fixture.getGateway(0),
                        List.of(request),
                        (_, outcome) -> assertThat(outcome).isEqualTo(PaymentOutcome.ACCEPTED));
            }
            fixture.simulation.runFor(Duration.ofMillis(50));
        }

        assertThat(fixture.getBalance(payer.key)).isEqualTo(2_000 * PRICE);
    }

    @Test
    void contestedCompletionOutlastsALongOutageOfAnOperator() {
        Payer owner = fixture.createPayer(0, GatewayFixture.MAX_LOCK_LIFETIME_MILLIS);
        Payment lasting = owner.signPayment();
        Spend rival = owner.signConflict(lasting).spend();
        fixture.guarantors.subList(3, 5).forEach(guarantor -> guarantor.tryRecord(rival));
        fixture.setBehavior(Behavior.UNAVAILABLE, 0);
        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, lasting));
        fixture.simulation.runFor(Duration.ofMinutes(61));

        fixture.setBehavior(Behavior.HONEST, 0);
        fixture.runBatches(3);

        assertThat(fixture.getBalance(owner.key)).isEqualTo(PRICE);
        assertThat(fixture.gateways)
                .allMatch(node -> node.getStatus().get("completion_entries").equals(0));
    }

    @Test
    void anonymousCompletionActsOnlyOnAVoidedSpendWithAValidSignature() {
        assertThat(complete(payment).state()).isEqualTo(State.UNKNOWN);
        fixture.submitOperation(new Operation.Reverse(payment.spend()), fixture.merchant, Outcome.VOIDED);
        assertThat(complete(new Payment(payment.spend().sign(fixture.merchant), payment.locks()))
                        .refusal())
                .isEqualTo(RefusalCode.INVALID_SIGNATURE);
        fixture.runBatches(2);
        assertThat(fixture.countRequestedVotes()).isZero();

        assertThat(complete(payment).state()).isEqualTo(State.VOIDED);
        fixture.runBatches(3);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    @Test
    void completionReplacesInvalidLockProofs() {
        List<ProvenLock> otherLocks = List.of(fixture.createPayer().lock);

        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment.signedSpend(), otherLocks));
        fixture.runBatches(3);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, false", "400, 2, false", "5, 3, false", "1, 2, true"})
    void anotherGroupCompletesTheReversalsOfAGroupThatReachesNoGuarantor(
            int tapCount, int groupCount, boolean losesLedger) {
        GatewayFixture groups = new GatewayFixture(23, Map.of(), groupCount);
        Payer owner = groups.createPayer();
        for (int index = 0; index < 3 * (groupCount - 1); index++) {
            for (ScriptedGuarantor guarantor : groups.guarantors) {
                groups.simulation.getNetwork().blockLink(groups.getGateway(index), guarantor.endpoint);
            }
        }
        List<NamedReversal> reversals = Stream.generate(() ->
                        NamedReversal.ofCheckedSpend(new ReversalRequest(groups.terminal, owner.signPayment()), false))
                .limit(tapCount)
                .toList();

        groups.client.reverseTaps(
                groups.getGateway(0),
                reversals,
                GatewayFixture.LONG_TIMEOUT,
                (_, outcome) -> assertThat(outcome.isReversed()).isTrue());
        if (losesLedger) {
            groups.simulation.runUntil(
                    () -> groups.gateways[0]
                            .getStatus()
                            .get("completion_entries")
                            .equals(1),
                    GatewayFixture.LONG_TIMEOUT);
            groups.gatewayMachines
                    .subList(0, 3)
                    .forEach(gateway -> groups.ledgerMachines.forEach(ledger ->
                            groups.simulation.getNetwork().blockLink(gateway.getEndpoint(), ledger.getEndpoint())));
        }
        groups.runBatches(15);

        assertThat(groups.getBalance(owner.key)).isEqualTo(tapCount * PRICE);
    }

    @Test
    void racesDuringAnOutageCannotFillTheOutbox() {
        GatewayFixture small = new GatewayFixture(22, Map.of("max_outbox_bytes", 100_000));
        Payer cheater = small.createPayer();
        small.setBehavior(Behavior.UNAVAILABLE, 0);

        for (int count = 0; count < 500; count++) {
            Payment raced = cheater.signPayment();
            Spend rival = cheater.signConflict(raced).spend();
            small.guarantors.subList(3, 5).forEach(guarantor -> guarantor.tryRecord(rival));
            assertThat(small.reversePayment(0, new ReversalRequest(small.terminal, raced))
                            .state())
                    .isEqualTo(State.VOIDED);
            small.simulation.runFor(Duration.ofMillis(10));
        }
    }

    @Test
    void racesThatWaitForASilentOperatorDoNotDelayOtherCompletions() {
        fixture.setBehavior(Behavior.SILENT, 0);
        for (int count = 0; count < 300; count++) {
            Payment raced = payer.signPayment();
            Spend rival = payer.signConflict(raced).spend();
            fixture.guarantors.subList(3, 5).forEach(guarantor -> guarantor.tryRecord(rival));
            fixture.reversePayment(0, new ReversalRequest(fixture.terminal, raced));
        }

        reverse(fixture.terminal);

        fixture.runBatches(2);
        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    @Test
    void probeOfARefundIdPaysNothingAndChangesNoOtherRefund() {
        fixture.submitPayment(payment);
        fixture.runBatches(2);
        assertThat(refund(apiKey, 1, 100).state()).isEqualTo(State.REFUNDED);

        for (long refundId : new long[] {1, 2, 1, 2}) {
            SettlementOutcome outcome = fixture.simulation.await(callback -> fixture.gateways[0]
                    .getSettlementService()
                    .probeRefundId(apiKey, payment.spend(), refundId, callback));
            assertThat(outcome.refusal())
                    .isEqualTo(refundId == 1 ? RefusalCode.REFUND_ID_REUSED : RefusalCode.REFUND_LIMIT_EXCEEDED);
        }

        assertThat(refund(apiKey, 1, 100).refundedAmount()).isEqualTo(100);
        assertThat(refund(apiKey, 2, 100).refusal()).isEqualTo(RefusalCode.REFUND_ID_REUSED);
        assertThat(refund(apiKey, 3, 100).refundedAmount()).isEqualTo(200);
    }

    @Test
    void refundsAreIdempotentAndLimitedToThePrice() {
        assertThat(refund(apiKey, 1, 100).refusal()).isEqualTo(RefusalCode.NOT_SETTLED);
        fixture.submitPayment(payment);
        fixture.runBatches(2);

        assertThat(refund(fixture.terminal, 1, 100).refusal()).isEqualTo(RefusalCode.UNAUTHENTICATED);
        assertThat(refund(apiKey, 1, 100).state()).isEqualTo(State.REFUNDED);
        assertThat(refund(apiKey, 1, 100).state()).isEqualTo(State.REFUNDED);
        assertThat(refund(apiKey, 1, 50).refusal()).isEqualTo(RefusalCode.REFUND_ID_REUSED);
        assertThat(refund(apiKey, 2, PRICE - 99).refusal()).isEqualTo(RefusalCode.REFUND_LIMIT_EXCEEDED);

        fixture.runBatches(3);
        assertThat(getStatus(apiKey)).isEqualTo(new SettlementOutcome(State.CONFIRMED, null, PRICE, 100, 0));
        assertThat(fixture.getBalance(payer.key)).isEqualTo(100);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE - 100);
    }

    @Test
    void statusFollowsThePaymentToItsConfirmation() {
        assertThat(getStatus(fixture.terminal).state()).isEqualTo(State.UNKNOWN);
        fixture.submitPayment(payment);
        fixture.simulation.runFor(Duration.ofMillis(50));
        assertThat(getStatus(fixture.terminal).state()).isEqualTo(State.RECEIVED);
        fixture.runBatches(2);
        assertThat(getStatus(fixture.terminal).state()).isEqualTo(State.CONFIRMED);
    }

    @Test
    void failedAnonymousCompletionsLeaveNoBacklog() {
        Payer owner = fixture.createPayer();
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);
        SettlementOutcome outcome = null;
        for (int count = 0; count < 300; count++) {
            Payment voided = owner.signPayment();
            fixture.submitOperation(
                    new Operation.Reverse(voided.spend()), fixture.secrets.reversalKey(), Outcome.VOIDED);
            outcome = complete(voided);
        }

        assertThat(outcome.refusal()).isEqualTo(RefusalCode.UNAVAILABLE);
        assertThat(fixture.gateways[1].getStatus()).containsEntry("completion_entries", 0);
        assertThat(fixture.reversePayment(1, new ReversalRequest(fixture.terminal, payment))
                        .state())
                .isEqualTo(State.VOIDED);
    }

    private SettlementOutcome complete(Payment voided) {
        List<CompletionRequest> requests = List.of(new CompletionRequest(voided.signedSpend(), List.of()));
        return fixture.awaitOutcome(
                callback -> fixture.client.completeSpends(fixture.getGateway(1), requests, LONG_TIMEOUT, callback));
    }

    private SettlementOutcome reverse(GatewayCredential credential) {
        return fixture.reversePayment(0, new ReversalRequest(credential, payment));
    }

    private SettlementOutcome refund(GatewayCredential credential, long refundId, long amount) {
        List<RefundRequest> requests = List.of(new RefundRequest(credential, payment.spend(), refundId, amount));
        return fixture.awaitOutcome(
                callback -> fixture.client.refundPayments(fixture.getGateway(2), requests, LONG_TIMEOUT, callback));
    }

    private SettlementOutcome getStatus(GatewayCredential credential) {
        List<StatusRequest> requests = List.of(new StatusRequest(credential, payment.spend()));
        return fixture.awaitOutcome(
                callback -> fixture.client.getPaymentStatus(fixture.getGateway(1), requests, LONG_TIMEOUT, callback));
    }
}
