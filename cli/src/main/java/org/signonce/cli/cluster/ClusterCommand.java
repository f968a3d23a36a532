package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ClusterOption;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.TextTable;
import org.signonce.cluster.CommitteeQuorum;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.HostList;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.SiteTolerance;
import org.signonce.cluster.Topology;
import org.signonce.cluster.deploy.DeploymentGenerator;
import org.signonce.cluster.local.ConsoleProcess;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.Committee;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce cluster}. */
@Command(name = "cluster", description = "Run a whole network on this machine, or generate one for a host list.")
public final class ClusterCommand {
    private static final String TOPOLOGY_HELP = "JSON topology. Default: 7 operators of 4 nodes, 5-of-7.";

    private record NodeRow(
            String name,
            Role role,
            String address,
            int adminPort,
            @Nullable Long pid,
            String state,
            @Nullable String version,
            @Nullable String access,
            @Nullable String notReadyReason) {}

    @Command(name = "up", description = "Start the cluster, creating it if needed, and wait until every node is ready.")
    int startCluster(
            @Mixin ClusterOption option,
            @Option(names = "--topology", paramLabel = "FILE", description = TOPOLOGY_HELP) @Nullable Path topologyFile,
            @Option(names = "--foreground", description = "Keep running, and end the nodes on Ctrl-C.")
                    boolean foreground,
            @Mixin Output output)
            throws IOException, InterruptedException {
        Path directory = option.getDirectory();
        boolean exists = Deployment.exists(directory);
        output.printProgress((exists ? "Starting the cluster in " : "Creating a cluster in ") + directory);
        try (LocalCluster cluster =
                exists ? LocalCluster.attach(directory) : LocalCluster.create(directory, readTopology(topologyFile))) {
            Deployment deployment = cluster.getDeployment();
            if (exists && topologyFile != null && !deployment.topology().matchesFile(topologyFile)) {
                throw new IllegalArgumentException(
                        "%s has another topology; remove it with 'cluster down --delete'".formatted(directory));
            }
            // An interrupted start must not take down nodes that were already running.
            if (foreground
                    || deployment.nodes().stream()
                            .noneMatch(node -> cluster.findProcess(node).isPresent())) {
                cluster.takeOwnership();
            }
            cluster.startAll(output::printProgress);
            String consoleUrl = new ConsoleProcess(deployment).startIfStopped();
            int exitCode = printNodes(cluster, output);
            printCommittees(deployment.readNetworkDirectory(), output);
            output.printProgress("Console: " + consoleUrl);
            if (foreground) {
                output.printProgress("Press Ctrl-C to stop the cluster.");
                new CountDownLatch(1).await();
            }
            cluster.detach();
            return exitCode;
        }
    }

