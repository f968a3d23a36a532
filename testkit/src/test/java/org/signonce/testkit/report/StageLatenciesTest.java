package org.signonce.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StageLatenciesTest {
    @Test
    void percentilesCoverTheSamplesOfAllProcesses() {
        List<StageLatencies> processes = List.of(new StageLatencies(), new StageLatencies());
        for (int index = 1; index <= 1_000; index++) {
            processes.get(index / 501).recordDuration("round_trip", index * 100_000L);
        }
        processes.getFirst().recordDuration("intent_log", 2_000_000);
        var counters = new RunCounters();
        processes.forEach(process -> counters.addAll(process.toCounters()));

        Map<String, BenchReport.StageLatency> latencies = StageLatencies.summarizeCounters(counters.toSortedMap());

        assertThat(latencies.keySet()).containsExactly("intent_log", "round_trip");
        assertThat(latencies.get("intent_log").p50()).isCloseTo(2, withinPercentage(4));
        assertThat(latencies.get("round_trip").p50()).isCloseTo(50, withinPercentage(2));
        assertThat(latencies.get("round_trip").p99()).isCloseTo(99, withinPercentage(3));
    }
}
