package org.signonce.cluster.deploy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Directories;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.cluster.Role;
import org.signonce.cluster.SiteTolerance;
import org.signonce.cluster.node.NodeContext;
import org.signonce.cluster.node.NodeInitializer;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.directory.NetworkDirectory.GatewayGroup;

/** Adds a gateway group to a cluster directory. The group exists once the manifest lists it, and the network files follow. */
public final class GatewayGroupGenerator {
    private final Deployment deployment;
    private final List<NodeSpec> members;
    private final Map<String, Object> settings;

    public GatewayGroupGenerator(Deployment deployment, List<NodeSpec> members) {
        this(deployment, members, Map.of());
    }

    /** {@code settings} replace those of the topology. */
    public GatewayGroupGenerator(Deployment deployment, List<NodeSpec> members, Map<String, Object> settings) {
        this.settings = settings;
        this.deployment = deployment;
        this.members = List.copyOf(members);
    }

    /** Throws unless the members can be a new group. Changes nothing. */
    public void validateMembers() throws IOException {
        int listedCount = countAcquirerGroups(deployment.readNetworkDirectory());
        if (listedCount > deployment.countGatewayGroups()) {
            throw new IllegalArgumentException(
                    "%s lists %d gateway groups, but cluster.json has %d; use the newest cluster directory"
                            .formatted(deployment.getNetworkFile(), listedCount, deployment.countGatewayGroups()));
        }
        List<NodeSpec> firstGroup = deployment.listNodes(Role.GATEWAY, 0);
        int siteCount = SiteTolerance.listSites(members).size();
        int minSiteCount = SiteTolerance.listSites(firstGroup).size();
        if (siteCount < minSiteCount) {
            throw new IllegalArgumentException(
                    "the host list must declare at least %d sites, as many as gateway group 0 spans, got %d; write HOST SITE on each line"
                            .formatted(minSiteCount, siteCount));
        }
        for (NodeSpec member : members) {
            requireKnownSite(member);
            if (isLoopback(member) != isLoopback(firstGroup.getFirst())) {
                throw new IllegalArgumentException(
                        "a gateway on %s and the existing one on %s cannot reach each other, because only one host is a loopback address"
                                .formatted(member.host(), firstGroup.getFirst().host()));
            }
            if (Files.exists(deployment.getNodeDirectory(member))) {
                throw new FileAlreadyExistsException(
                        deployment.getNodeDirectory(member).toString(),
                        null,
                        "cluster.json does not list it; repeat the interrupted command, or delete it if that gateway has never run");
            }
        }
    }

    /** Writes the members' directories, with data directories if {@code initializesData}, and records the group. Safe to repeat. */
    public void generateFiles(boolean exposesMetrics, boolean initializesData) throws IOException {
        boolean isRecorded = deployment.nodes().containsAll(members);
        Deployment extended = isRecorded ? deployment : deployment.withNodes(members);
        if (!isRecorded) {
            // A node starts only once it is in the manifest, so these are the unused files of an interrupted run.
            deleteMemberDirectories();
            try {
                for (NodeSpec member : members) {
                    writeMemberDirectory(extended, member, exposesMetrics, initializesData);
                }
            } catch (IOException | RuntimeException e) {
                deleteMemberDirectories();
                throw e;
            }
            extended.saveManifest();
        }
        updateNetworkFiles(extended);
    }

    /** Appends the complete groups of the manifest to the network files that lack them. */
    static void updateNetworkFiles(Deployment extended) {
        extended.updateNetworkFiles(extended.nodes(), network -> appendMissingGroups(extended, network));
    }

    private void requireKnownSite(NodeSpec member) {
        for (NodeSpec node : deployment.nodes()) {
            if (node.host().equalsIgnoreCase(member.host())
                    && node.site() != null
                    && !Objects.equals(node.site(), member.site())) {
                throw new IllegalArgumentException("host %s is in site '%s', but the host list gives it '%s'"
                        .formatted(member.host(), node.site(), member.site()));
            }
        }
    }

    private static boolean isLoopback(NodeSpec node) {
        return node.host().matches("(?i)127\\.[0-9.]+|localhost");
    }

    private void writeMemberDirectory(
            Deployment extended, NodeSpec member, boolean exposesMetrics, boolean initializesData) throws IOException {
        new DeploymentGenerator(extended, exposesMetrics).writeNodeDirectory(member, settings);
        Path networkFile = extended.getNodeDirectory(member).resolve(OrganizationDirectory.NETWORK_FILE);
        Json.write(networkFile, appendMissingGroups(extended, NetworkDirectory.read(networkFile)));
        if (initializesData) {
            NodeInitializer.initialize(NodeContext.load(extended.getConfigFile(member)), NodeInitializer.Mode.JOIN);
        }
    }

    private void deleteMemberDirectories() throws IOException {
        for (NodeSpec member : members) {
            Directories.deleteRecursively(deployment.getNodeDirectory(member));
        }
    }

    /** Keeps the existing entries and their order, including the groups of other acquirers. */
    private static NetworkDirectory appendMissingGroups(Deployment extended, NetworkDirectory network) {
        List<GatewayGroup> groups = new ArrayList<>(network.gatewayGroups());
        for (int group = countAcquirerGroups(network); group < extended.countGatewayGroups(); group++) {
            groups.add(new GatewayGroup(extended.listNodes(Role.GATEWAY, group).stream()
                    .map(NodeSpec::toEndpoint)
                    .toList()));
        }
        return new NetworkDirectory(
                network.parameters(),
                network.organizations(),
                network.operators(),
                network.committees(),
                network.ledgerPartitions(),
                groups,
                network.watchtowerGroups());
    }

    private static int countAcquirerGroups(NetworkDirectory network) {
        return (int) network.gatewayGroups().stream()
                .filter(group -> group.members().getFirst().organization().equals(Deployment.ACQUIRER_ORGANIZATION))
                .count();
    }
}
