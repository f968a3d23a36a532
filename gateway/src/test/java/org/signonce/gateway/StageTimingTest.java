package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.payment.PaymentListener;
import org.signonce.gateway.payment.PaymentOrigin;
import org.signonce.gateway.payment.PaymentTimeline;
import org.signonce.protocol.api.gateway.PaymentOutcome;

class StageTimingTest {
    private final GatewayFixture fixture = new GatewayFixture(1);
    private final GatewayFixture.Payer payer = fixture.createPayer();
    private final List<String> serverTimings = new ArrayList<>();

    @Test
    void eachDelayAppearsInItsOwnStage() {
        assertThat(fixture.submitPayment(payer.signPayment()).isAccepted()).isTrue();
        Map<String, Double> before = fixture.metricsByGateway.get(0).collectSamples();
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(40));
        delayRequests("gateway.agree", 90);
        delayRequests("gateway.replicate_certificates", 70);

        assertThat(submitPayment(Duration.ofMillis(15)).isAccepted()).isTrue();

        Map<String, Double> after = fixture.metricsByGateway.get(0).collectSamples();
        Map.of("arrival", 15, "quorum", 40, "payment_id", 50, "outbox", 70).forEach((stage, expectedMillis) -> {
            String series = "signonce_gateway_stage_seconds_sum{stage=\"%s\"}".formatted(stage);
            assertThat(1e3 * (after.get(series) - before.get(series)))
                    .as(stage)
                    .isCloseTo(expectedMillis, within(10.0));
        });
        assertThat(serverTimings)
                .singleElement()
                .asString()
                .startsWith("arrival;dur=15.0, batch_wait;dur=")
                .matches("([a-z_]+;dur=\\d+\\.\\d, ){5}outbox;dur=7\\d\\.\\d");
    }

    private void delayRequests(String methodPrefix, long delayMillis) {
        fixture.simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest()
                                && message.request().method().name().startsWith(methodPrefix),
                        Duration.ofMillis(delayMillis));
    }

    private PaymentOutcome submitPayment(Duration requestAge) {
        long nowNanos = fixture.gatewayMachines.getFirst().getEnvironment().getMonotonicNanos();
        var origin = new PaymentOrigin(1, nowNanos - requestAge.toNanos(), PaymentOrigin.UNSTATED_PERCENT);
        return fixture.simulation.await(callback -> fixture.gateways[0]
                .getPaymentService()
                .submitPayment(origin, fixture.createRequest(payer.signPayment()), new PaymentListener() {
                    @Override
                    public void onTimeline(PaymentTimeline timeline) {
                        serverTimings.add(timeline.formatServerTiming());
                    }

                    @Override
                    public boolean onOutcome(PaymentOutcome outcome) {
                        callback.accept(outcome);
                        return true;
                    }
                }));
    }
}
