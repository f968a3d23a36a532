package org.signonce.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.signonce.gateway.config.GatewayConfig;

/** With the default deadline of 300 ms, the target latency is 180 ms and throughput is averaged over 540 ms. */
class PaymentWindowTest {
    private static final int SLOW_BATCH_AGE_MILLIS = 151;
    private static final int LARGE_RUNNING_COUNT = 100_000;

    private final PaymentWindow window = new PaymentWindow(GatewayConfig.DEFAULTS);

    @Test
    void limitsOnlyOnceABatchHasRunForHalfOfTheDeadline() {
        assertThat(window.computeLimit(0, 150, LARGE_RUNNING_COUNT)).isEqualTo(Integer.MAX_VALUE);
        assertThat(computeFullLimit(0)).isEqualTo(GatewayConfig.DEFAULTS.minPaymentsInFlight());
    }

    @Test
    void keepsLimitingWhileItHoldsPaymentsBack() {
        window.recordLimiting(0);

        assertThat(window.isLimiting(100, 0)).isTrue();
        assertThat(window.isLimiting(1_000, 0)).isFalse();
    }

    @Test
    void limitIsTheRecentThroughputTimesTheTargetLatency() {
        for (int nowMillis = 0; nowMillis <= 2_000; nowMillis += 10) {
            window.recordAcceptance(nowMillis, 50, 200);
        }

        assertThat(computeFullLimit(2_005)).isEqualTo(3_600);
        assertThat(window.computeLimit(2_005, SLOW_BATCH_AGE_MILLIS, 0))
                .as("one batch")
                .isEqualTo(1_200);
        assertThat(computeFullLimit(3_000)).isEqualTo(GatewayConfig.DEFAULTS.minPaymentsInFlight());
    }

    @Test
    void paymentWithAShortTimeoutCountsLess() {
        assertThat(window.computeWeight(150)).isEqualTo(0.5);
        assertThat(window.computeWeight(5_000)).isEqualTo(1);
    }

    /** An estimate above the callers' timeouts would otherwise refuse the payments that could lower it. */
    @Test
    void latencyEstimateIsCappedAndExpires() {
        window.recordAcceptance(0, 900, 1);
        assertThat(window.estimateMinLatencyMillis(0)).isEqualTo(180);

        window.recordAcceptance(0, 40, 1);
        assertThat(window.estimateMinLatencyMillis(0)).isEqualTo(40);
        assertThat(window.estimateMinLatencyMillis(1_000)).isZero();
    }

    private int computeFullLimit(long nowMillis) {
        return window.computeLimit(nowMillis, SLOW_BATCH_AGE_MILLIS, LARGE_RUNNING_COUNT);
    }
}
