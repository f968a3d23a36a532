package org.signonce.runtime.metrics;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;

/**
 * The Prometheus registry of one environment. Counters are thread-safe; use the rest only on the event loop.
 *
 * <p>Names follow Prometheus conventions and start with {@code signonce_}. {@code labels} are alternating names and
 * values. Asking again for the same name and labels returns the same series; keep the result on a hot path.
 */
public final class Metrics {
    private static final double[] SECONDS_BOUNDS = {
        0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.3, 0.5, 1, 2.5, 5, 30
    };
    private static final double[] SIZE_BOUNDS = {
        1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 4096, 16_384, 65_536, 262_144, 1_048_576
    };

    private record Family(String name, List<String> labelNames) {
        static Family of(String name, String... labels) {
            if (labels.length % 2 != 0) {
                throw new IllegalArgumentException("labels must be name-value pairs, got " + String.join(",", labels));
            }
            return new Family(name, List.of(selectAlternate(labels, 0)));
        }
    }

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Map<Family, io.prometheus.metrics.core.metrics.Counter> counters = new ConcurrentHashMap<>();
    private final Map<Family, io.prometheus.metrics.core.metrics.Histogram> histograms = new HashMap<>();
    private final Map<Family, Map<List<String>, DoubleSupplier>> gauges = new HashMap<>();

    public Counter getCounter(String name, String help, String... labels) {
        var counter = counters.computeIfAbsent(
                Family.of(name, labels),
                _ -> io.prometheus.metrics.core.metrics.Counter.builder()
                        .name(name)
                        .help(help)
                        .labelNames(selectAlternate(labels, 0))
                        .withoutExemplars()
                        .register(registry));
        return new Counter(counter.labelValues(selectAlternate(labels, 1)));
    }

    /** Returns a histogram with latency buckets if {@code name} ends in {@code _seconds}, else with size buckets. */
    public Histogram getHistogram(String name, String help, String... labels) {
        // Exemplars and native histograms would read the system clock and start a timer thread.
        var histogram = histograms.computeIfAbsent(
                Family.of(name, labels),
                _ -> io.prometheus.metrics.core.metrics.Histogram.builder()
                        .name(name)
                        .help(help)
                        .labelNames(selectAlternate(labels, 0))
                        .classicOnly()
                        .classicUpperBounds(name.endsWith("_seconds") ? SECONDS_BOUNDS : SIZE_BOUNDS)
                        .withoutExemplars()
                        .register(registry));
        return new Histogram(histogram.labelValues(selectAlternate(labels, 1)));
    }

    /** Registers or replaces a gauge. {@code value} is evaluated on the event loop at each collection. */
    public void registerGauge(String name, String help, DoubleSupplier value, String... labels) {
        gauges.computeIfAbsent(Family.of(name, labels), family -> registerGaugeFamily(family, help))
                .put(List.of(selectAlternate(labels, 1)), value);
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
            PrometheusTextFormatWriter.create().write(text, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString(StandardCharsets.UTF_8);
    }

    private Map<List<String>, DoubleSupplier> registerGaugeFamily(Family family, String help) {
        Map<List<String>, DoubleSupplier> suppliersByLabelValues = new LinkedHashMap<>();
        GaugeWithCallback.builder()
                .name(family.name())
                .help(help)
                .labelNames(family.labelNames().toArray(String[]::new))
                .callback(callback -> suppliersByLabelValues.forEach((labelValues, supplier) ->
                        callback.call(supplier.getAsDouble(), labelValues.toArray(String[]::new))))
                .register(registry);
        return suppliersByLabelValues;
    }

    /** Returns the label names for {@code firstIndex} 0, and the label values for 1. */
    private static String[] selectAlternate(String[] labels, int firstIndex) {
        String[] selected = new String[labels.length / 2];
        Arrays.setAll(selected, index -> labels[2 * index + firstIndex]);
        return selected;
    }
}
