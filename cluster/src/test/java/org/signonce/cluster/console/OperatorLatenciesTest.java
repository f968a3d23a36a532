package org.signonce.cluster.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.runtime.metrics.Metrics;

class OperatorLatenciesTest {
    private final Metrics metrics = new Metrics();
    private final GatewayActivity activity = new GatewayActivity();
    private final OperatorLatencies latencies = new OperatorLatencies();
    private long nowMillis;

    @Test
    void namesAnOperatorOnlyWhileItIsFarSlowerThanTheOthers() {
        activity.recordPage(metrics.formatPrometheusText(), 0);

        assertThat(diagnoseAfter(10, 0.020, 0.030, 0.090)).isEmpty();
        assertThat(diagnoseAfter(10, 0.020, 0.030, 0.400))
                .containsExactly("operator-2 slow: its votes take 400 ms, and those of the median operator 30 ms");
        assertThat(diagnoseAfter(10, 0.300, 0.300, 0.400)).isEmpty();
    }

    @Test
    void oneSlowAnswerNamesNobody() {
        activity.recordPage(metrics.formatPrometheusText(), 0);
        diagnoseAfter(5, 0.020, 0.030);

        assertThat(diagnoseAfter(1, 0.020, 0.030, 1.5)).isEmpty();
    }

    private List<String> diagnoseAfter(int durationSeconds, double... latencySecondsByOperator) {
        for (int second = 0; second < durationSeconds; second++) {
            for (int operator = 0; operator < latencySecondsByOperator.length; operator++) {
                metrics.getHistogram(
                                "signonce_receiver_operator_latency_seconds", "", "operator", "operator-" + operator)
                        .record(latencySecondsByOperator[operator]);
            }
            nowMillis += 1_000;
            GatewayActivity.Interval interval =
                    activity.recordPage(metrics.formatPrometheusText(), nowMillis * 1_000_000);
            latencies.recordSample(nowMillis, List.of(interval.requestsByOperator()));
        }
        var diagnosis = new Diagnosis();
        diagnosis.checkOperatorLatencies(latencies.computeMeanMillis(), List.of());
        return diagnosis.listProblems().stream()
                .map(problem -> problem.subject() + " " + problem.message())
                .toList();
    }
}
