package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.ReversalRequest;

/** Flow control must not hold back work while the gateways have spare capacity. */
class LightLoadTest {
    private static final long TAP_INTERVAL_MILLIS = 50;
    private static final double LIGHT_LOAD = 0.25;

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

    @Test
    void pauseOfOneGatewayFailsNoTap() {
        var fleet = new TerminalFleet(TerminalFleet.Bottleneck.GATEWAYS, /* ignoreAdviceShare= */ 0);
        fleet.runLoad(LIGHT_LOAD, 1);

        fleet.fixture.gatewayMachines.getFirst().pause();
        TerminalFleet.Interval paused = fleet.runLoad(LIGHT_LOAD, 3);
        fleet.fixture.gatewayMachines.getFirst().resume();
        TerminalFleet.Interval resumed = fleet.runLoad(LIGHT_LOAD, 1);
        fleet.runLoad(0, 1);

        assertThat(paused.getSuccessRatio()).isEqualTo(1);
        assertThat(resumed.getSuccessRatio()).isEqualTo(1);
    }

    private void startPayment(Payment payment) {
        fixture.client.submitPayments(fixture.getGateway(0), List.of(fixture.createRequest(payment)), (_, _) -> {});
    }
}
