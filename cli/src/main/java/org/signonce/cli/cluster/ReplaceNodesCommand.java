package org.signonce.cli.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.RetryRecord;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.HostList;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.admin.OperatorAdmin;
import org.signonce.guarantor.control.admin.OperatorStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce node replace}. */
@Command(
        name = "replace",
        description = {
            "Move nodes to new machines or addresses: add a node for each, move the shards, and remove the old ones.",
            "With --host, it waits while you copy and start the new nodes. Without, they start on this machine."
        })
final class ReplaceNodesCommand implements Callable<Integer> {
    @Mixin
    private final OperatorOptions options = new OperatorOptions();

    @Mixin
    private final HostOptions hostOptions = new HostOptions();

    @Parameters(paramLabel = "NODE", arity = "1..*", description = "Names from 'node list', or 'all'.")
    List<String> names = new ArrayList<>();

    @Option(names = "--host", paramLabel = "HOST", split = ",", description = "One new host for each node.")
    List<String> hosts = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        hosts.forEach(HostList::requireHost);
        Deployment deployment = options.lockDeployment();
        String operator = options.getOperatorName(deployment);
        RetryRecord.runOnce(
                options.getDirectory(), List.of("node replace", operator, names, hosts), options.output, retry -> {
                    String[] oldNames = retry.findValue("old_nodes", String[].class)
                            .orElseGet(() -> resolveNames(deployment, operator));
                    try (OperatorAdmin admin = options.connect()) {
                        admin.waitForRecoveredVoters();
                        replaceNodes(admin, retry, List.of(retry.storeIfAbsent("old_nodes", String[].class, oldNames)));
                    }
                });
        return ExitCode.OK;
    }

    private String[] resolveNames(Deployment deployment, String operator) {
        Stream<NodeSpec> nodes = names.equals(List.of("all"))
                ? deployment.listOperatorNodes(operator).stream()
                : names.stream().distinct().map(name -> deployment.getOperatorNode(operator, name));
        String[] oldNames = nodes.map(NodeSpec::name).toArray(String[]::new);
        if (!hosts.isEmpty() && hosts.size() != oldNames.length) {
            throw new IllegalArgumentException(
                    "--host needs one host for each of the %d nodes, got %d".formatted(oldNames.length, hosts.size()));
        }
        return oldNames;
    }

    private void replaceNodes(OperatorAdmin admin, RetryRecord retry, List<String> oldNames)
            throws IOException, InterruptedException {
        var provisioner = new NodeProvisioner(options, admin);
        options.output.printProgress("Step 1 of 3: starting the new nodes");
        List<NodeSpec> newNodes = new ArrayList<>();
        for (String oldName : oldNames) {
            NodeSpec node = provisioner.findOrCreateNode(
                    retry, oldName, hosts.isEmpty() ? null : hosts.get(newNodes.size()), hostOptions);
            admin.addNode(node);
            newNodes.add(node);
            if (!hosts.isEmpty() && !isUp(admin.describeOperator(), node.name())) {
                options.output.printProgress(
                        "To replace %s, %s".formatted(oldName, provisioner.describeInstallation(node)));
            }
        }
        if (hosts.isEmpty()) {
            provisioner.startLocalNodes(newNodes);
        }
        List<String> newNames = newNodes.stream().map(NodeSpec::name).toList();
        OperatorStatus status = admin.waitForStatus(
                "the start of the nodes " + newNames,
                current -> newNames.stream().allMatch(name -> isUp(current, name)));

        options.output.printProgress("Step 2 of 3: moving the shards");
        List<String> remainingNames = oldNames.stream()
                .filter(name -> status.findNode(name).isPresent())
                .toList();
        // All drain at once, so that no shard moves from one old node to another.
        for (String name : remainingNames) {
            admin.startDraining(name);
        }
        for (String name : remainingNames) {
            admin.drainNode(name);
        }

        // A drain does not wait for a new node that is down.
        admin.waitForStatus(
                "the nodes %s to replace the shard map's voters".formatted(newNames),
                current -> !hasReplaceableVoter(current, oldNames));
        options.output.printProgress("Step 3 of 3: removing the old nodes");
        provisioner.removeNodes(oldNames);
        options.output.printResult(
                Map.of("removed", oldNames, "added", newNodes),
                "Replaced %s by %s. The old certificates are revoked. Erase the old disks, which hold the voting key."
                        .formatted(String.join(", ", oldNames), String.join(", ", newNames)));
    }

    private static boolean isUp(OperatorStatus status, String name) {
        return status.findNode(name).filter(OperatorStatus.Node::up).isPresent();
    }

    /** Without a spare node, running or not, waiting cannot help. The removal then asks for another node. */
    static boolean hasReplaceableVoter(OperatorStatus status, List<String> oldNames) {
        return oldNames.stream().anyMatch(status::isVoter)
                && status.nodes().stream().anyMatch(node -> !node.draining() && !status.isVoter(node.nodeId()));
    }
}
