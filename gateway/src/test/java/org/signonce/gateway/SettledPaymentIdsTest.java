package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.gateway.group.SettledPaymentIds;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentOutcome;

class SettledPaymentIdsTest {
    private final GatewayFixture fixture = new GatewayFixture(181);
    private final GatewayFixture.Payer payer = fixture.createPayer();

    @ParameterizedTest
    @CsvSource({"20, 0, false", "20, 100, false", "2000, 100, true"})
    void scanFindsTheNewestIdsAndThenStops(int requiredCount, int idleBatchCount, boolean containsOldest) {
        List<Spend> spends = new ArrayList<>();
        while (spends.size() < 800) {
            Payment payment = payer.signPayment();
            assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);
            spends.add(payment.spend());
            fixture.runBatches(0);
        }
        fixture.runBatches(idleBatchCount);
        var environment = fixture.simulation.addClientMachine("scanner").boot();
        var settledIds = new SettledPaymentIds(
                environment,
                fixture.gateways[0].createLedgerClient(environment, Duration.ZERO),
                spend -> spend.paymentId().nonceLow(),
                requiredCount);

        settledIds.scanMerchants(List.of(fixture.merchant.getPublicKey()));
        fixture.simulation.runUntil(settledIds::hasFinishedScan, GatewayFixture.LONG_TIMEOUT);

        assertThat(spends.reversed().stream().limit(requiredCount)).allMatch(settledIds::mayContainPaymentId);
        assertThat(settledIds.mayContainPaymentId(spends.getFirst())).isEqualTo(containsOldest);
        assertThat(settledIds.mayContainPaymentId(payer.signPayment().spend())).isFalse();
        Payee unscanned = new Payee.Account(fixture.keys.createKey().getPublicKey());
        assertThat(settledIds.mayContainPaymentId(payer.signPayment(unscanned).spend()))
                .isTrue();
    }
}
