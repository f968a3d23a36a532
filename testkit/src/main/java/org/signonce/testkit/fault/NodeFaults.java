package org.signonce.testkit.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Directories;
import org.signonce.cluster.NodeConfig;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.runtime.config.Json;
import org.signonce.testkit.fault.process.FaultController;
import org.signonce.testkit.workload.FaultSpec.Action;
import org.signonce.testkit.workload.FaultType;

/** Applies one fault to the processes of a local cluster and undoes it. Thread-safe for distinct nodes. */
final class NodeFaults {
    /** A duplicate keeps the ports and the advertised address of its original, on another loopback interface. */
    private static final String DUPLICATE_HOST = "127.0.0.2";

    private final LocalCluster cluster;
    private final Deployment deployment;
    private final FaultController controller;

    NodeFaults(LocalCluster cluster, FaultController controller) {
        this.cluster = cluster;
        this.deployment = cluster.getDeployment();
        this.controller = controller;
    }

    /** Blocks for the fault's duration and until the nodes are ready again. */
    void runFault(Action action, List<NodeSpec> nodes) throws IOException, InterruptedException {
        try {
            for (NodeSpec node : nodes) {
                applyFault(action, node);
            }
            if (action.type() == FaultType.SLOW_CPU) {
                CpuThrottle.throttleProcesses(
                        nodes.stream()
                                .flatMap(node -> cluster.findProcess(node).stream())
                                .toList(),
                        Duration.ofMillis(action.durationMillis()));
            } else {
                Thread.sleep(action.durationMillis());
            }
        } finally {
            // The cluster does not list the duplicates, so closing it would leave them running.
            cluster.killNodes(nodes.stream().map(NodeFaults::toCopy).toList());
        }
        for (NodeSpec node : nodes) {
            undoFault(action, node);
        }
        cluster.waitUntilReady(nodes, _ -> {});
    }

    private void applyFault(Action action, NodeSpec node) throws IOException, InterruptedException {
        switch (action.type()) {
            case KILL -> cluster.killNode(node);
            case RESTART, ROLLING_RESTART -> cluster.stopNodes(List.of(node));
            case PAUSE, LEDGER_STALL -> cluster.pauseNode(node);
            case POWER_LOSS, PARTITION, FULL_DISK, SLOW_DISK, CLOCK_STEP -> controller.applyFault(action, node);
            case SLOW_CPU -> {}
            case EMPTY_DISK -> cluster.wipeNode(node);
            case OLD_DISK -> copyNodeDirectory(node);
            case DUPLICATE_PROCESS -> startDuplicate(node);
            case SHARD_SPLIT, SHARD_MERGE, SHARD_MOVE, RETIRE_COMMITTEE ->
                throw new IllegalArgumentException(action.type() + " is not a node fault");
        }
    }

    private void undoFault(Action action, NodeSpec node) throws IOException, InterruptedException {
        switch (action.type()) {
            case KILL, RESTART, ROLLING_RESTART, POWER_LOSS, FULL_DISK, EMPTY_DISK -> cluster.restartNode(node);
            case PAUSE, LEDGER_STALL -> cluster.resumeNode(node);
            case PARTITION, SLOW_DISK, CLOCK_STEP -> controller.undoFault(action, node);
            case SLOW_CPU -> {}
            case OLD_DISK -> restoreDataDirectory(node);
            case DUPLICATE_PROCESS -> Directories.deleteRecursively(deployment.getNodeDirectory(toCopy(node)));
            case SHARD_SPLIT, SHARD_MERGE, SHARD_MOVE, RETIRE_COMMITTEE ->
                throw new IllegalArgumentException(action.type() + " is not a node fault");
        }
    }

    /** The process is paused meanwhile, so the copy is a consistent snapshot. */
    private void copyNodeDirectory(NodeSpec node) throws IOException, InterruptedException {
        Path source = deployment.getNodeDirectory(node);
        Path target = deployment.getNodeDirectory(toCopy(node));
        cluster.pauseNode(node);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path :
                    paths.filter(path -> !path.toString().endsWith(".pid")).toList()) {
                Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        } finally {
            cluster.resumeNode(node);
        }
    }

    private void restoreDataDirectory(NodeSpec node) throws IOException, InterruptedException {
        cluster.killNode(node);
        Directories.deleteRecursively(deployment.getDataDirectory(node));
        Files.move(deployment.getDataDirectory(toCopy(node)), deployment.getDataDirectory(node));
        Directories.deleteRecursively(deployment.getNodeDirectory(toCopy(node)));
        cluster.startNode(node);
    }

    private void startDuplicate(NodeSpec node) throws IOException, InterruptedException {
        copyNodeDirectory(node);
        Path configFile = deployment.getConfigFile(toCopy(node));
        Map<String, Object> overrides =
                Map.of("listen_host", DUPLICATE_HOST, "admin_address", DUPLICATE_HOST + ":" + node.adminPort());
        Json.write(configFile, NodeConfig.read(configFile, overrides));
        cluster.startNode(toCopy(node));
    }

    private static NodeSpec toCopy(NodeSpec node) {
        return new NodeSpec(
                node.name() + "-copy",
                node.role(),
                node.organization(),
                node.group(),
                node.index(),
                DUPLICATE_HOST,
                node.port(),
                node.site());
    }
}
