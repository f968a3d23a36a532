package org.signonce.testkit.report;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/**
 * The durations of the stages of accepted taps. Processes and machines merge them as {@link RunCounters}: each counter names a stage
 * and the upper bound of a bucket in microseconds, and the bucket starts at the next lower bound of that stage. Not thread-safe.
 */
public final class StageLatencies {
    static final String COUNTER_PREFIX = "stage_latency_us.";

    /** The order of the report. A stage that is not listed follows these. */
    private static final List<String> STAGE_ORDER = List.of(
            "generator",
            "intent_log",
            "round_trip",
            "arrival",
            "batch_wait",
            "validation",
            "quorum",
            "payment_id",
            "outbox",
            "reply",
            "acceptance_log");

    private static final int SIGNIFICANT_DIGITS = 1;

    private final Map<String, Histogram> microsByStage = new HashMap<>();

    public static String formatCounterName(String stage, long upperBoundMicros) {
        return COUNTER_PREFIX + stage + "." + upperBoundMicros;
    }

    public void recordDuration(String stage, long durationNanos) {
        microsByStage
                .computeIfAbsent(stage, _ -> new Histogram(SIGNIFICANT_DIGITS))
                .recordValue(Math.max(0, durationNanos / 1_000));
    }

    public Map<String, Long> toCounters() {
        Map<String, Long> counters = new HashMap<>();
        microsByStage.forEach((stage, micros) -> {
            for (HistogramIterationValue bucket : micros.recordedValues()) {
                long value = bucket.getValueIteratedTo();
                counters.putIfAbsent(formatCounterName(stage, micros.lowestEquivalentValue(value)), 0L);
                counters.put(
                        formatCounterName(stage, micros.nextNonEquivalentValue(value)),
                        bucket.getCountAtValueIteratedTo());
            }
        });
        return counters;
    }

    /** Returns the percentiles of each stage that has a sample in {@code counters}. */
    static Map<String, BenchReport.StageLatency> summarizeCounters(Map<String, Long> counters) {
        Map<String, SortedMap<Long, Long>> bucketsByStage = new LinkedHashMap<>();
        STAGE_ORDER.forEach(stage -> bucketsByStage.put(stage, new TreeMap<>()));
        counters.forEach((name, count) -> {
            if (name.startsWith(COUNTER_PREFIX)) {
                int separatorIndex = name.lastIndexOf('.');
                bucketsByStage
                        .computeIfAbsent(name.substring(COUNTER_PREFIX.length(), separatorIndex), _ -> new TreeMap<>())
                        .put(Long.parseLong(name.substring(separatorIndex + 1)), count);
            }
        });
        Map<String, BenchReport.StageLatency> latencies = new LinkedHashMap<>();
        bucketsByStage.forEach((stage, buckets) -> {
            long sampleCount =
                    buckets.values().stream().mapToLong(Long::longValue).sum();
            if (sampleCount > 0) {
                latencies.put(
                        stage,
                        new BenchReport.StageLatency(
                                interpolateMillis(buckets, 0.5 * sampleCount),
                                interpolateMillis(buckets, 0.99 * sampleCount)));
            }
        });
        return latencies;
    }

    private static double interpolateMillis(SortedMap<Long, Long> countsByUpperBoundMicros, double rank) {
        double remainingCount = rank;
        double micros = 0;
        for (Map.Entry<Long, Long> bucket : countsByUpperBoundMicros.entrySet()) {
            if (bucket.getValue() >= remainingCount) {
                micros += (bucket.getKey() - micros) * remainingCount / bucket.getValue();
                break;
            }
            remainingCount -= bucket.getValue();
            micros = bucket.getKey();
        }
        return Math.round(micros / 10) / 100.0;
    }
}
