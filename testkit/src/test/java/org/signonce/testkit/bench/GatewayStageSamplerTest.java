package org.signonce.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.signonce.runtime.metrics.Histogram;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.testkit.report.StageLatencies;

class GatewayStageSamplerTest {
    private final Metrics metrics = new Metrics();
    private final Histogram quorum = metrics.getStageHistogram("signonce_gateway_stage_seconds", "Stages.", "quorum");

    @Test
    void growthExcludesEarlierSamplesUnlessTheGatewayHasRestarted() {
        quorum.record(0.000_05);
        Map<String, Long> first = GatewayStageSampler.parseCounters(metrics.formatPrometheusText());
        quorum.record(0.009);
        Map<String, Long> last = GatewayStageSampler.parseCounters(metrics.formatPrometheusText());

        assertThat(first).containsEntry(StageLatencies.formatCounterName("quorum", 100), 1L);
        assertThat(GatewayStageSampler.computeGrowth(first, last))
                .containsEntry(StageLatencies.formatCounterName("quorum", 100), 0L)
                .containsEntry(StageLatencies.formatCounterName("quorum", 10_000), 1L)
                .containsEntry(StageLatencies.formatCounterName("quorum", 12_500), 0L);
        assertThat(GatewayStageSampler.computeGrowth(last, first)).isEqualTo(first);
    }
}
