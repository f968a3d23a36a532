package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;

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

    @Test
    void refusedSpendDoesNotTakeThePaymentId() {
        fixture.guarantors.forEach(
                guarantor -> guarantor.tryRecord(payer.signConflict(first).spend()));

        assertThat(fixture.submitPayment(first).refusal()).isEqualTo(RefusalCode.CONFLICT);

        assertThat(fixture.submitPayment(second)).isEqualTo(PaymentOutcome.ACCEPTED);
    }
}
