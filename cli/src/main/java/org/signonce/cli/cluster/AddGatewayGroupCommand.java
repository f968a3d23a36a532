package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ClusterOption;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.RetryRecord;
import org.signonce.cli.common.TextTable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.HostList;
import org.signonce.cluster.HostList.Host;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.admin.GatewayGroupCheck;
import org.signonce.cluster.deploy.GatewayGroupGenerator;
import org.signonce.cluster.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signonce acquirer add-gateway-group}. */
@Command(
        name = "add-gateway-group",
        description = {
            "Create the directories of three more gateways, and append their group to network.json.",
            "With --hosts, copy each directory to its host and run 'init' and 'start'. Without, they start on this machine.",
            "Then restart the other gateways with the new network.json, one at a time. A group cannot be removed."
        })
final class AddGatewayGroupCommand implements Callable<Integer> {
    private static final String GROUP_KEY = "group";
    private static final String SETTINGS_KEY = "settings";

    private record ChosenGroup(List<NodeSpec> members) {}

    private record CopiedSettings(Map<String, Object> settings) {}

    @Mixin
    private final ClusterOption cluster = new ClusterOption();

    @Option(names = "--hosts", paramLabel = "FILE", description = "HOST or HOST SITE on each line.")
    private @Nullable Path hostsFile;

    @Mixin
    private final HostOptions hostOptions = new HostOptions();

    @Mixin
    private final Output output = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Host> hosts = hostsFile == null ? List.of() : HostList.read(hostsFile);
        Deployment deployment = cluster.lockDeployment();
        if (deployment.countGatewayGroups() == 0) {
            throw new IllegalArgumentException(
                    "%s has no gateways; set --cluster to the acquirer's directory".formatted(deployment.directory()));
        }
        boolean startsHere = hosts.isEmpty();
        RetryRecord.runOnce(deployment.directory(), List.of("acquirer add-gateway-group", hosts), output, retry -> {
            List<NodeSpec> members = findOrChooseMembers(retry, deployment, hosts);
            Map<String, Object> settings = retry.findValue(SETTINGS_KEY, CopiedSettings.class)
                    .map(CopiedSettings::settings)
                    .orElse(Map.of());
            retry.markHalfDone();
            new GatewayGroupGenerator(deployment, members, settings)
                    .generateFiles(hostOptions.exposesMetrics, startsHere);
            if (startsHere) {
                try (LocalCluster localCluster = LocalCluster.attach(deployment.directory())) {
                    localCluster.startNodes(members, output::printProgress);
                }
            }
            printGroup(deployment, members, startsHere);
        });
        return ExitCode.OK;
    }

    private List<NodeSpec> findOrChooseMembers(RetryRecord retry, Deployment deployment, List<Host> hosts)
            throws IOException {
        Optional<List<NodeSpec>> chosen =
                retry.findValue(GROUP_KEY, ChosenGroup.class).map(ChosenGroup::members);
        // A run with other hosts may have used the group's index since an interrupted run chose it.
        if (chosen.isPresent()
                && (deployment.nodes().containsAll(chosen.get())
                        || chosen.get().getFirst().group() == deployment.countGatewayGroups())) {
            return chosen.get();
        }
        if (hosts.isEmpty() && !deployment.listNodes(Role.GATEWAY).stream().allMatch(NodeProvisioner::isLocal)) {
            throw new IllegalArgumentException("pass --hosts, because the gateways run on other machines");
        }
        List<NodeSpec> members = hosts.isEmpty()
                ? LocalCluster.chooseNextGatewayGroup(deployment)
                : NodeLayout.createNextGatewayGroup(deployment, hosts, hostOptions.firstPort);
        new GatewayGroupGenerator(deployment, members).validateMembers();
        var settings = new CopiedSettings(GatewayGroupCheck.fetchSettingsOfNewGroup(deployment));
        retry.removeValue(GROUP_KEY);
        retry.removeValue(SETTINGS_KEY);
        retry.storeIfAbsent(SETTINGS_KEY, CopiedSettings.class, settings);
        return retry.storeIfAbsent(GROUP_KEY, ChosenGroup.class, new ChosenGroup(members))
                .members();
    }

    private void printGroup(Deployment deployment, List<NodeSpec> members, boolean isStarted) {
        int group = members.getFirst().group();
        List<String> restartNames = deployment.listNodes(Role.GATEWAY).stream()
                .filter(node -> node.group() < group)
                .map(NodeSpec::name)
                .toList();
        var table = new TextTable("NODE", "HOST", "PORT", "DIRECTORY");
        members.forEach(node -> table.addRow(node.name(), node.host(), node.port(), deployment.getNodeDirectory(node)));
        String nextSteps = isStarted
                ? "Now run 'signonce cluster restart %s'.".formatted(String.join(" ", restartNames))
                : """
                Copy each directory to its host, and run 'signonce init' and 'signonce start' in it.
                Then restart %s, one at a time, each with its new %s.""".formatted(
                                String.join(", ", restartNames),
                                deployment.getNodesDirectory().resolve("NAME/network.json"));
        output.printResult(
                Map.of(
                        "group", group,
                        "nodes", members,
                        "directory", deployment.directory(),
                        "started", isStarted,
                        "gateways_to_restart", restartNames),
                "%s\nAdded gateway group %d. %s".formatted(table.toString().stripTrailing(), group, nextSteps));
    }
}