    @Command(name = "down", description = "Stop every node. The data stays, and 'cluster up' resumes from it.")
    void stopCluster(
            @Mixin ClusterOption option,
            @Option(names = "--delete", description = "Also delete the cluster's keys and data.") boolean delete,
            @Mixin Output output)
            throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.attach(option.getDirectory())) {
            List<NodeSpec> running = cluster.getDeployment().nodes().stream()
                    .filter(node -> cluster.findProcess(node).isPresent())
                    .toList();
            if (delete) {
                cluster.delete();
            } else {
                cluster.stopAll();
            }
            output.printResult(
                    Map.of("stopped", running.size(), "deleted", delete),
                    "Stopped %d nodes%s".formatted(running.size(), delete ? " and deleted the cluster" : ""));
        }
    }

    @Command(name = "status", description = "List the nodes. Exits with 3 unless all are ready.")
    int printStatus(@Mixin ClusterOption option, @Mixin Output output) throws IOException {
        try (LocalCluster cluster = LocalCluster.attach(option.getDirectory())) {
            return printNodes(cluster, output);
        }
    }

    @Command(name = "kill", description = "Kill one node with SIGKILL.")
    void killNode(
            @Mixin ClusterOption option,
            @Parameters(paramLabel = "NODE", description = "A name from 'cluster status'.") String name,
            @Option(names = "--wipe", description = "Also replace its disk with an empty one.") boolean wipe,
            @Mixin Output output)
            throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.attach(option.getDirectory())) {
            NodeSpec node = cluster.getDeployment().getNode(name);
            boolean isRunning = cluster.findProcess(node).isPresent();
            if (!isRunning && !(wipe && node.host().equals(NodeLayout.LOOPBACK_HOST))) {
                throw new CommandException(
                        ExitCode.USAGE, "not_running", "%s is not running on this machine".formatted(name));
            }
            if (wipe) {
                cluster.wipeNode(node);
            } else {
                cluster.killNode(node);
            }
            output.printResult(Map.of("killed", name, "wiped", wipe), (isRunning ? "Killed " : "Wiped ") + name);
        }
    }

    @Command(
            name = "restart",
            description = "Start the stopped ones of the nodes, then restart the others one at a time.")
    void restartNodes(
            @Mixin ClusterOption option,
            @Parameters(paramLabel = "NODE", arity = "1..*", description = "Names from 'cluster status', or 'all'.")
                    List<String> names,
            @Mixin Output output)
            throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.attach(option.getDirectory())) {
            Deployment deployment = cluster.getDeployment();
            List<NodeSpec> nodes = names.equals(List.of("all"))
                    ? NodeLayout.sortForUpgrade(deployment.nodes())
                    : names.stream().map(deployment::getNode).toList();
            cluster.restartGracefully(nodes, output::printProgress);
            List<String> restarted = nodes.stream().map(NodeSpec::name).toList();
            output.printResult(Map.of("restarted", restarted), "Restarted " + String.join(", ", restarted));
        }
    }

    @Command(
            name = "generate",
            description = {
                "Generate keys and one directory for each node of a network on other machines.",
                "Copy nodes/NAME to its host, then run 'init --genesis' and 'start' there."
            })
    void generateCluster(
            @Mixin ClusterOption option,
            @Option(
                            names = "--hosts",
                            paramLabel = "FILE",
                            required = true,
                            description = "HOST or HOST SITE on each line.")
                    Path hostsFile,
            @Option(names = "--topology", paramLabel = "FILE", description = TOPOLOGY_HELP) @Nullable Path topologyFile,
            @Mixin HostOptions hostOptions,
            @Mixin Output output)
            throws IOException {
        Topology topology = readTopology(topologyFile);
        List<NodeSpec> nodes = NodeLayout.assignHosts(topology, HostList.read(hostsFile), hostOptions.firstPort);
        var deployment = new Deployment(option.getDirectory(), topology, nodes);
        output.printProgress("Generating %d nodes in %s".formatted(nodes.size(), deployment.directory()));
        new DeploymentGenerator(deployment, hostOptions.exposesMetrics).generateFiles();
        var table = new TextTable("NODE", "HOST", "PORT");
        nodes.forEach(node -> table.addRow(node.name(), node.host(), node.port()));
        output.printResult(Map.of("directory", deployment.directory(), "nodes", nodes), table.toString());
        printCommittees(deployment.readNetworkDirectory(), output);
        SiteTolerance.describeLosses(deployment).forEach(output::printProgress);
    }

    private static void printCommittees(NetworkDirectory network, Output output) {
        List<Committee> committees = network.committees();
        String subject = committees.size() == 1
                ? "The genesis committee is "
                : "Each of the %d genesis committees is ".formatted(committees.size());
        output.printProgress(subject + CommitteeQuorum.of(committees.getFirst()).describeTolerance() + ".");
        List<String> spareOperators = network.operators().stream()
                .filter(operator -> committees.stream()
                        .noneMatch(committee -> committee.operators().contains(operator.key())))
                .map(NetworkDirectory.Operator::organization)
                .toList();
        if (!spareOperators.isEmpty()) {
            output.printProgress("In no genesis committee: " + String.join(", ", spareOperators));
        }
    }

    private static Topology readTopology(@Nullable Path file) {
        return file == null ? Topology.builder().build() : Json.read(file, Topology.class);
    }

    private static int printNodes(LocalCluster cluster, Output output) {
        List<NodeRow> rows = cluster.getDeployment().nodes().parallelStream()
                .map(node -> describeNode(cluster, node))
                .toList();
        boolean ready = rows.stream().allMatch(row -> row.state().equals("ready"));
        var table = new TextTable("NODE", "ADDRESS", "ADMIN PORT", "PID", "STATE", "VERSION");
        rows.forEach(row -> table.addRow(
                row.name(),
                row.address(),
                row.adminPort(),
                row.pid() == null ? "-" : row.pid(),
                row.state(),
                row.version() == null ? "-" : row.version()));
        String warning = rows.stream().anyMatch(row -> "public".equals(row.access()))
                ? "\nThe network is public: anyone can read every balance and payment. See 'signonce access set-mode'."
                : "";
        output.printResult(
                Map.of("directory", cluster.getDeployment().directory(), "ready", ready, "nodes", rows),
                table
                        + rows.stream()
                                .filter(row -> row.notReadyReason() != null)
                                .map(row -> "\n%s is not ready: %s".formatted(row.name(), row.notReadyReason()))
                                .collect(Collectors.joining())
                        + warning);
        return ready ? ExitCode.OK : ExitCode.UNAVAILABLE;
    }

    private static NodeRow describeNode(LocalCluster cluster, NodeSpec node) {
        Long pid = cluster.findProcess(node).map(ProcessHandle::pid).orElse(null);
        // The port of a stopped local node may have been taken by another cluster.
        boolean isStopped = pid == null && node.host().equals(NodeLayout.LOOPBACK_HOST);
        String state = isStopped ? "stopped" : NodeProbe.isReady(node) ? "ready" : "not_ready";
        return new NodeRow(
                node.name(),
                node.role(),
                node.toEndpoint().toAddress(),
                node.adminPort(),
                pid,
                state,
                isStopped ? null : NodeProbe.fetchVersion(node),
                isStopped ? null : NodeProbe.fetchAccess(node),
                state.equals("not_ready") ? NodeProbe.fetchUnreadyReason(node) : null);
    }
}
