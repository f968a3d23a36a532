package org.signonce.runtime.metrics;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;

/**
 * The metric registry of one environment. Use it only on the event loop.
 *
 * <p>Names follow Prometheus conventions and start with {@code signonce_}. {@code labels} are alternating names and
 * values. Asking again for the same name and labels returns the same metric; keep the result on a hot path.
 */
public final class Metrics {
    private static final double INFINITY = Double.POSITIVE_INFINITY;
    private static final double[] SECONDS_BOUNDS = {
        0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.3, 0.5, 1, 2.5, 5, 30, INFINITY
    };
    private static final double[] SIZE_BOUNDS = {
        1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 4096, 16_384, 65_536, 262_144, 1_048_576, INFINITY
    };

    private record Family(String type, String help, Map<String, Object> metricsByLabels) {}

    private final Map<String, Family> families = new TreeMap<>();

    public Counter getCounter(String name, String help, String... labels) {
        return (Counter) getFamily(name, "counter", help).computeIfAbsent(formatLabels(labels), _ -> new Counter());
    }

    /** Returns a histogram with latency buckets if {@code name} ends in {@code _seconds}, else with size buckets. */
    public Histogram getHistogram(String name, String help, String... labels) {
        double[] upperBounds = name.endsWith("_seconds") ? SECONDS_BOUNDS : SIZE_BOUNDS;
        return (Histogram) getFamily(name, "histogram", help)
                .computeIfAbsent(formatLabels(labels), _ -> new Histogram(upperBounds));
    }

    /** Registers or replaces a gauge. {@code value} is evaluated on the event loop at each collection. */
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {
        getFamily(name, "gauge", help).put(formatLabels(labels), value);
    }

    /** Returns every sample by its Prometheus series name, such as {@code signonce_errors_total{code="timeout"}}. */
    public Map<String, Double> collectSamples() {
        Map<String, Double> samples = new LinkedHashMap<>();
        families.forEach((name, family) -> samples.putAll(collectFamily(name, family)));
        return samples;
    }

    /** Returns all metrics in the Prometheus text exposition format, version 0.0.4. */
    public String formatPrometheusText() {
        StringBuilder text = new StringBuilder();
        families.forEach((name, family) -> {
            text.append("# HELP %s %s\n# TYPE %s %s\n".formatted(name, family.help(), name, family.type()));
            collectFamily(name, family)
                    .forEach((series, value) -> text.append(series)
                            .append(' ')
                            .append(formatNumber(value))
                            .append('\n'));
        });
        return text.toString();
    }

    private Map<String, Object> getFamily(String name, String type, String help) {
        Family family = families.computeIfAbsent(name, _ -> new Family(type, help, new TreeMap<>()));
        if (!family.type().equals(type)) {
            throw new IllegalArgumentException("metric %s is a %s, not a %s".formatted(name, family.type(), type));
        }
        return family.metricsByLabels();
    }

    private static Map<String, Double> collectFamily(String name, Family family) {
        Map<String, Double> samples = new LinkedHashMap<>();
        family.metricsByLabels().forEach((labels, metric) -> {
            switch (metric) {
                case Counter counter -> samples.put(formatSeries(name, labels), (double) counter.getValue());
                case Histogram histogram -> collectHistogram(name, labels, histogram, samples);
                default -> samples.put(formatSeries(name, labels), ((DoubleSupplier) metric).getAsDouble());
            }
        });
        return samples;
    }

    private static void collectHistogram(String name, String labels, Histogram histogram, Map<String, Double> samples) {
        long cumulativeCount = 0;
        for (int index = 0; index < histogram.getBucketCount(); index++) {
            cumulativeCount += histogram.getObservationCount(index);
            String bound = formatLabels("le", formatNumber(histogram.getUpperBound(index)));
            String bucketLabels = labels.isEmpty() ? bound : labels + "," + bound;
            samples.put(formatSeries(name + "_bucket", bucketLabels), (double) cumulativeCount);
        }
        samples.put(formatSeries(name + "_sum", labels), histogram.getSum());
        samples.put(formatSeries(name + "_count", labels), (double) cumulativeCount);
    }

    private static String formatSeries(String name, String labels) {
        return labels.isEmpty() ? name : name + "{" + labels + "}";
    }

    private static String formatNumber(double value) {
        if (Double.isInfinite(value)) {
            return value > 0 ? "+Inf" : "-Inf";
        }
        return value == (double) (long) value ? Long.toString((long) value) : Double.toString(value);
    }

    private static String formatLabels(String... labels) {
        if (labels.length % 2 != 0) {
            throw new IllegalArgumentException("labels must be name-value pairs, got " + String.join(",", labels));
        }
        StringJoiner text = new StringJoiner(",");
        for (int index = 0; index < labels.length; index += 2) {
            String value = labels[index + 1]
                    .replace("\\", "\\\\")
                    .replace("\"", "\\\"")
                    .replace("\n", "\\n");
            text.add(labels[index] + "=\"" + value + "\"");
        }
        return text.toString();
    }
}
