package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.simulated.DelayRange;

/** Faults of gateway 1, which is the only one in its site. */
class TwoSiteGroupTest {
    private final GatewayFixture fixture =
            new GatewayFixture(5, Map.of("member_sites", List.of("east", "west", "east")));
    private final GatewayFixture.Payer payer = fixture.createPayer();

    @Test
    void stalledDiskFailsNoPayment() {
        assertThat(submitPayment(1)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.gatewayMachines.get(1).setDiskLatency(DelayRange.ofMicros(60_000_000, 60_000_001));

        PaymentOutcome outcome = submitPayment(1);

        assertThat(submitPayment(0)).isEqualTo(PaymentOutcome.ACCEPTED);
        expectFailure(
                "a stalled disk fails every payment of the only gateway in a site",
                () -> assertThat(outcome).isEqualTo(PaymentOutcome.ACCEPTED));
    }

    /** The alert {@code OutboxWithoutPeer} fires when the gauge has been 0 for 30 s. */
    @Test
    void gatewayThatAcceptsPaymentsReportsAReachablePeer() {
        fixture.gatewayMachines.get(1).losePower();
        fixture.runBatches(35);

        double peerCount = fixture.metricsByGateway
                .get(0)
                .collectSamples()
                .get("signonce_gateway_outbox_reachable_peers{outbox=\"certificates\"}");

        assertThat(submitPayment(0)).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(peerCount).isPositive();
    }

    private PaymentOutcome submitPayment(int gatewayIndex) {
        return fixture.submitPayment(gatewayIndex, fixture.createRequest(payer.signPayment()));
    }
}
