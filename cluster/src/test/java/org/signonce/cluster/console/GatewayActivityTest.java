package org.signonce.cluster.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.runtime.metrics.Metrics;

class GatewayActivityTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final GatewayActivity activity = new GatewayActivity();
    private final Metrics metrics = new Metrics();

    @Test
    void computesRatesAndQuantilesOfTheLastIntervalOnly() {
        recordAccepted(metrics, 1_000, 2.0);
        assertThat(activity.recordPage(metrics.formatPrometheusText(), 0)).isNull();
        recordAccepted(metrics, 90, 0.007);
        recordAccepted(metrics, 10, 0.25);
        countOutcomes(metrics, "refused", "conflict", 3);
        countOutcomes(metrics, "pending", "conflict", 1);
        countOutcomes(metrics, "pending", "lock_expired", 5);
        countOutcomes(metrics, "refused", "wrong_amount", 6);
        countOutcomes(metrics, "timed_out", "", 2);

        GatewayActivity.Interval interval = activity.recordPage(metrics.formatPrometheusText(), 2 * SECOND_NANOS);
        GatewayActivity.Rates rates = GatewayActivity.sumIntervals(List.of(interval, interval));

        assertThat(rates.acceptedPerSecond()).isEqualTo(100);
        assertThat(rates.conflictsPerSecond()).isEqualTo(4);
        assertThat(rates.failedPerSecond()).isEqualTo(2);
        assertThat(rates.failuresByCode()).containsOnlyKeys("timed_out");
        assertThat(rates.p50Millis()).isBetween(5.0, 10.0);
        assertThat(rates.p99Millis()).isCloseTo(290, within(0.01));
    }

    @Test
    void countsAcceptancesAboveTheLatencyLimit() {
        activity.recordPage(metrics.formatPrometheusText(), 0);
        recordAccepted(metrics, 5, 0.29);
        recordAccepted(metrics, 3, 0.31);

        GatewayActivity.Interval interval = activity.recordPage(metrics.formatPrometheusText(), SECOND_NANOS);

        assertThat(GatewayActivity.sumIntervals(List.of(interval)).slowPerSecond())
                .isEqualTo(3);
    }

    @Test
    void countsFromZeroAfterARestart() {
        recordAccepted(metrics, 1_000, 0.01);
        activity.recordPage(metrics.formatPrometheusText(), 0);
        var restarted = new Metrics();
        recordAccepted(restarted, 5, 0.01);

        assertThat(activity.recordPage(restarted.formatPrometheusText(), SECOND_NANOS)
                        .accepted())
                .isEqualTo(5);
    }

    @Test
    void reportsNoLatencyWithoutPayments() {
        recordAccepted(metrics, 10, 0.01);
        activity.recordPage(metrics.formatPrometheusText(), 0);
        GatewayActivity.Interval interval = activity.recordPage(metrics.formatPrometheusText(), SECOND_NANOS);

        assertThat(GatewayActivity.sumIntervals(List.of(interval)).p99Millis()).isNull();
    }

    private static void recordAccepted(Metrics metrics, int count, double latencySeconds) {
        countOutcomes(metrics, "accepted", "", count);
        for (int index = 0; index < count; index++) {
            metrics.getHistogram("signonce_gateway_accept_latency_seconds", "").record(latencySeconds);
        }
    }

    private static void countOutcomes(Metrics metrics, String status, String code, int count) {
        for (int index = 0; index < count; index++) {
            metrics.getCounter("signonce_gateway_payments_total", "", "status", status, "code", code)
                    .increment();
        }
    }
}
