package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;
import static org.signonce.gateway.GatewayFixture.TIMEOUT_MILLIS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.gateway.payment.PaymentOrigin;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.runtime.rpc.CallResult;

/** The retry of an accepted payment is accepted, also by another group, when a new payment would be refused. */
class AcceptedRetryTest {
    private static final int OTHER_GROUP = 3;

    private final GatewayFixture fixture = new GatewayFixture(141, Map.of(), 2);
    private final Payer payer = fixture.createPayer(0, GatewayFixture.ACCEPT_MARGIN_MILLIS + 30_000);
    private final Payment payment = payer.signPayment();

    enum Cause {
        FORGOTTEN_SPEND(RefusalCode.CONFLICT),
        EXPIRED_LOCK(RefusalCode.LOCK_EXPIRED),
        CONVICTIONS(RefusalCode.INSUFFICIENT_VOTES),
        RAISED_FLOOR(RefusalCode.INSUFFICIENT_VOTES),
        REVOKED_REVERSAL_KEY(RefusalCode.REVERSAL_KEY_UNREGISTERED);

        final RefusalCode refusal;

        Cause(RefusalCode refusal) {
            this.refusal = refusal;
        }
    }

    @ParameterizedTest
    @EnumSource
    void retryIsAcceptedUntilItIsReversed(Cause cause) {
        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        applyCause(cause);

        assertThat(submitAt(OTHER_GROUP, payer.signPayment()))
                .isEqualTo(
                        cause.refusal.isRetryable()
                                ? PaymentOutcome.ofRefusal(cause.refusal)
                                : PaymentOutcome.ofPending(cause.refusal));
        assertThat(submitAt(OTHER_GROUP, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        SignedSpend forged = new SignedSpend(
                payment.spend(), payer.signPayment().signedSpend().signature());
        assertThat(submitAt(OTHER_GROUP, new Payment(forged, payment.locks())).refusal())
                .isEqualTo(RefusalCode.INVALID_SIGNATURE);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
        if (cause == Cause.REVOKED_REVERSAL_KEY) {
            fixture.submitOperation(new Operation.Reverse(payment.spend()), fixture.merchant, Outcome.REFUND_DUE);
        } else {
            assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment))
                            .isReversed())
                    .isTrue();
        }
        assertThat(submitAt(OTHER_GROUP, payment).refusal()).isEqualTo(RefusalCode.REVERSED);
    }

    @Test
    void claimIsAcceptedAgainOnlyIfAGatewayHasSubmittedIt() {
        Payment accepted = payer.signConflict(payment);
        Payment submittedByOwner = payer.signConflict(payment);
        assertThat(submitCertificate(payment)).isEqualTo(Outcome.SETTLED);
        assertThat(submitAt(0, accepted)).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(submitCertificate(submittedByOwner)).isEqualTo(Outcome.CLAIMED);
        applyCause(Cause.FORGOTTEN_SPEND);

        assertThat(fixture.getSpendStatus(accepted).certificate().outcome()).isEqualTo(Outcome.CLAIMED);
        assertThat(submitAt(OTHER_GROUP, accepted)).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(submitAt(OTHER_GROUP, submittedByOwner).isAccepted()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void paidSpendIsAcceptedWithoutItsHomeOnlyIfAGatewayHasSubmittedIt(
            boolean isSubmittedByGateway, boolean getsVotes) {
        Payment paid = payer.signPaymentWithHome(0);
        if (isSubmittedByGateway) {
            assertThat(submitAt(0, paid)).isEqualTo(PaymentOutcome.ACCEPTED);
        } else {
            assertThat(submitCertificate(paid)).isEqualTo(Outcome.SETTLED);
        }
        if (!getsVotes) {
            applyCause(Cause.FORGOTTEN_SPEND);
        }
        fixture.runBatches(2);
        fixture.gatewayMachines.subList(0, 3).forEach(machine -> machine.kill());

        assertThat(submitAt(OTHER_GROUP, paid))
                .isEqualTo(isSubmittedByGateway ? PaymentOutcome.ACCEPTED : PaymentOutcome.PENDING);
    }

    @Test
    void secondSpendForAPaymentIdIsNotAcceptedBecauseItsOwnerHasSettledIt() {
        Payment second = payer.signAgain(payment);
        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(submitCertificate(second)).isEqualTo(Outcome.SETTLED);
        applyCause(Cause.CONVICTIONS);

        assertThat(submitAt(0, second).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusedSecondSpendIsNotAcceptedByAnotherGroupAfterAReversalOfTheFirst(boolean isReversedBeforeRefusal) {
        Payment second = payer.signAgain(payment);
        ReversalRequest reversal = new ReversalRequest(fixture.terminal, payment);
        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        if (isReversedBeforeRefusal) {
            fixture.reversePayment(0, reversal);
        }
        assertThat(submitAt(0, second).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        assertThat(fixture.reversePayment(0, reversal).isReversed()).isTrue();
        fixture.runBatches(1);

        assertThat(submitAt(OTHER_GROUP, second).isAccepted()).isFalse();
        fixture.runBatches(2);
        assertThat(fixture.getSpendStatus(second).certificate()).isNull();
    }

    @Test
    void atMostOneOfConcurrentSpendsAtTwoGroupsIsAccepted() {
        int acceptedCount = 0;
        for (int delayMicros = 0; delayMicros < 10_000; delayMicros += 250) {
            Payment first = payer.signPayment();
            List<PaymentOutcome> outcomes = new ArrayList<>();
            for (int index : List.of(0, OTHER_GROUP)) {
                fixture.client.submitPayments(
                        fixture.getGateway(index),
                        List.of(fixture.createRequest(payer.signAgain(first))),
                        (_, outcome) -> outcomes.add(outcome));
                fixture.simulation.runFor(Duration.ofNanos(1_000L * delayMicros));
            }
            fixture.runBatches(1);
            assertThat(outcomes)
                    .hasSize(2)
                    .filteredOn(PaymentOutcome::isAccepted)
                    .hasSizeLessThan(2);
            acceptedCount += Collections.frequency(outcomes, PaymentOutcome.ACCEPTED);
        }
        fixture.runBatches(2);

        assertThat(fixture.getBalance(fixture.merchant)).isPositive().isEqualTo(acceptedCount * PRICE);
    }

    @Test
    void groupAcceptsItsOwnPaymentIdsWhileAnotherIsPaused() {
        Payment first = payer.signPaymentWithHome(0);
        assertThat(submitAt(0, first)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.gatewayMachines.subList(0, 3).forEach(machine -> machine.pause());

        long startMillis = fixture.getNowMillis();
        assertThat(submitAt(OTHER_GROUP, payer.signPaymentWithHome(1))).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(fixture.getNowMillis() - startMillis).isLessThan(TIMEOUT_MILLIS / 3);
        fixture.runBatches(2);
        assertThat(submitAt(OTHER_GROUP, payer.signAgain(first))).isEqualTo(PaymentOutcome.PENDING);

        fixture.gatewayMachines.subList(1, 3).forEach(machine -> machine.resume());
        fixture.runBatches(2);
        assertThat(submitAt(OTHER_GROUP, payer.signAgain(first)).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
    }

    /** The first gateway is paused at every moment of its payment, for longer than any other waits for it. */
    @Test
    void pauseOfAGatewayLetsNoOtherGroupAcceptASecondSpend() {
        GatewayFixture.Payer lasting = fixture.createPayer();
        for (int delayMicros = 0; delayMicros < 10_000; delayMicros += 250) {
            Payment first = lasting.signPayment();
            List<PaymentOutcome> outcomes = new ArrayList<>();
            fixture.client.submitPayments(
                    fixture.getGateway(0),
                    List.of(fixture.createRequest(first)),
                    (_, outcome) -> outcomes.add(outcome));
            fixture.simulation.runFor(Duration.ofNanos(1_000L * delayMicros));
            fixture.gatewayMachines.getFirst().pause();
            fixture.simulation.schedule(Duration.ofMillis(150), fixture.gatewayMachines.getFirst()::resume);
            outcomes.add(submitAt(OTHER_GROUP, lasting.signAgain(first)));
            fixture.runBatches(1);

            assertThat(outcomes).hasSize(2).containsOnlyOnce(PaymentOutcome.ACCEPTED);
        }
    }

    @Test
    void secondSpendForAPaymentIdIsNotAcceptedByAGroupThatCannotReachTheFirst() {
        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.gatewayMachines.subList(0, 3).forEach(machine -> machine.kill());

        PaymentOutcome outcome = submitAt(OTHER_GROUP, payer.signAgain(payment));

        assertThat(outcome).isNotEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void voidedTapReturnsWhileTheGroupThatReversedItIsDown() {
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2, 3, 4);
        assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment))
                        .isReversed())
                .isTrue();
        fixture.gatewayMachines.subList(0, 3).forEach(machine -> machine.kill());
        fixture.setBehavior(Behavior.HONEST, 0, 1, 2, 3, 4);
        fixture.runBatches(10);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
        IntStream.range(0, 3).forEach(fixture::startGateway);
        fixture.runBatches(6);
        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    @Test
    void secondSpendForAPaymentIdIsNotAcceptedByAnotherGroup() {
        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ACCEPTED);

        PaymentOutcome outcome = submitAt(OTHER_GROUP, payer.signAgain(payment));

        assertThat(outcome).isNotEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void retryIsPendingAndARaceIsRefusedInTimeWhileTheLedgerIsSilent() {
        silenceLedger(new ArrayList<>());
        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        applyCause(Cause.FORGOTTEN_SPEND);

        assertThat(submitAt(1, payment)).isEqualTo(PaymentOutcome.ofPending(RefusalCode.CONFLICT));
        long startMillis = fixture.getNowMillis();
        assertThat(submitAt(1, payer.signConflict(payment)).refusal()).isEqualTo(RefusalCode.CONFLICT);
        assertThat(fixture.getNowMillis() - startMillis).isLessThan(TIMEOUT_MILLIS * 2 / 3);
    }

    @ParameterizedTest
    @EnumSource
    void retryIsPendingInAGroupThatKnowsNothingOfItWhileTheLedgerIsSilent(Cause cause) {
        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        applyCause(cause);
        silenceLedger(new ArrayList<>());

        assertThat(submitAt(OTHER_GROUP, payment)).isEqualTo(PaymentOutcome.ofPending(cause.refusal));
    }

    @Test
    void retryIsPendingAfterItsGroupHasLostEveryDiskWhileTheLedgerIsSilent() {
        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        applyCause(Cause.FORGOTTEN_SPEND);
        IntStream.range(0, 3).forEach(index -> fixture.restartGateway(index, true));
        fixture.awaitReady();
        fixture.runBatches(2);
        silenceLedger(new ArrayList<>());

        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ofPending(RefusalCode.CONFLICT));
        assertThat(submitAt(0, payer.signConflict(payment)).refusal()).isEqualTo(RefusalCode.CONFLICT);
    }

    @Test
    void racesOccupyTwoLedgerCallsAndNoAdmissionCapacity() {
        List<Integer> querySizes = new ArrayList<>();
        assertThat(submitAt(0, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
        silenceLedger(querySizes);
        List<PaymentRequest> races = Stream.generate(
                        () -> fixture.createRequest(payer.signConflict(payment)).withTimeoutMillis(4_000))
                .limit(250)
                .toList();
        List<PaymentOutcome> outcomes = new ArrayList<>();

        races.forEach(race -> fixture.gateways[0]
                .getPaymentService()
                .submitPayment(
                        new PaymentOrigin(
                                1,
                                fixture.gatewayMachines
                                        .getFirst()
                                        .getEnvironment()
                                        .getMonotonicNanos(),
                                PaymentOrigin.UNSTATED_PERCENT),
                        race,
                        outcomes::add));
        fixture.simulation.runFor(Duration.ofSeconds(1));

        assertThat(fixture.gateways[0].getStatus()).containsEntry("payments_in_flight", 0);
        fixture.simulation.runFor(Duration.ofSeconds(2));
        assertThat(outcomes).hasSize(races.size()).containsOnly(PaymentOutcome.ofRefusal(RefusalCode.CONFLICT));
        assertThat(querySizes).containsExactly(LedgerMethods.MAX_QUERY_ITEMS, LedgerMethods.MAX_QUERY_ITEMS);
    }

    private void applyCause(Cause cause) {
        switch (cause) {
            case FORGOTTEN_SPEND -> fixture.setBehavior(Behavior.FALSE_REFUSALS, 0, 1, 2, 3, 4);
            case EXPIRED_LOCK -> fixture.runBatches(30);
            case CONVICTIONS -> {
                Payment first = payer.signPayment();
                fixture.watchtowers
                        .getFirst()
                        .evidence
                        .addAll(Evidence.extract(
                                fixture.keys.certify(first, 0, 1, 2),
                                fixture.keys.certify(payer.signConflict(first), 0, 1, 2)));
            }
            case RAISED_FLOOR -> fixture.reconfigureGateways(Map.of("min_quorum_overlap", 3));
            case REVOKED_REVERSAL_KEY ->
                fixture.submitOperation(new Operation.RevokeReversalKey(), fixture.reversalKey);
        }
        fixture.runBatches(4);
    }

    /** Replaces the ledger by processes that record the size of each query for spends and never answer it. */
    private void silenceLedger(List<Integer> querySizes) {
        fixture.stopLedger();
        fixture.ledgerMachines.forEach(machine -> machine.boot()
                .getNetwork()
                .register(LedgerMethods.GET_SPEND_VERDICTS, (_, spends, _) -> querySizes.add(spends.size())));
        fixture.runBatches(3);
    }

    private Outcome submitCertificate(Payment certified) {
        return fixture.simulation
                .<CallResult<List<Decision>>>await(callback ->
                        fixture.ledger.submitCertificates(List.of(fixture.keys.certify(certified, 0, 3, 4)), callback))
                .getOrThrow()
                .getFirst()
                .outcome();
    }

    private PaymentOutcome submitAt(int gatewayIndex, Payment submitted) {
        return fixture.submitPayment(gatewayIndex, fixture.createRequest(submitted));
    }
}
