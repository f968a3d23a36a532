package org.signonce.testkit.bench;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.testkit.report.StageLatencies;
import org.signonce.testkit.run.RunContext;

/** Adds the growth of the gateways' stage histograms during the measured interval to the run's counters. */
final class GatewayStageSampler {
    /** A scrape occupies the gateway's event loop, so both lie this far outside the measured interval. */
    private static final long MARGIN_MILLIS = 500;

    private static final Pattern BUCKET_LINE = Pattern.compile(
            "^signonce_gateway_stage_seconds_bucket\\{stage=\"(\\w+)\",le=\"([0-9.E-]+)\"} (\\S+)$", Pattern.MULTILINE);

    private GatewayStageSampler() {}

    /** Blocks until Unix time {@code endTimeMillis}. A gateway whose metrics are unreachable contributes nothing. */
    static void sampleInterval(RunContext context, long startTimeMillis, long endTimeMillis)
            throws InterruptedException {
        context.runTasks(context.getCluster().getDeployment().listNodes(Role.GATEWAY).stream()
                .<RunContext.Task>map(gateway -> () -> {
                    BenchRun.sleepUntil(startTimeMillis - MARGIN_MILLIS);
                    Map<String, Long> first = fetchCounters(gateway);
                    BenchRun.sleepUntil(endTimeMillis + MARGIN_MILLIS);
                    context.getCounters().addAll(computeGrowth(first, fetchCounters(gateway)));
                })
                .toList());
    }

    /** If a count has decreased, the gateway has restarted, and only its last process counts. */
    static Map<String, Long> computeGrowth(Map<String, Long> first, Map<String, Long> last) {
        Map<String, Long> growth = new HashMap<>();
        last.forEach((name, count) -> growth.put(name, count - first.getOrDefault(name, 0L)));
        return growth.values().stream().anyMatch(count -> count < 0) ? last : growth;
    }

    /** Converts the cumulative buckets of a Prometheus page to the counters of {@link StageLatencies}. */
    static Map<String, Long> parseCounters(String metricsPage) {
        Map<String, SortedMap<Long, Long>> bucketsByStage = new HashMap<>();
        BUCKET_LINE
                .matcher(metricsPage)
                .results()
                .forEach(match -> bucketsByStage
                        .computeIfAbsent(match.group(1), _ -> new TreeMap<>())
                        .put(
                                Math.round(Double.parseDouble(match.group(2)) * 1e6),
                                Math.round(Double.parseDouble(match.group(3)))));
        Map<String, Long> counters = new HashMap<>();
        bucketsByStage.forEach((stage, buckets) -> {
            long lowerCount = 0;
            for (Map.Entry<Long, Long> bucket : buckets.entrySet()) {
                counters.put(StageLatencies.formatCounterName(stage, bucket.getKey()), bucket.getValue() - lowerCount);
                lowerCount = bucket.getValue();
            }
        });
        return counters;
    }

    private static Map<String, Long> fetchCounters(NodeSpec gateway) {
        try {
            return parseCounters(NodeProbe.fetchPage(gateway, "/metrics"));
        } catch (IOException _) {
            return Map.of();
        }
    }
}
