package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.runtime.Cancellable;

/** A gateway whose host withholds CPU time lowers its weight before its taps are late. Times are virtual. */
class StarvedGatewayTest {
    private static final int PAYMENT_INTERVAL_MILLIS = 10;

    private final GatewayFixture fixture = new GatewayFixture(1, Map.of());
    private final Payer payer = fixture.createPayer();

    @Test
    void onlyPartnerOfAGatewayKeepsALowWeightUntilItsHostRecovers() {
        Cancellable starvation = starveGateway(0, 45);
        fixture.gatewayMachines.get(1).pause();
        collectWeights(2);
        assertThat(collectWeights(2)).allMatch(percent -> percent <= 15);

        starvation.cancel();
        collectWeights(6);

        assertThat(collectWeights(1)).containsOnly(100.0);
    }

    @Test
    void delayAloneMovesNoPaymentsInACompleteLane() {
        starveGateway(0, 45);

        assertThat(collectWeights(4)).containsOnly(100.0);
    }

    @Test
    void slightDelayMovesNoPayments() {
        starveGateway(0, 10);
        fixture.gatewayMachines.get(1).pause();

        assertThat(collectWeights(4)).containsOnly(100.0);
    }

    @Test
    void delayThatThePeerSharesKeepsNoWeightLow() {
        fixture.gatewayMachines.get(1).pause();
        starveGateway(0, 45);
        starveGateway(2, 45);
        collectWeights(3);

        assertThat(collectWeights(3)).containsOnly(100.0);
    }

    /** Pauses the gateway for {@code sliceMillis} at a time, and lets it run for 3 ms in between. */
    private Cancellable starveGateway(int index, int sliceMillis) {
        boolean[] isCancelled = {false};
        scheduleSlice(index, sliceMillis, isCancelled);
        return () -> isCancelled[0] = true;
    }

    private void scheduleSlice(int index, int sliceMillis, boolean[] isCancelled) {
        if (!isCancelled[0]) {
            fixture.gatewayMachines.get(index).pause();
            fixture.simulation.schedule(Duration.ofMillis(sliceMillis), fixture.gatewayMachines.get(index)::resume);
            fixture.simulation.schedule(
                    Duration.ofMillis(sliceMillis + 3), () -> scheduleSlice(index, sliceMillis, isCancelled));
        }
    }

    /** Sends taps to the third gateway only, so that their latency cannot lower the first one's weight, and returns samples of that. */
    private List<Double> collectWeights(int durationSeconds) {
        List<Double> weights = new ArrayList<>();
        fixture.guarantors.forEach(guarantor -> guarantor.recordsSpends = false);
        for (int index = 0; index < durationSeconds * 1_000 / PAYMENT_INTERVAL_MILLIS; index++) {
            fixture.client.submitPayments(
                    fixture.getGateway(2), List.of(fixture.createRequest(payer.signPayment())), (_, _) -> {});
            fixture.simulation.runFor(Duration.ofMillis(PAYMENT_INTERVAL_MILLIS));
            weights.add(fixture.metricsByGateway.get(0).collectSamples().get("signonce_gateway_weight_percent"));
        }
        return weights;
    }
}
