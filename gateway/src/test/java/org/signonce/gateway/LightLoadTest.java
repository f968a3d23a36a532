package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.ReversalRequest;

/** Flow control must not hold back the work of a gateway that has spare capacity. */
class LightLoadTest {
    private static final long TAP_INTERVAL_MILLIS = 50;

    private final GatewayFixture fixture = new GatewayFixture(1);
    private final Payer payer = fixture.createPayer();

    @Test
    void pauseDoesNotDelayLaterReversals() {
        for (int index = 0; index < 100; index++) {
            fixture.simulation.schedule(
                    Duration.ofMillis(index * TAP_INTERVAL_MILLIS), () -> startPayment(payer.signPayment()));
        }
        fixture.runBatches(1);
        fixture.gatewayMachines.getFirst().pause();
        fixture.simulation.runFor(Duration.ofMillis(700));
        fixture.gatewayMachines.getFirst().resume();
        fixture.simulation.runFor(Duration.ofMillis(10));
        long startMillis = fixture.getNowMillis();

        for (int count = 0; count < 3; count++) {
            var request = new ReversalRequest(fixture.terminal, payer.signPayment());
            assertThat(fixture.reversePayment(0, request).isReversed()).isTrue();
        }

        assertThat(fixture.getNowMillis() - startMillis).isLessThan(500);
    }

    private void startPayment(Payment payment) {
        fixture.client.submitPayments(fixture.getGateway(0), List.of(fixture.createRequest(payment)), (_, _) -> {});
    }
}
