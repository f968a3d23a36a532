package org.signonce.runtime.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsTest {
    /** Prints one metric of each type. */
    static final class Exporter {
        private Exporter() {}

        static void main() {
            Metrics metrics = new Metrics();
            metrics.getCounter("errors_total", "Errors.").increment();
            metrics.getHistogram("latency_seconds", "Latency.").record(1);
            metrics.registerGauge("ratio", "Ratio.", () -> 0.5);
            System.out.print(metrics.formatPrometheusText());
        }
    }

    @Test
    void shouldIgnoreThePrometheusConfigVariable(@TempDir Path directory) throws Exception {
        var builder = new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Exporter.class.getName());
        builder.environment()
                .put("PROMETHEUS_CONFIG", directory.resolve("missing.yml").toString());
        Process process = builder.redirectErrorStream(true).start();

        assertThat(process.inputReader().readAllLines())
                .contains("errors_total 1.0", "latency_seconds_count 1", "ratio 0.5");
        assertThat(process.waitFor()).isZero();
    }

    @Test
    void shouldFormatCumulativeBucketsAndEscapedLabels() {
        Metrics metrics = new Metrics();
        metrics.getCounter("errors_total", "Errors.", "code", "a\"b").add(2);
        metrics.getCounter("errors_total", "Errors.", "code", "a\"b").increment();
        metrics.registerGauge("ratio", "Ratio.", () -> 0.5);
        Histogram histogram = metrics.getHistogram("latency_seconds", "Latency.", "role", "x");
        histogram.recordNanos(250_000_000);
        histogram.record(0.5);
        histogram.record(100);

        assertThat(metrics.formatPrometheusText().lines())
                .containsSubsequence(
                        "# TYPE errors_total counter",
                        "errors_total{code=\"a\\\"b\"} 3.0",
                        "latency_seconds_bucket{role=\"x\",le=\"0.2\"} 0",
                        "latency_seconds_bucket{role=\"x\",le=\"0.3\"} 1",
                        "latency_seconds_bucket{role=\"x\",le=\"0.5\"} 2",
                        "latency_seconds_bucket{role=\"x\",le=\"+Inf\"} 3",
                        "latency_seconds_count{role=\"x\"} 3",
                        "latency_seconds_sum{role=\"x\"} 100.75",
                        "ratio 0.5");
    }

    @Test
    void shouldReplaceAGaugeAndKeepSeriesWithDifferentLabelNames() {
        Metrics metrics = new Metrics();
        metrics.registerGauge("entries", "Entries.", () -> 1, "queue", "a");
        metrics.registerGauge("entries", "Entries.", () -> 2, "queue", "b");
        metrics.registerGauge("entries", "Entries.", () -> 3, "queue", "a");
        metrics.getCounter("payments_total", "Payments.", "status", "accepted").increment();
        metrics.getCounter("payments_total", "Payments.", "status", "refused", "code", "conflict")
                .add(4);

        assertThat(metrics.collectSamples())
                .isEqualTo(Map.of(
                        "entries{queue=\"a\"}", 3.0,
                        "entries{queue=\"b\"}", 2.0,
                        "payments_total{status=\"accepted\"}", 1.0,
                        "payments_total{code=\"conflict\",status=\"refused\"}", 4.0));
    }
}
