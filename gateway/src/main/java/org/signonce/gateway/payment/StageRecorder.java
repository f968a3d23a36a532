package org.signonce.gateway.payment;

import java.time.Duration;
import java.util.List;
import org.signonce.gateway.payment.PaymentTimeline.Stage;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Histogram;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the stages of accepted payments in a histogram, and logs those of slow and failed payments. */
final class StageRecorder {
    static final Duration SLOW_PAYMENT_LATENCY = Duration.ofMillis(200);
    static final Duration MIN_LOG_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOGGER = LoggerFactory.getLogger(StageRecorder.class);

    private final Environment environment;
    private final List<Histogram> histogramsByStage;
    private long nextLogMillis = Long.MIN_VALUE;
    private int suppressedCount;

    StageRecorder(Environment environment) {
        this.environment = environment;
        this.histogramsByStage = PaymentTimeline.STAGES.stream()
                .map(stage -> environment
                        .getMetrics()
                        .getStageHistogram(
                                "signonce_gateway_stage_seconds",
                                "Time that an accepted payment spent in each stage.",
                                stage.label))
                .toList();
    }

    /** Ends {@code timeline}, whose outcome the transport has taken. */
    @SuppressWarnings("EnumOrdinal")
    void recordPayment(PaymentTimeline timeline, Spend spend, PaymentOutcome outcome) {
        timeline.beginStage(Stage.REPLY);
        if (outcome.isAccepted()) {
            for (Stage stage : PaymentTimeline.STAGES) {
                histogramsByStage.get(stage.ordinal()).recordNanos(timeline.getDurationNanos(stage));
            }
        }
        RefusalCode refusal = outcome.refusal();
        // A final refusal is a decision about the payment, and not a failure of the network.
        boolean hasFailed = !outcome.isAccepted() && (refusal == null || refusal.isRetryable());
        if (hasFailed || timeline.getTotalNanos() >= SLOW_PAYMENT_LATENCY.toNanos()) {
            logPayment(timeline, spend, outcome);
        }
    }

    private void logPayment(PaymentTimeline timeline, Spend spend, PaymentOutcome outcome) {
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis < nextLogMillis) {
            suppressedCount++;
            return;
        }
        RefusalCode code = outcome.code();
        LOGGER.info(
                "slow or failed payment: request_id={} payment_id={} status={} code={} total_ms={} stages=[{}]"
                        + " late_operators={} suppressed_count={}",
                timeline.getRequestId(),
                spend.paymentId(),
                outcome.status(),
                code == null ? "none" : code.getExternalName(),
                timeline.getTotalNanos() / 1_000_000,
                timeline.formatServerTiming(),
                timeline.listLateOperators(),
                suppressedCount);
        nextLogMillis = nowMillis + MIN_LOG_INTERVAL.toMillis();
        suppressedCount = 0;
    }
}
