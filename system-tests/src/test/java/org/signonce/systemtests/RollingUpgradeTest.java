package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.signonce.cluster.Directories;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.SoftwareVersion;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.testkit.bench.BenchRun;
import org.signonce.testkit.report.BenchReport;
import org.signonce.testkit.report.ReportBuilder;
import org.signonce.testkit.run.BenchOptions;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.Scenario;
import org.signonce.testkit.run.WorkerShare;
import org.signonce.testkit.workload.WorkloadFile;

/**
 * Replaces every node of a cluster of the previous release, one at a time and in a seeded random order.
 * A terminal of that release pays and cancels taps throughout, and a {@link PaymentIdProbe} reuses payment IDs and reversed spends.
 * Checked benchmark runs add failed taps and conflict probes, as many runs as the upgrade takes.
 */
class RollingUpgradeTest {
    private static final long ORDER_SEED = Long.getLong("signonce.seed", 1);
    private static final int FIRST_RUN_SECONDS = 30;
    private static final int MAX_RUN_SECONDS = 120;
    private static final int MARGIN_SECONDS = 10;
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(300);
    private static final String TOPOLOGY =
            "{\"batch_interval_millis\": 1000, \"shards_per_committee\": 2, \"gateway_groups\": 2}";
    private static final String WORKLOAD = """
            {
              "traffic": {
                "phases": [{"rate_per_second": 40, "duration_seconds": 45}], "warmup_seconds": 0,
                "wallets": {"count": 100}, "merchants": {"count": 10}, "inputs_per_spend": {"min": 1, "max": 2},
                "tap_timeout_millis": 30000, "wallet_to_wallet_ratio": 0.05, "duplicate_ratio": 0.05, "abort_ratio": 0.05
              },
              "cheating": {"conflict_probes": {"rate_per_second": 10}}
            }""";

    private final Path directory =
            Path.of("target", "clusters", getClass().getSimpleName()).toAbsolutePath();
    private final Path clusterDirectory = directory.resolve("cluster");
    private final List<String> restarts = new CopyOnWriteArrayList<>();
    private int runCount;

    @Test
    @Timeout(45 * 60)
    void everyNodeIsReplacedUnderLoadWithoutAViolationOrAFailedPayment() throws Exception {
        PublishedVersion oldVersion = PublishedVersion.PREVIOUS.build();
        Directories.deleteRecursively(directory);
        Path topologyFile = Files.writeString(Files.createDirectories(directory).resolve("topology.json"), TOPOLOGY);
        oldVersion.runCommand(directory, "cluster", "up", "--cluster", clusterDirectory, "--topology", topologyFile);
        try (LocalCluster cluster = LocalCluster.attach(clusterDirectory)) {
            cluster.takeOwnership();
            try (var program = new TapProgramRunner(oldVersion, cluster.getDeployment(), directory);
                    var splitCoins = new SplitCoins(cluster.getDeployment());
                    var idProbe = new PaymentIdProbe(
                            oldVersion, cluster.getDeployment(), directory.resolve("probe"), ORDER_SEED)) {

                List<NodeSpec> nodes = new ArrayList<>(cluster.getDeployment().nodes());
                Collections.shuffle(nodes, new Random(ORDER_SEED));

                Queue<NodeSpec> remainingNodes = new ArrayDeque<>(nodes);
                // Each run has a set-up and a drain, so the later ones last as long as the remaining restarts are
                // expected to take.
                for (int durationSeconds = FIRST_RUN_SECONDS; !remainingNodes.isEmpty(); ) {
                    int initialCount = remainingNodes.size();
                    runCheckedLoad(durationSeconds, new UpgradeScenario(remainingNodes, program, idProbe, oldVersion));
                    int expectedSeconds =
                            durationSeconds * remainingNodes.size() / (initialCount - remainingNodes.size());
                    durationSeconds = Math.min(MAX_RUN_SECONDS, expectedSeconds + MARGIN_SECONDS);
                }

                runCommand("acquirer", "rotate-key");
                runCheckedLoad(5, new UpgradeScenario(remainingNodes, program, idProbe, oldVersion));

                program.assertTapsSettled();
                idProbe.assertBalances();
                splitCoins.assertReleased();
            }
        }
        Directories.deleteRecursively(directory);
    }

    private CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--cluster", clusterDirectory))
                        .toArray())
                .requireSuccess();
    }

    private void runCheckedLoad(int durationSeconds, Scenario... scenarios) throws Exception {
        var options = new BenchOptions(
                Files.createDirectories(directory.resolve("run-" + runCount++)),
                clusterDirectory,
                new WorkerShare(0, 1),
                null,
                _ -> {});
        var workload =
                WorkloadFile.parse("workload", WORKLOAD, new WorkloadFile.Overrides(null, durationSeconds, null));
        BenchReport report = new ReportBuilder(List.of(BenchRun.runWorkload(workload, options, List.of(scenarios))))
                .buildReport(List.of(), List.of());

        assertThat(report.violations()).isEmpty();
        assertThat(report.unsettled()).isZero();
        assertThat(report.accepted())
                .as("%s%s%nRestarts: %s", report.formatText(), report.counters(), restarts)
                .isPositive()
                .isEqualTo(report.attempted());
        assertThat(report.conflictProbes()).isPositive();
    }

    /** Restarts nodes on the current code until the run's load ends. The run drains only when the program has stopped. */
    private final class UpgradeScenario implements Scenario {
        private final Queue<NodeSpec> remainingNodes;
        private final TapProgramRunner program;
        private final PaymentIdProbe idProbe;
        private final PublishedVersion oldVersion;
        private RunContext context;
        private RunContext.RunningTask task;
        private RunContext.RunningTask probeTask;
        private volatile boolean isStopping;

        UpgradeScenario(
                Queue<NodeSpec> remainingNodes,
                TapProgramRunner program,
                PaymentIdProbe idProbe,
                PublishedVersion oldVersion) {
            this.idProbe = idProbe;
            this.remainingNodes = remainingNodes;
            this.program = program;
            this.oldVersion = oldVersion;
        }

        @Override
        public void prepare(RunContext runContext) throws Exception {
            context = runContext;
            program.start(oldVersion.getClassPath());
            idProbe.runRound();
            program.waitForMoreTaps(20);
        }

        @Override
        public void start() {
            task = context.startTask(() -> {
                while (!isStopping && !remainingNodes.isEmpty()) {
                    NodeSpec node = remainingNodes.remove();
                    restarts.add(node.name() + " at timeMillis=" + System.currentTimeMillis());
                    assertThat(NodeProbe.fetchVersion(node)).isNotEqualTo(SoftwareVersion.CURRENT);
                    CommandResult.runCommand("cluster", "restart", node.name(), "--cluster", clusterDirectory)
                            .requireSuccess();
                    assertThat(NodeProbe.fetchVersion(node)).isEqualTo(SoftwareVersion.CURRENT);
                }
            });
            probeTask = context.startTask(() -> {
                while (!isStopping) {
                    idProbe.runRound();
                    Thread.sleep(PROBE_INTERVAL);
                }
            });
        }

        @Override
        public void stop() throws Exception {
            isStopping = true;
            task.await();
            probeTask.await();
            program.waitForMoreTaps(20);
            program.stop();
        }
    }
}
