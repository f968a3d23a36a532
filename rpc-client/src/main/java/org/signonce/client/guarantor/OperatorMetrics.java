package org.signonce.client.guarantor;

import org.signonce.protocol.RefusalCode;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.metrics.Histogram;
import org.signonce.runtime.metrics.Metrics;

/** How one operator answers this process's vote requests. */
final class OperatorMetrics {
    private final Metrics metrics;
    private final String organization;
    private final Histogram latency;
    private final Counter timeouts;
    private final Counter lateRounds;

    OperatorMetrics(Metrics metrics, String organization) {
        this.metrics = metrics;
        this.organization = organization;
        this.latency = metrics.getHistogram(
                "signonce_receiver_operator_latency_seconds",
                "Time until a shard of the operator answers a vote request.",
                "operator",
                organization);
        this.timeouts = metrics.getCounter(
                "signonce_receiver_operator_timeouts_total",
                "Vote requests that the operator did not answer within their timeout.",
                "operator",
                organization);
        this.lateRounds = metrics.getCounter(
                "signonce_receiver_operator_late_rounds_total",
                "Batches in which the operator outlasted the hedge delay.",
                "operator",
                organization);
    }

    void recordLatency(long latencyNanos) {
        latency.recordNanos(latencyNanos);
    }

    void countTimeout() {
        timeouts.increment();
    }

    void countLateRound() {
        lateRounds.increment();
    }

    void countRefusals(RefusalCode code, int paymentCount) {
        metrics.getCounter(
                        "signonce_receiver_operator_refusals_total",
                        "Payments that the operator refused, or whose request failed before its timeout.",
                        "operator",
                        organization,
                        "code",
                        code.getExternalName())
                .add(paymentCount);
    }
}
