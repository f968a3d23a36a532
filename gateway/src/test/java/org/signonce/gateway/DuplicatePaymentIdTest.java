package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.replication.HomeMethods;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;

/** A payment ID is charged once in a group. */
class DuplicatePaymentIdTest {
    private final GatewayFixture fixture = new GatewayFixture(101);
    private final Payer payer = fixture.createPayer();
    private final Payment first = payer.signPayment();
    private final Payment second = payer.signAgain(first);

    @Test
    void everyGatewayRefusesASecondSpendAndAcceptsTheFirstAgainAfterARollingRestart() {
        assertThat(fixture.submitPayment(first)).isEqualTo(PaymentOutcome.ACCEPTED);

        for (int index = 0; index < 3; index++) {
            fixture.runBatches(1);
            fixture.restartGateway(index, false);
            fixture.awaitReady();
        }
        fixture.runBatches(1);

        for (int index = 0; index < 3; index++) {
            assertThat(fixture.submitPayment(index, fixture.createRequest(second))
                            .refusal())
                    .isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
            assertThat(fixture.submitPayment(index, fixture.createRequest(first)))
                    .isEqualTo(PaymentOutcome.ACCEPTED);
        }
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
    }

    @Test
    void paymentIdOutlastsDamageToEveryFileOfEveryRunningGateway() {
        assertThat(fixture.submitPayment(first)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(2);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(2);
        for (SimulatedMachine machine : fixture.gatewayMachines) {
            SimulatedDisk disk = machine.getDisk();
            disk.listFiles().forEach(name -> disk.corruptByte(name, Math.min(48, disk.getFileSize(name) - 1)));
        }

        fixture.simulation.runFor(Duration.ofSeconds(70));
        fixture.gatewayMachines.forEach(SimulatedMachine::kill);
        for (int index = 0; index < 3; index++) {
            fixture.restartGateway(index, false);
        }
        fixture.awaitReady();

        assertThat(fixture.submitPayment(second).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
    }

    @Test
    void oneOfTwoConcurrentSpendsIsCharged() {
        List<PaymentOutcome> outcomes = new ArrayList<>();
        List<PaymentRequest> requests = List.of(fixture.createRequest(first), fixture.createRequest(second));

        fixture.client.submitPayments(fixture.getGateway(0), requests, (_, outcome) -> outcomes.add(outcome));
        fixture.runBatches(2);

        assertThat(outcomes)
                .containsExactlyInAnyOrder(
                        PaymentOutcome.ACCEPTED, PaymentOutcome.ofRefusal(RefusalCode.WRONG_PAYMENT_ID));
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
    }

    /** The second spend follows at once, before a background copy can carry the payment ID. */
    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 0", "2, 1"})
    void peerRefusesASecondSpendRightAfterTheAcceptanceAndAcceptsTheRestOfItsBatch(int firstIndex, int secondIndex) {
        dropBackgroundCopies();
        assertThat(fixture.submitPayment(firstIndex, fixture.createRequest(first)))
                .isEqualTo(PaymentOutcome.ACCEPTED);
        PaymentOutcome[] outcomes = new PaymentOutcome[3];
        List<PaymentRequest> requests = Stream.of(payer.signPayment(), second, payer.signPayment())
                .map(fixture::createRequest)
                .toList();

        fixture.client.submitPayments(
                fixture.getGateway(secondIndex), requests, (index, outcome) -> outcomes[index] = outcome);
        fixture.runBatches(3);

        assertThat(outcomes)
                .containsExactly(
                        PaymentOutcome.ACCEPTED,
                        PaymentOutcome.ofRefusal(RefusalCode.WRONG_PAYMENT_ID),
                        PaymentOutcome.ACCEPTED);
        assertThat(fixture.submitPayment(secondIndex, fixture.createRequest(first)))
                .isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(3 * PRICE);
    }

    @Test
    void atMostOneOfConcurrentSpendsAtAllGatewaysIsAccepted() {
        dropBackgroundCopies();
        int acceptedCount = 0;
        for (int delayMicros = 0; delayMicros < 20_000; delayMicros += 500) {
            Payment invoice = payer.signPayment();
            List<PaymentOutcome> outcomes = new ArrayList<>();
            for (int index = 0; index < 3; index++) {
                fixture.client.submitPayments(
                        fixture.getGateway(index),
                        List.of(fixture.createRequest(payer.signAgain(invoice))),
                        (_, outcome) -> outcomes.add(outcome));
                fixture.simulation.runFor(Duration.ofNanos(1_000L * delayMicros));
            }
            fixture.runBatches(1);

            assertThat(outcomes)
                    .hasSize(3)
                    .filteredOn(PaymentOutcome::isAccepted)
                    .hasSizeLessThan(2);
            acceptedCount += Collections.frequency(outcomes, PaymentOutcome.ACCEPTED);
        }
        assertThat(acceptedCount).isPositive();
    }

    @Test
    void refusalOutlastsAPowerLossOfTheWholeGroup() {
        Cancellable loss = dropBackgroundCopies();
        fixture.stopLedger();
        assertThat(fixture.submitPayment(2, fixture.createRequest(payer.signPayment())))
                .isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(fixture.submitPayment(first)).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(fixture.submitPayment(2, fixture.createRequest(second)).refusal())
                .isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        fixture.runBatches(1);

        IntStream.range(0, 3).forEach(index -> fixture.restartGateway(index, false));
        // These calls also tell a gateway that its peers have recovered.
        loss.cancel();
        fixture.startLedger();
        fixture.awaitReady();

        assertThat(fixture.submitPayment(second).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        fixture.runBatches(5);
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(2 * PRICE);
    }

    private Cancellable dropBackgroundCopies() {
        return fixture.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(HomeMethods.COPY)
                        && message.decodeRequest(HomeMethods.COPY).purpose() == HomeMethods.CopyPurpose.FOLLOW);
    }

    @Test
    void forgedOrUnauthorizedSpendDoesNotTakeThePaymentId() {
        Payment forged =
                new Payment(new SignedSpend(first.spend(), second.signedSpend().signature()), first.locks());
        var stranger = fixture.tokens.issueTerminalCredential(fixture.merchant.getPublicKey(), 8);

        assertThat(fixture.submitPayment(forged).refusal()).isEqualTo(RefusalCode.INVALID_SIGNATURE);
        assertThat(fixture.submitPayment(0, PaymentRequest.ofTerminal(stranger, first, PRICE, 300))
                        .refusal())
                .isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        assertThat(fixture.submitPayment(0, PaymentRequest.ofWallet(first, 300)).refusal())
                .isEqualTo(RefusalCode.UNAUTHENTICATED);
        assertThat(fixture.submitPayment(0, PaymentRequest.ofTerminal(fixture.terminal, first, PRICE + 1, 300))
                        .refusal())
                .isEqualTo(RefusalCode.WRONG_AMOUNT);

        assertThat(fixture.submitPayment(second)).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void validSpendTakesThePaymentIdAlthoughItsVotesFail() {
        fixture.guarantors.forEach(
                guarantor -> guarantor.tryRecord(payer.signConflict(first).spend()));
        assertThat(fixture.submitPayment(first).refusal()).isEqualTo(RefusalCode.CONFLICT);

        assertThat(fixture.submitPayment(second).refusal()).isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
    }
}
