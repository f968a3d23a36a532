package org.signonce.gateway.payment;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.metrics.Histogram;
import org.signonce.runtime.metrics.Metrics;

/** Counts payment outcomes and records latencies. */
final class PaymentMetrics {
    private final Metrics metrics;
    private final Map<PaymentOutcome, Counter> countersByOutcome = new HashMap<>();
    private final Histogram quorumLatency;
    private final Histogram acceptLatency;
    private final Histogram batchSize;

    PaymentMetrics(Metrics metrics) {
        this.metrics = metrics;
        this.quorumLatency = metrics.getHistogram(
                "signonce_gateway_quorum_latency_seconds", "Time from a payment's admission to its quorum.");
        this.acceptLatency = metrics.getHistogram(
                "signonce_gateway_accept_latency_seconds", "Time from a payment's admission to its acceptance.");
        this.batchSize = metrics.getHistogram("signonce_gateway_batch_size", "Payments per vote batch.");
    }

    void countOutcome(PaymentOutcome outcome) {
        RefusalCode code = outcome.code();
        countersByOutcome
                .computeIfAbsent(
                        outcome.isAccepted() ? PaymentOutcome.ACCEPTED : outcome,
                        _ -> metrics.getCounter(
                                "signonce_gateway_payments_total",
                                "Payment outcomes, by status and by refusal code or reason.",
                                "status",
                                outcome.status().name().toLowerCase(Locale.ROOT),
                                "code",
                                code == null ? "" : code.getExternalName()))
                .increment();
    }

    void recordQuorumLatency(long latencyMillis) {
        quorumLatency.recordNanos(latencyMillis * 1_000_000);
    }

    void recordAcceptLatency(long latencyMillis) {
        acceptLatency.recordNanos(latencyMillis * 1_000_000);
    }

    void recordBatchSize(int size) {
        batchSize.record(size);
    }
}
