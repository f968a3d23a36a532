package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.runtime.config.Json;
import org.signonce.testkit.bench.BenchRun;
import org.signonce.testkit.report.BenchReport;
import org.signonce.testkit.report.ReportBuilder;
import org.signonce.testkit.report.WorkerResult;
import org.signonce.testkit.run.BenchOptions;
import org.signonce.testkit.run.WorkerShare;
import org.signonce.testkit.workload.Workload;
import org.signonce.testkit.workload.WorkloadFile;

/**
 * Records HTTP and TypeScript clients beside a workload's own traffic while nodes fail, and checks the history. The system
 * property {@code signonce.workload} names a workload file that replaces the small one below.
 */
class ClientFaultTest {
    private static final String WORKLOAD = """
            {
              "topology": {
                "operators": 3, "committee_size": 3, "threshold": 2, "nodes_per_operator": 1,
                "ledger_partitions": 1, "watchtowers": 1, "batch_interval_millis": 1000
              },
              "traffic": {
                "phases": [{"rate_per_second": 20, "duration_seconds": 10}], "warmup_seconds": 2,
                "wallets": {"count": 100}, "merchants": {"count": 10}, "tap_timeout_millis": 30000
              },
              "faults": {"timed": [
                {"at_seconds": 2, "fault": {"type": "empty_disk", "node": "gateway-0-0", "duration_millis": 500}},
                {"at_seconds": 3, "fault": {"type": "power_loss", "node": "ledger-0-0", "duration_millis": 500}},
                {"at_seconds": 4, "fault": {"type": "kill", "node": "operator-1-0", "duration_millis": 500}},
                {"at_seconds": 5, "fault": {"type": "pause", "node": "operator-2-0", "duration_millis": 1000}}
              ]}
            }""";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void everyClientIsChargedExactlyForItsAcceptedTaps() throws Exception {
        String workloadFile = System.getProperty("signonce.workload");
        Workload workload = workloadFile == null
                ? WorkloadFile.parse("workload", WORKLOAD, WorkloadFile.Overrides.NONE)
                : WorkloadFile.read(Path.of("..").resolve(workloadFile), WorkloadFile.Overrides.NONE);
        List<String> progress = new CopyOnWriteArrayList<>();
        var options = new BenchOptions(directory, null, new WorkerShare(0, 1), null, progress::add);

        WorkerResult result =
                BenchRun.runWorkload(workload, options, List.of(new HttpClients(), new TypeScriptClients()));
        BenchReport report = new ReportBuilder(List.of(result)).buildReport(List.of(), List.of());
        Json.write(Path.of("target", "client-fault-report.json"), report);

        assertThat(report.violations()).isEmpty();
        assertThat(report.unsettled()).isZero();
        assertThat(report.faultsInjected()).isPositive();
        assertThat(report.counters())
                .as(() -> String.join("\n", progress))
                .containsKeys("http.accepted", "http.failed", "typescript.accepted", "typescript.reversed")
                .doesNotContainKey("exited_nodes");
    }
}
