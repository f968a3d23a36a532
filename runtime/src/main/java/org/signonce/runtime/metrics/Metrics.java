package org.signonce.runtime.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;

/**
 * The Prometheus registry of one environment. Counters are thread-safe; use the rest only on the event loop.
 *
 * <p>Names follow Prometheus conventions and start with {@code signonce_}. {@code labels} are alternating names and
 * values. Asking again for the same name and labels returns the same series; keep the result on a hot path.
 *
 * <p>The Prometheus client only validates and formats. Its own metric classes load the file that {@code PROMETHEUS_CONFIG}
 * names in a static initializer, and fail if it is missing.
 */
public final class Metrics {
    private static final double[] SECONDS_BOUNDS = {
        0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.3, 0.5, 1, 2.5, 5, 30
    };
    /** Between 1 and 300 ms, an interpolated percentile is off by at most a third, and usually by far less. */
    private static final double[] STAGE_BOUNDS = {
        0.0001, 0.00025, 0.0005, 0.001, 0.0015, 0.002, 0.003, 0.004, 0.005, 0.0065, 0.008, 0.01, 0.0125, 0.016, 0.02,
        0.025, 0.03, 0.04, 0.05, 0.065, 0.08, 0.1, 0.125, 0.16, 0.2, 0.25, 0.3, 0.5, 1, 10
    };

    private static final double[] SIZE_BOUNDS = {
        1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 4096, 16_384, 65_536, 262_144, 1_048_576
    };

    private record Family<T>(String name, String help, Map<Labels, T> seriesByLabels) {}

    private final Map<String, Family<Counter>> counters = new ConcurrentHashMap<>();
    private final Map<String, Family<Histogram>> histograms = new HashMap<>();
    private final Map<String, Family<DoubleSupplier>> gauges = new HashMap<>();

    public Counter getCounter(String name, String help, String... labels) {
        return getSeries(counters, name, help).computeIfAbsent(Labels.of(labels), _ -> new Counter());
    }

    /** Returns a histogram with latency buckets if {@code name} ends in {@code _seconds}, else with size buckets. */
    public Histogram getHistogram(String name, String help, String... labels) {
        return getSeries(histograms, name, help)
                .computeIfAbsent(
                        Labels.of(labels),
                        _ -> new Histogram(name.endsWith("_seconds") ? SECONDS_BOUNDS : SIZE_BOUNDS));
    }

    /** Returns the series of one stage of a tap, with finer latency buckets than {@link #getHistogram}. */
    public Histogram getStageHistogram(String name, String help, String stage) {
        return getSeries(histograms, name, help)
                .computeIfAbsent(Labels.of("stage", stage), _ -> new Histogram(STAGE_BOUNDS));
    }

    /** Registers or replaces a gauge. {@code value} is evaluated on the event loop at each collection. */
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {
        getSeries(gauges, name, help).put(Labels.of(labels), value);
    }

    /** Returns the value of a registered gauge without labels. Call it on the event loop. */
    public double readGauge(String name) {
        Family<DoubleSupplier> family = Objects.requireNonNull(gauges.get(name), name);
        return Objects.requireNonNull(family.seriesByLabels().get(Labels.EMPTY), name)
                .getAsDouble();
    }

    /**
     * Returns every sample by its series name, such as {@code signonce_errors_total{code="timeout"}}. The labels of a
     * series are sorted by name.
     */
    public Map<String, Double> collectSamples() {
        Map<String, Double> samples = new LinkedHashMap<>();
        formatPrometheusText().lines().filter(line -> !line.startsWith("#")).forEach(line -> {
            int separatorIndex = line.lastIndexOf(' ');
            samples.put(
                    line.substring(0, separatorIndex),
                    Double.parseDouble(line.substring(separatorIndex + 1).replace("Inf", "Infinity")));
        });
        return samples;
    }

    /** Returns all metrics in the Prometheus text exposition format, version 0.0.4. */
    public String formatPrometheusText() {
        var text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, createSnapshots());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString(StandardCharsets.UTF_8);
    }

    private MetricSnapshots createSnapshots() {
        var snapshots = MetricSnapshots.builder();
        for (Family<Counter> family : counters.values()) {
            var snapshot = CounterSnapshot.builder()
                    .name(family.name().replaceFirst("_total$", ""))
                    .help(family.help());
            family.seriesByLabels()
                    .forEach((labels, counter) -> snapshot.dataPoint(CounterDataPointSnapshot.builder()
                            .labels(labels)
                            .value((double) counter.getValue())
                            .build()));
            snapshots.metricSnapshot(snapshot.build());
        }
        for (Family<Histogram> family : histograms.values()) {
            var snapshot = HistogramSnapshot.builder().name(family.name()).help(family.help());
            family.seriesByLabels()
                    .forEach((labels, histogram) -> snapshot.dataPoint(histogram.createSnapshot(labels)));
            snapshots.metricSnapshot(snapshot.build());
        }
        for (Family<DoubleSupplier> family : gauges.values()) {
            var snapshot = GaugeSnapshot.builder().name(family.name()).help(family.help());
            family.seriesByLabels()
                    .forEach((labels, value) -> snapshot.dataPoint(GaugeDataPointSnapshot.builder()
                            .labels(labels)
                            .value(value.getAsDouble())
                            .build()));
            snapshots.metricSnapshot(snapshot.build());
        }
        return snapshots.build();
    }

    private static <T> Map<Labels, T> getSeries(Map<String, Family<T>> families, String name, String help) {
        return families.computeIfAbsent(name, _ -> new Family<>(name, help, new ConcurrentHashMap<>()))
                .seriesByLabels();
    }
}
