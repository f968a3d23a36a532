package org.signonce.cluster.console;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;

/** Turns consecutive {@code /metrics} pages of one gateway into rates. Not thread-safe. */
final class GatewayActivity {
    /** One of the bounds of the latency histogram. */
    private static final double LATENCY_LIMIT_SECONDS = 0.3;

    private static final String PAYMENTS = "signonce_gateway_payments_total{";
    private static final String BACKLOG_AGE = "signonce_gateway_backlog_age_seconds";
    private static final String ADMIT_PERCENT = "signonce_gateway_admit_percent";

    /** The outcomes that the network causes. The other refusals are those of invalid payments. */
    private static final List<String> FAILURE_CODES = Stream.concat(
                    Stream.of("timed_out", "pending", RefusalCode.INSUFFICIENT_VOTES.getExternalName()),
                    Stream.of(RefusalCode.values())
                            .filter(RefusalCode::isRetryable)
                            .map(RefusalCode::getExternalName))
            .toList();

    private static final Pattern LATENCY_BUCKET =
            Pattern.compile("signonce_gateway_accept_latency_seconds_bucket\\{le=\"([^\"]+)\"}");

    /**
     * What one gateway did between two pages.
     *
     * @param latencyBuckets acceptances per second within each latency bound in seconds, cumulative
     * @param requestsByOperator the vote requests that ended
     */
    record Interval(
            double accepted,
            double conflicts,
            Map<String, Double> failuresByCode,
            double admitPercent,
            double backlogAgeSeconds,
            SortedMap<Double, Double> latencyBuckets,
            Map<String, OperatorLatencies.Requests> requestsByOperator) {}

    /**
     * The sum over gateways.
     *
     * @param slowPerSecond the acceptances that took longer than 300 ms
     * @param admitPercent the mean share of their taps that terminals are advised to take
     */
    record Rates(
            double acceptedPerSecond,
            double conflictsPerSecond,
            double failedPerSecond,
            double slowPerSecond,
            Map<String, Double> failuresByCode,
            double admitPercent,
            double backlogAgeSeconds,
            @Nullable Double p50Millis,
            @Nullable Double p99Millis) {}

    private @Nullable Map<String, Double> previousSeries;
    private long previousNanos;

    /** Returns null for the first page, which has no predecessor. */
    @Nullable
    Interval recordPage(String page, long nowNanos) {
        Map<String, Double> series = parseSeries(page);
        Map<String, Double> previous = previousSeries;
        double elapsedSeconds = (double) (nowNanos - previousNanos) / 1e9;
        previousSeries = series;
        previousNanos = nowNanos;
        if (previous == null) {
            return null;
        }
        boolean hasRestarted = previous.entrySet().stream()
                .anyMatch(entry -> entry.getKey().startsWith(PAYMENTS)
                        && series.getOrDefault(entry.getKey(), 0.0) < entry.getValue());
        return computeInterval(hasRestarted ? Map.of() : previous, series, elapsedSeconds);
    }

    static Rates sumIntervals(Collection<Interval> intervals) {
        SortedMap<Double, Double> buckets = new TreeMap<>();
        intervals.forEach(interval ->
                interval.latencyBuckets().forEach((bound, rate) -> buckets.merge(bound, rate, Double::sum)));
        Map<String, Double> failures = new TreeMap<>();
        intervals.forEach(
                interval -> interval.failuresByCode().forEach((code, rate) -> failures.merge(code, rate, Double::sum)));
        return new Rates(
                intervals.stream().mapToDouble(Interval::accepted).sum(),
                intervals.stream().mapToDouble(Interval::conflicts).sum(),
                failures.values().stream().mapToDouble(Double::doubleValue).sum(),
                buckets.getOrDefault(Double.POSITIVE_INFINITY, 0.0) - buckets.getOrDefault(LATENCY_LIMIT_SECONDS, 0.0),
                failures,
                intervals.stream().mapToDouble(Interval::admitPercent).average().orElse(100),
                intervals.stream()
                        .mapToDouble(Interval::backlogAgeSeconds)
                        .max()
                        .orElse(0),
                estimateQuantileMillis(buckets, 0.5),
                estimateQuantileMillis(buckets, 0.99));
    }

    private static Interval computeInterval(
            Map<String, Double> previous, Map<String, Double> current, double elapsedSeconds) {
        double accepted = 0;
        double conflicts = 0;
        Map<String, Double> failures = new TreeMap<>();
        SortedMap<Double, Double> buckets = new TreeMap<>();
        Map<String, OperatorLatencies.Requests> requests = new HashMap<>();
        for (Map.Entry<String, Double> entry : current.entrySet()) {
            String name = entry.getKey();
            double rate = (entry.getValue() - previous.getOrDefault(name, 0.0)) / elapsedSeconds;
            Matcher bucket = LATENCY_BUCKET.matcher(name);
            if (bucket.matches()) {
                buckets.put(parseNumber(bucket.group(1)), rate);
            } else if (name.startsWith(OperatorLatencies.METRIC_PREFIX)) {
                OperatorLatencies.addRate(requests, name, rate);
            } else if (name.startsWith(PAYMENTS)) {
                if (name.contains("status=\"accepted\"")) {
                    accepted += rate;
                } else if (name.contains("code=\"conflict\"")) {
                    conflicts += rate;
                } else if (rate > 0) {
                    String label = name.contains("code=\"\"") ? "status" : "code";
                    FAILURE_CODES.stream()
                            .filter(code -> name.contains(label + "=\"" + code + '"'))
                            .findFirst()
                            .ifPresent(code -> failures.merge(code, rate, Double::sum));
                }
            }
        }
        return new Interval(
                accepted,
                conflicts,
                failures,
                current.getOrDefault(ADMIT_PERCENT, 100.0),
                current.getOrDefault(BACKLOG_AGE, 0.0),
                buckets,
                requests);
    }

    /** Interpolates within a bucket, as Prometheus' {@code histogram_quantile} does. */
    private static @Nullable Double estimateQuantileMillis(SortedMap<Double, Double> buckets, double quantile) {
        double rank = buckets.isEmpty() ? 0 : quantile * buckets.lastEntry().getValue();
        if (rank <= 0) {
            return null;
        }
        double lowerBound = 0;
        double lowerRank = 0;
        for (Map.Entry<Double, Double> bucket :
                buckets.headMap(Double.POSITIVE_INFINITY).entrySet()) {
            if (bucket.getValue() >= rank) {
                double fraction = (rank - lowerRank) / (bucket.getValue() - lowerRank);
                return 1000 * (lowerBound + fraction * (bucket.getKey() - lowerBound));
            }
            lowerBound = bucket.getKey();
            lowerRank = bucket.getValue();
        }
        return 1000 * lowerBound;
    }

    private static Map<String, Double> parseSeries(String page) {
        Map<String, Double> series = new HashMap<>();
        page.lines()
                .filter(line -> line.startsWith("signonce_gateway_")
                        || (line.startsWith(OperatorLatencies.METRIC_PREFIX) && !line.contains("_bucket{")))
                .forEach(line -> {
                    int separatorIndex = line.lastIndexOf(' ');
                    series.put(line.substring(0, separatorIndex), parseNumber(line.substring(separatorIndex + 1)));
                });
        return series;
    }

    private static double parseNumber(String text) {
        return Double.parseDouble(text.replace("Inf", "Infinity"));
    }
}
