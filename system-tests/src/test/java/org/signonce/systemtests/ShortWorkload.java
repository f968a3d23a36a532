package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.signonce.runtime.config.Json;
import org.signonce.testkit.bench.BenchRun;
import org.signonce.testkit.report.BenchReport;
import org.signonce.testkit.report.ReportBuilder;
import org.signonce.testkit.report.WorkerResult;
import org.signonce.testkit.run.BenchOptions;
import org.signonce.testkit.run.WorkerShare;
import org.signonce.testkit.workload.WorkloadFile;

/** A shipped workload at a low rate, with few clients and a compressed schedule, so it draws only its first random faults. */
final class ShortWorkload {
    private static final int DURATION_SECONDS = 12;
    private static final double TAPS_PER_SECOND = 10;

    /** The upper bound of each key, wherever it occurs. */
    private static final Map<String, Integer> MAX_VALUES = Map.of(
            "count", 40,
            "warmup_seconds", 1,
            "batch_interval_millis", 1_000,
            "confirmation_depth", 2,
            "claim_window_millis", 5_000,
            "mass_expiry_lock_count", 100,
            "taps_per_gate", 20,
            "reconnect_seconds", 2,
            "flood_rate_per_second", 50,
            "shards_per_committee", 2);

    private static final int MAX_ATTACKS_PER_SECOND = 3;
    private static final int LONG_TAP_TIMEOUT_MILLIS = 10_000;
    private static final int OVERLOAD_LINK_DELAY_MILLIS = 20;

    private final String name;
    private final ObjectNode root;
    private boolean expectsAcceptance;

    /** {@code topology} is a JSON object whose keys replace those of the file. */
    ShortWorkload(String name, String topology) throws IOException {
        this.name = name;
        this.root = Json.parse(name, Files.readString(Path.of("../workloads", name + ".json")), ObjectNode.class);
        root.withObjectProperty("topology").setAll(Json.parse("topology", topology, ObjectNode.class));
        root.withObject("/traffic/merchants").put("count", 10);
        MAX_VALUES.forEach((key, maxValue) -> limitValues(root, key, maxValue));
        limitValues(root.path("cheating"), "rate_per_second", MAX_ATTACKS_PER_SECOND);
        compressFaultSchedule();
    }

    /** Requires an accepted honest tap, and extends the tap timeout so that a slow host meets that too. */
    ShortWorkload expectAcceptance() {
        expectsAcceptance = true;
        root.withObjectProperty("traffic").put("tap_timeout_millis", LONG_TAP_TIMEOUT_MILLIS);
        return this;
    }

    /** Makes the low rate an overload on any host: a gateway takes one payment at a time, and each needs several round trips. */
    ShortWorkload limitCapacity() {
        root.withObjectProperty("topology").put("link_delay_millis", OVERLOAD_LINK_DELAY_MILLIS);
        root.withObject("/topology/settings/gateway")
                .put("min_payments_in_flight", 1)
                .put("max_payments_in_flight", 1);
        return this;
    }

    /** Replaces the compressed times of the timed fault at {@code index}. */
    ShortWorkload rescheduleFault(int index, int atSeconds, int durationMillis) {
        root.withObject("/faults/timed/" + index)
                .put("at_seconds", atSeconds)
                .withObjectProperty("fault")
                .put("duration_millis", durationMillis);
        return this;
    }

    /** The space-separated {@code expectedCounters} must be positive, which shows that the run did what the workload is for. */
    void assertNoViolation(Path directory, String expectedCounters) throws IOException, InterruptedException {
        var overrides = new WorkloadFile.Overrides(TAPS_PER_SECOND, DURATION_SECONDS, null);
        List<String> progress = new CopyOnWriteArrayList<>();
        WorkerResult result = BenchRun.runWorkload(
                WorkloadFile.parse(name, root.toString(), overrides),
                new BenchOptions(directory, null, new WorkerShare(0, 1), null, progress::add));
        BenchReport report = new ReportBuilder(List.of(result)).buildReport(List.of(), List.of());

        String description = String.join("\n", progress) + "\n" + report.counters();
        assertThat(report.violations()).as(description).isEmpty();
        assertThat(report.unsettled()).as(description).isZero();
        if (root.has("faults")) {
            assertThat(report.faultsInjected()).as(description).isPositive();
        }
        if (expectsAcceptance) {
            assertThat(report.accepted()).as(description).isPositive();
        }
        assertThat(report.counters()).as(description).doesNotContainKey("exited_nodes");
        for (String counter : expectedCounters.split(" +", -1)) {
            assertThat(report.counters().getOrDefault(counter, 0L))
                    .as("%s after %s", counter, description)
                    .isPositive();
        }
    }

    private void compressFaultSchedule() {
        long fullSeconds = root.path("traffic").findValues("duration_seconds").stream()
                .mapToLong(JsonNode::asLong)
                .sum();
        for (String key : List.of("at_seconds", "duration_millis", "mean_interval_millis")) {
            for (JsonNode parent : root.path("faults").findParents(key)) {
                ((ObjectNode) parent).put(key, parent.get(key).asLong() * DURATION_SECONDS / fullSeconds);
            }
        }
    }

    private static void limitValues(JsonNode section, String key, int maxValue) {
        for (JsonNode parent : section.findParents(key)) {
            if (parent.get(key).asDouble() > maxValue) {
                ((ObjectNode) parent).put(key, maxValue);
            }
        }
    }
}
