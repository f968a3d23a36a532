package org.signonce.cluster.console;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The mean latency of each operator's votes at the gateways, over the last {@link Diagnosis#WINDOW_MILLIS}. Not thread-safe. */
final class OperatorLatencies {
    static final String METRIC_PREFIX = "signonce_receiver_operator_";

    private static final Pattern SERIES = Pattern.compile(
            METRIC_PREFIX + "(latency_seconds_sum|latency_seconds_count|timeouts_total)\\{operator=\"([^\"]+)\"}");

    /** A request that timed out counts with the gateways' call timeout. */
    private static final double TIMEOUT_SECONDS = 2;

    /** An operator with requests in fewer samples is not judged, so that one slow answer raises no incident. */
    private static final int MIN_SAMPLE_COUNT = 3;

    /** The vote requests that ended per second, and the sum of their latencies. */
    record Requests(double count, double seconds) {
        Requests add(Requests other) {
            return new Requests(count + other.count, seconds + other.seconds);
        }
    }

    private record Sample(long timeMillis, Map<String, Requests> requestsByOperator) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    /** Adds the rate of one series whose name starts with {@link #METRIC_PREFIX}. */
    static void addRate(Map<String, Requests> requestsByOperator, String seriesName, double rate) {
        Matcher series = SERIES.matcher(seriesName);
        if (rate > 0 && series.matches()) {
            Requests requests = switch (series.group(1)) {
                case "latency_seconds_sum" -> new Requests(0, rate);
                case "latency_seconds_count" -> new Requests(rate, 0);
                default -> new Requests(rate, rate * TIMEOUT_SECONDS);
            };
            requestsByOperator.merge(series.group(2), requests, Requests::add);
        }
    }

    /** {@code gatewayRequests} has one map for each gateway. */
    void recordSample(long nowMillis, List<Map<String, Requests>> gatewayRequests) {
        Map<String, Requests> sums = new HashMap<>();
        gatewayRequests.forEach(
                byOperator -> byOperator.forEach((name, requests) -> sums.merge(name, requests, Requests::add)));
        samples.addLast(new Sample(nowMillis, sums));
        samples.removeIf(sample -> sample.timeMillis <= nowMillis - Diagnosis.WINDOW_MILLIS);
    }

    SortedMap<String, Double> computeMeanMillis() {
        Map<String, Requests> sums = new HashMap<>();
        Map<String, Integer> sampleCounts = new HashMap<>();
        for (Sample sample : samples) {
            sample.requestsByOperator.forEach((name, requests) -> {
                sums.merge(name, requests, Requests::add);
                sampleCounts.merge(name, 1, Integer::sum);
            });
        }
        SortedMap<String, Double> meanMillisByOperator = new TreeMap<>();
        sums.forEach((name, requests) -> {
            if (sampleCounts.getOrDefault(name, 0) >= MIN_SAMPLE_COUNT && requests.count > 0) {
                meanMillisByOperator.put(name, 1e3 * requests.seconds / requests.count);
            }
        });
        return meanMillisByOperator;
    }
}
