package org.signonce.cli.cluster;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.RetryRecord;
import org.signonce.cli.common.TextTable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.admin.GatewayGroupCheck;
import org.signonce.cluster.admin.OperatorAdmin;
import org.signonce.cluster.admin.OperatorAnnouncer;
import org.signonce.cluster.deploy.DeploymentGenerator;
import org.signonce.guarantor.control.admin.OperatorStatus;
import org.signonce.runtime.rpc.Endpoint;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce node}. */
@Command(
        name = "node",
        description = "Add, replace and remove an operator's nodes. Each command is safe to repeat.",
        subcommands = ReplaceNodesCommand.class)
public final class NodeCommand {
    private static final String NODE_HELP = "A name from 'node list'.";

    @Command(name = "list", description = "List the nodes, their shard counts and the voters of the shard map.")
    void listNodes(@Mixin OperatorOptions options) throws IOException, InterruptedException {
        try (OperatorAdmin admin = options.connect()) {
            OperatorStatus status = admin.describeOperator();
            var table = new TextTable("NODE", "ADDRESS", "STATE", "PRIMARIES", "REPLICAS", "SHARD MAP");
            for (OperatorStatus.Node node : status.nodes()) {
                table.addRow(
                        node.nodeId(),
                        node.address(),
                        (node.up() ? "up" : "down") + (node.draining() ? ", draining" : ""),
                        node.primaries(),
                        node.replicas(),
                        node.nodeId().equals(status.leader())
                                ? "leader"
                                : status.isVoter(node.nodeId()) ? "voter" : "-");
            }
            options.output.printResult(status, table.toString());
        }
    }

    @Command(
            name = "add",
            description = {
                "Create a node's directory and add the node to the operator, which then moves shards to it.",
                "With --host, copy the directory there and run 'init' and 'start'. Without, it starts on this machine."
            })
    void addNode(
            @Mixin OperatorOptions options,
            @Parameters(
                            paramLabel = "NODE",
                            arity = "0..1",
                            description = "An existing node, to resume an interrupted add or to end its draining.")
                    @Nullable
                    String name,
            @Option(names = "--host", paramLabel = "HOST", description = "Host of the new node.") @Nullable String host,
            @Mixin HostOptions hostOptions)
            throws IOException, InterruptedException {
        Deployment deployment = options.lockDeployment();
        String operator = options.getOperatorName(deployment);
        if (name != null
                && host != null
                && !deployment.getOperatorNode(operator, name).host().equals(host)) {
            throw new IllegalArgumentException(
                    "%s keeps its host %s; to move it, run 'signonce node replace %s --host %s'"
                            .formatted(name, deployment.getNode(name).host(), name, host));
        }
        try (OperatorAdmin admin = options.connect()) {
            admin.waitForRecoveredVoters();
            var provisioner = new NodeProvisioner(options, admin);
            RetryRecord.runOnce(
                    options.getDirectory(), Arrays.asList("node add", operator, host), options.output, retry -> {
                        NodeSpec node = name != null
                                ? deployment.getOperatorNode(operator, name)
                                : provisioner.findOrCreateNode(retry, "node", host, hostOptions);
                        admin.addNode(node);
                        boolean startsHere = host == null && NodeProvisioner.isLocal(node);
                        if (startsHere) {
                            provisioner.startLocalNodes(List.of(node));
                        }
                        options.output.printResult(
                                Map.of("node", node, "directory", deployment.getNodeDirectory(node)),
                                "Added " + node.name()
                                        + (startsHere ? "" : "; " + provisioner.describeInstallation(node)));
                    });
        }
    }

    @Command(name = "drain", description = "Move every shard off a node, and wait until that is done.")
    void drainNode(
            @Mixin OperatorOptions options, @Parameters(paramLabel = "NODE", description = NODE_HELP) String name)
            throws IOException, InterruptedException {
        try (OperatorAdmin admin = options.connect()) {
            boolean isVoter = admin.drainNode(name).isVoter(name);
            options.output.printResult(
                    Map.of("drained", name, "voter", isVoter),
                    "Drained " + name + (isVoter ? "; it remains a voter of the shard map until a node is added" : ""));
        }
    }

    @Command(
            name = "remove",
            description = "Remove a drained node, revoke its certificate, and stop it if it runs on this machine.")
    void removeNode(
            @Mixin OperatorOptions options, @Parameters(paramLabel = "NODE", description = NODE_HELP) String name)
            throws IOException, InterruptedException {
        Deployment deployment = options.lockDeployment();
        try (OperatorAdmin admin = options.connect()) {
            if (!new OperatorAnnouncer(admin.getSession()).getRevokedNames().contains(name)) {
                var _ = deployment.getOperatorNode(options.getOperatorName(deployment), name);
            }
            new NodeProvisioner(options, admin).removeNodes(List.of(name));
            options.output.printResult(
                    Map.of("removed", name),
                    "Removed %s and revoked its certificate. Erase its disk, which holds the voting key."
                            .formatted(name));
        }
    }

    @Command(
            name = "recover",
            description = "Record an existing node in a cluster directory that was restored from an older backup.")
    void recoverNode(
            @Mixin OperatorOptions options,
            @Parameters(index = "0", paramLabel = "NODE", description = "The name in its node.json.") String name,
            @Parameters(index = "1", paramLabel = "HOST:PORT", description = "The address in its node.json.")
                    String address)
            throws IOException {
        Deployment deployment = options.lockDeployment();
        NodeSpec node = name.matches("gateway-[0-9]+-[0-9]+")
                ? NodeLayout.describeExistingGateway(
                        deployment, name, Endpoint.of(Deployment.ACQUIRER_ORGANIZATION, address))
                : NodeLayout.describeExistingNode(
                        deployment, name, Endpoint.of(options.getOperatorName(deployment), address));
        Map<String, Object> settings =
                node.role() == Role.GATEWAY ? GatewayGroupCheck.fetchSettingsOfGateway(deployment, node) : Map.of();
        new DeploymentGenerator(deployment, /* exposesMetrics= */ false).addNode(node, settings);
        options.output.printResult(Map.of("node", node), "Recorded %s in %s".formatted(name, deployment.directory()));
    }
}
