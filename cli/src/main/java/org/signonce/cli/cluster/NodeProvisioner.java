package org.signonce.cli.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.RetryRecord;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.HostList;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.admin.AdminSession;
import org.signonce.cluster.admin.OperatorAdmin;
import org.signonce.cluster.admin.OperatorAnnouncer;
import org.signonce.cluster.deploy.DeploymentGenerator;
import org.signonce.cluster.local.LocalCluster;

/** The steps that {@code node add}, {@code remove} and {@code replace} share. Each is safe to repeat. */
record NodeProvisioner(OperatorOptions options, OperatorAdmin admin) {
    private static final String SPECIFICATION_SUFFIX = ".specification";

    /** Returns the node that {@code retry} names under {@code retryKey}, or generates one. A null {@code host} is this machine. */
    NodeSpec findOrCreateNode(RetryRecord retry, String retryKey, @Nullable String host, HostOptions hostOptions)
            throws IOException {
        Deployment deployment = options.loadDeployment();
        // Records of version 0.3.0 hold only the name, of a node that is in the manifest.
        Optional<NodeSpec> chosen = retry.findValue(retryKey + SPECIFICATION_SUFFIX, NodeSpec.class)
                .or(() -> retry.findValue(retryKey, String.class).flatMap(deployment::findNode));
        var announcer = new OperatorAnnouncer(admin.getSession());
        if (chosen.isPresent() && isNameTaken(deployment, announcer.getRevokedNames(), chosen.get())) {
            retry.removeValue(retryKey + SPECIFICATION_SUFFIX);
            chosen = Optional.empty();
        }
        NodeSpec node = chosen.isPresent()
                ? chosen.get()
                : retry.storeIfAbsent(
                        retryKey + SPECIFICATION_SUFFIX,
                        NodeSpec.class,
                        chooseNode(deployment, announcer.getRevokedNames(), host, hostOptions));
        retry.markHalfDone();
        if (host == null) {
            LocalCluster.addNode(deployment, node);
        } else {
            new DeploymentGenerator(deployment, hostOptions.exposesMetrics).addNode(node);
        }
        return node;
    }

    private NodeSpec chooseNode(
            Deployment deployment, Set<String> revokedNames, @Nullable String host, HostOptions hostOptions)
            throws IOException {
        // A new session sees the nodes that this command has added.
        try (AdminSession session = options.openSession()) {
            new OperatorAnnouncer(session).requireIssuingDirectory();
        }
        String operator = options.getOperatorName(deployment);
        if (host != null) {
            return NodeLayout.createNextNode(
                    deployment, operator, revokedNames, HostList.requireHost(host), hostOptions.firstPort);
        }
        if (!deployment.listOperatorNodes(operator).stream().allMatch(NodeProvisioner::isLocal)) {
            throw new IllegalArgumentException(
                    "pass --host, because the nodes of %s run on other machines".formatted(operator));
        }
        return LocalCluster.chooseNextNode(deployment, operator, revokedNames);
    }

    /** Other commands may have used or revoked the name since an interrupted run chose it. */
    private static boolean isNameTaken(Deployment deployment, Set<String> revokedNames, NodeSpec node) {
        return revokedNames.contains(node.name())
                || !deployment.findNode(node.name()).orElse(node).equals(node);
    }

    static boolean isLocal(NodeSpec node) {
        return node.host().equals(NodeLayout.LOOPBACK_HOST);
    }

    void startLocalNodes(List<NodeSpec> nodes) throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.attach(options.getDirectory())) {
            cluster.startNodes(nodes, options.output::printProgress);
        }
    }

    String describeInstallation(NodeSpec node) throws IOException {
        return "copy %s to %s and run 'signonce init' and 'signonce start' in it"
                .formatted(options.loadDeployment().getNodeDirectory(node), node.host());
    }

    /** Removes drained nodes from the shard map, revokes their certificates, and stops those that run on this machine. */
    void removeNodes(List<String> names) throws IOException, InterruptedException {
        for (String name : names) {
            admin.removeNode(name);
        }
        // A new session sees the nodes that this command has added.
        try (AdminSession session = options.openSession();
                LocalCluster cluster = LocalCluster.attach(options.getDirectory())) {
            new OperatorAnnouncer(session).revokeNodes(names);
            List<NodeSpec> nodes = cluster.getDeployment().nodes().stream()
                    .filter(node -> names.contains(node.name()))
                    .toList();
            cluster.stopNodes(nodes);
            cluster.getDeployment().withoutNodes(nodes).saveManifest();
        }
    }
}
