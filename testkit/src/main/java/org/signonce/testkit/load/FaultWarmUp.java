package org.signonce.testkit.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.signonce.cluster.Directories;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.Topology;
import org.signonce.cluster.local.JvmOptions;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.runtime.config.Json;
import org.signonce.testkit.run.BenchOptions;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.WorkerShare;
import org.signonce.testkit.workload.TrafficSpec;
import org.signonce.testkit.workload.Workload;

/**
 * Runs a few terminals through the faults of a small private cluster. The terminals of one process share compiled code, unlike real ones.
 * At the first fault, the JVM would discard that code for all of them at once, and they would fail their own taps. The measured cluster
 * gets no request. See journal/decisions/gateway-restarts.md.
 */
final class FaultWarmUp {
    private static final int MIN_RATE_PER_SECOND = 2_000;
    private static final int NODE_HEAP_MIB = 256;
    private static final Duration FAULT_DURATION = Duration.ofMillis(1_200);

    private static final String TRAFFIC_OVERRIDES = """
            {"phases": [{"rate_per_second": 600, "duration_seconds": 60}], "warmup_seconds": 2, "tap_timeout_millis": 300,
             "wallets": {"count": 2000}, "merchants": {"count": 20}, "terminals": {"count": 200, "reconnections": []}}""";

    private FaultWarmUp() {}

    /** A worker with a machine of its own has few terminals, and cores to spare. */
    static boolean isRequired(Workload workload, WorkerShare worker) {
        return worker.count() == 1
                && workload.faults().hasNodeFaults()
                && workload.traffic().terminals().areSeparate()
                && workload.traffic().findMaxRatePerSecond() >= MIN_RATE_PER_SECOND;
    }

    /** Blocks for about 20 s. */
    static void runWarmUp(RunContext measuredRun) throws InterruptedException {
        Path directory = measuredRun.resolveScratchDirectory("fault-warm-up");
        Workload workload = createWorkload(measuredRun.getWorkload());
        var options = new BenchOptions(directory, null, new WorkerShare(0, 1), null, _ -> {});
        try {
            try (LocalCluster cluster = LocalCluster.create(options.getPrivateClusterDirectory(), workload.topology());
                    var context = new RunContext(workload, options, cluster)) {
                cluster.addJvmOptions(List.of("-XX:TieredStopAtLevel=1", JvmOptions.NO_WARM_UP));
                cluster.startAll(options.progress());
                context.getMerchants()
                        .registerReversalKey(
                                context.getLedger(),
                                cluster.getDeployment().readReversalKey().getPublicKey(),
                                options.share());
                Duration rampDuration = Duration.ofSeconds(workload.traffic().warmupSeconds());
                new LocalTraffic(context, new LoadLayout(1, 1), 0)
                        .start(System.currentTimeMillis() + rampDuration.toMillis());
                Thread.sleep(rampDuration.plus(FAULT_DURATION));
                runFaults(cluster);
                cluster.killNodes(cluster.getDeployment().nodes());
            }
            Directories.deleteRecursively(directory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static void runFaults(LocalCluster cluster) throws IOException, InterruptedException {
        List<NodeSpec> gateways = cluster.getDeployment().listNodes(Role.GATEWAY);
        for (NodeSpec node : List.of(
                gateways.getLast(),
                cluster.getDeployment().listNodes(Role.GUARANTOR).getFirst())) {
            cluster.pauseNode(node);
            Thread.sleep(FAULT_DURATION);
            cluster.resumeNode(node);
            Thread.sleep(FAULT_DURATION);
        }
        // Requests that the paused process has not read make the kill reset their connections.
        cluster.pauseNode(gateways.getFirst());
        Thread.sleep(FAULT_DURATION.dividedBy(10));
        cluster.killNode(gateways.getFirst());
        cluster.startNodes(gateways, _ -> {});
        Thread.sleep(FAULT_DURATION.multipliedBy(2));
    }

    private static Workload createWorkload(Workload measured) {
        Topology topology = Topology.builder()
                .committeeSize(1)
                .threshold(1)
                .nodesPerOperator(1)
                .ledgerPartitions(1)
                .ledgerMirrors(false)
                .watchtowers(1)
                .batchIntervalMillis(500)
                .heapMib(Map.of(
                        Role.GATEWAY,
                        NODE_HEAP_MIB,
                        Role.GUARANTOR,
                        NODE_HEAP_MIB,
                        Role.LEDGER,
                        NODE_HEAP_MIB,
                        Role.WATCHTOWER,
                        NODE_HEAP_MIB))
                .build();
        JsonNode overrides = Json.parse("traffic", TRAFFIC_OVERRIDES, JsonNode.class);
        return new Workload(
                measured.seed(),
                topology,
                measured.sites(),
                Json.applyOverrides("traffic", measured.traffic(), overrides, TrafficSpec.class),
                measured.cheating(),
                List.of(),
                measured.faults(),
                /* measureLiveHeap= */ false);
    }
}
