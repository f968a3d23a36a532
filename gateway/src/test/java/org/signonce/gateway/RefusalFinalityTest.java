package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.simulated.SimulatedMachine;

/** A refused attempt is never settled, and a spend with a final refusal is neither accepted before nor afterwards. */
class RefusalFinalityTest {
    private final GatewayFixture fixture = new GatewayFixture(173, Map.of(), 2);
    private final GatewayFixture.Payer payer = fixture.createPayer();
    private final Map<Payment, PaymentOutcome> outcomesByPayment = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusedSpendOfARaceForAPaymentIdIsNotSettledFromACopy(boolean restarts) {
        fixture.stopLedger();
        raceForPaymentIds();
        if (restarts) {
            IntStream.range(0, 3).forEach(index -> fixture.restartGateway(index, false));
        }

        fixture.startLedger();

        assertNoRefusedAttemptIsSettled();
    }

    @Test
    void attemptThatIsReversedWhileItIsStoredIsNotRefused() {
        fixture.dropMethods("ledger.submit_operations");
        for (int delayMicros = 0; delayMicros < 10_000; delayMicros += 100) {
            Payment payment = payer.signPayment();
            startPayment(0, payment);
            fixture.simulation.runFor(Duration.ofNanos(1_000L * delayMicros));
            fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment));
        }

        assertThat(outcomesByPayment).containsValues(PaymentOutcome.ACCEPTED, PaymentOutcome.PENDING);
        assertNoRefusedAttemptIsSettled();
    }

    @Test
    void spendThatNoPeerHasConfirmedIsNotChargedBesideAnotherOfItsPaymentId() {
        Payment payment = payer.signPaymentWithHome(0);
        IntStream.of(1, 2)
                .forEach(peer ->
                        fixture.simulation.getNetwork().blockLink(fixture.getGateway(0), fixture.getGateway(peer)));
        assertThat(fixture.submitPayment(payment).isAccepted()).isFalse();
        assertThat(fixture.submitPayment(1, fixture.createRequest(payer.signAgain(payment))))
                .isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(4);

        fixture.simulation.getNetwork().heal();
        fixture.runBatches(4);

        assertThat(fixture.submitPayment(payment).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(GatewayFixture.PRICE);
    }

    @Test
    void spendThatIsRecoveredWhileAPeerIsDownIsNotChargedBesideAnotherOfItsPaymentId() {
        acceptBesideAPendingSpend();
        fixture.runBatches(0);
        fixture.gatewayMachines.get(2).kill();

        fixture.restartGateway(0, false);
        fixture.simulation.getNetwork().heal();
        fixture.runBatches(6);

        long balance = fixture.getBalance(fixture.merchant);
        assertThat(balance).isLessThan(2 * GatewayFixture.PRICE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void overruledSpendIsNotChargedAfterASecondRestartInALedgerOutage(int restartedIndex) {
        Payment pending = acceptBesideAPendingSpend();
        fixture.stopLedger();
        fixture.restartGateway(0, false);
        fixture.simulation.getNetwork().heal();
        fixture.runBatches(6);
        assertThat(fixture.submitPayment(pending).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);

        fixture.restartGateway(restartedIndex, false);
        fixture.runBatches(3);
        fixture.startLedger();
        fixture.runBatches(10);

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(GatewayFixture.PRICE);
    }

    @Test
    void spendThatIsRecoveredBesideOneRestartedPeerIsNotChargedBesideAnotherOfItsPaymentId() {
        acceptBesideAPendingSpend();
        fixture.gatewayMachines.subList(0, 3).forEach(SimulatedMachine::kill);

        fixture.simulation.getNetwork().heal();
        IntStream.of(1, 0).forEach(fixture::startGateway);
        fixture.runBatches(6);

        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(GatewayFixture.PRICE);
    }

    private Payment acceptBesideAPendingSpend() {
        Payment payment = payer.signPaymentWithHome(0);
        IntStream.of(1, 2)
                .forEach(peer ->
                        fixture.simulation.getNetwork().blockLink(fixture.getGateway(0), fixture.getGateway(peer)));
        assertThat(fixture.submitPayment(payment).isAccepted()).isFalse();
        assertThat(fixture.submitPayment(1, fixture.createRequest(payer.signAgain(payment))))
                .isEqualTo(PaymentOutcome.ACCEPTED);
        return payment;
    }

    @Test
    void spendThatIsRecoveredUnconfirmedIsNotChargedBesideAnotherOfItsPaymentId() {
        acceptBesideAPendingSpend();

        fixture.restartGateway(0, false);
        fixture.simulation.getNetwork().heal();
        fixture.runBatches(6);

        long balance = fixture.getBalance(fixture.merchant);
        assertThat(balance).isEqualTo(GatewayFixture.PRICE);
        assertThat(fixture.gateways[0].getStatus()).containsEntry("outbox_entries", 0);
    }

    @Test
    void reversalThatTheLedgerHasNotRecordedCausesNoFinalRefusal() {
        Payment payment = payer.signPayment();
        fixture.stopLedger();
        assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment))
                        .isRetryable())
                .isTrue();

        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ofPending(RefusalCode.REVERSED));
    }

    @Test
    void everyGatewayAcceptsTheWinnerOfARaceAgainAndRefusesTheLoser() {
        raceForPaymentIds();

        assertThat(outcomesByPayment.values())
                .filteredOn(PaymentOutcome::isAccepted)
                .hasSize(outcomesByPayment.size() / 2);
        outcomesByPayment.forEach((payment, outcome) -> {
            for (int index = 0; index < 3; index++) {
                assertThat(fixture.submitPayment(index, fixture.createRequest(payment)))
                        .isEqualTo(
                                outcome.isAccepted()
                                        ? outcome
                                        : PaymentOutcome.ofRefusal(RefusalCode.WRONG_PAYMENT_ID));
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void lostDiskDoesNotChangeTheWinnerOfARace(int lostIndex) {
        raceForPaymentIds();
        fixture.restartGateway(lostIndex, true);
        fixture.awaitReady();

        outcomesByPayment.forEach((payment, outcome) -> {
            for (int index = 0; index < 3; index++) {
                assertThat(fixture.submitPayment(index, fixture.createRequest(payment))
                                .status())
                        .isNotEqualTo(
                                outcome.isAccepted() ? PaymentOutcome.Status.REFUSED : PaymentOutcome.Status.ACCEPTED);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void retryOfAnUnsettledTransferIsPendingAtAGatewayWithoutItsCopy(int gatewayIndex) {
        GatewayFixture.Payer sender = fixture.createPayer(0, GatewayFixture.ACCEPT_MARGIN_MILLIS + 8_000);
        PaymentRequest transfer = new PaymentRequest(
                null,
                sender.signPayment(new Payee.Account(sender.key.getPublicKey())),
                GatewayFixture.PRICE,
                GatewayFixture.TIMEOUT_MILLIS,
                0,
                false);
        fixture.dropMethods("ledger.submit_certificates");
        assertThat(fixture.submitPayment(0, transfer)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(10);

        assertThat(fixture.submitPayment(gatewayIndex, transfer))
                .isEqualTo(PaymentOutcome.ofPending(RefusalCode.LOCK_EXPIRED));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void spendThatOnlyAStoppedGatewayHoldsIsNotRefusedForGood(boolean isTransfer) {
        GatewayFixture.Payer sender = fixture.createPayer(0, GatewayFixture.ACCEPT_MARGIN_MILLIS + 8_000);
        PaymentRequest request = isTransfer
                ? PaymentRequest.ofWallet(
                        sender.signPayment(new Payee.Account(sender.key.getPublicKey())), GatewayFixture.TIMEOUT_MILLIS)
                : fixture.createRequest(sender.signPayment());
        Cancellable loss = fixture.dropMethods("gateway.replicate_certificates");
        assertThat(fixture.submitPayment(0, request).refusal()).isNull();
        fixture.gatewayMachines.getFirst().kill();
        loss.cancel();
        fixture.runBatches(10);
        assertThat(fixture.submitPayment(1, request)).isEqualTo(PaymentOutcome.ofPending(RefusalCode.LOCK_EXPIRED));

        fixture.startGateway(0);

        for (int count = 0; count < 200; count++) {
            assertThat(fixture.submitPayment(1, request).refusal()).isNull();
            fixture.simulation.runFor(Duration.ofMillis(10));
        }
        assertThat(fixture.submitPayment(1, request)).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void committeeIsNotRefusedFromAnOutdatedRegistry() {
        fixture.gatewayMachines.forEach(SimulatedMachine::pause);
        fixture.submitOperation(
                new Operation.RegisterCommittee(new Committee(1, fixture.keys.committee.operators(), 4)),
                fixture.keys.issuerKey);
        fixture.runBatches(2);
        Payment payment =
                fixture.createPayer(1, GatewayFixture.LOCK_LIFETIME_MILLIS).signPayment();
        fixture.dropMethods("ledger.get_registry_details");
        fixture.gatewayMachines.forEach(SimulatedMachine::resume);

        assertThat(fixture.submitPayment(payment).refusal()).isEqualTo(RefusalCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @EnumSource
    void noCodeOfOneLyingOperatorRefusesAnAcceptedPaymentForGood(RefusalCode code) {
        PaymentRequest request = new PaymentRequest(
                fixture.terminal, payer.signPayment(), GatewayFixture.PRICE, GatewayFixture.TIMEOUT_MILLIS, 2, false);
        assertThat(fixture.submitPayment(0, request)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(1);
        fixture.setBehavior(ScriptedGuarantor.Behavior.FALSE_REFUSALS, 0);
        fixture.guarantors.getFirst().refusalCode = code;

        assertThat(fixture.submitPayment(0, request).refusal())
                .matches(refusal -> refusal == null || refusal.isRetryable());
    }

    private void raceForPaymentIds() {
        for (int index = 0; index < 30; index++) {
            Payment payment = payer.signPayment();
            startPayment(index % 3, payment);
            startPayment((index + 1) % 3, payer.signAgain(payment));
            fixture.simulation.runFor(Duration.ofMillis(310));
        }
        fixture.runBatches(2);
    }

    private void startPayment(int gatewayIndex, Payment payment) {
        fixture.client.submitPayments(
                fixture.getGateway(gatewayIndex),
                List.of(fixture.createRequest(payment)),
                (_, outcome) -> outcomesByPayment.put(payment, outcome));
    }

    private void assertNoRefusedAttemptIsSettled() {
        fixture.runBatches(10);
        outcomesByPayment.forEach((payment, outcome) -> {
            if (outcome.status() != PaymentOutcome.Status.PENDING) {
                assertThat(fixture.getSpendStatus(payment).certificate() != null)
                        .as("the ledger holds a spend with outcome %s", outcome)
                        .isEqualTo(outcome.isAccepted());
            }
        });
    }
}
