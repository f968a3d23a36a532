package org.signonce.cluster;

import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.signonce.cluster.HostList.Host;
import org.signonce.protocol.Arguments;
import org.signonce.runtime.rpc.Endpoint;

/** Names the nodes of a topology and assigns their addresses. */
public final class NodeLayout {
    public static final int DEFAULT_FIRST_PORT = 7100;
    public static final String LOOPBACK_HOST = "127.0.0.1";
    private static final int MAX_PORT = 65_535;

    private NodeLayout() {}

    public static int countNodes(Topology topology) {
        return assignLoopbackPorts(topology, nodeIndex -> 0).size();
    }

    /** Returns the nodes on loopback, each with the first port that {@code portByNodeIndex} gives it. */
    public static List<NodeSpec> assignLoopbackPorts(Topology topology, IntUnaryOperator portByNodeIndex) {
        List<NodeSpec> nodes = new ArrayList<>();
        for (Role role : Role.values()) {
            for (int group = 0; group < countGroups(topology, role); group++) {
                for (int index = 0; index < getGroupSize(topology, role); index++) {
                    nodes.add(createNode(
                            role,
                            group,
                            index,
                            new Host(LOOPBACK_HOST, null),
                            portByNodeIndex.applyAsInt(nodes.size())));
                }
            }
        }
        return nodes;
    }

    /**
     * Assigns the nodes to {@code hosts} round robin, in the order guarantors, ledger, gateways, watchtowers. The
     * members of a group are consecutive, so they get distinct hosts whenever there are enough. With sites, each node takes the
     * next host of its site: consecutive operators, and consecutive members of any other group, are in consecutive sites.
     */
    public static List<NodeSpec> assignHosts(Topology topology, List<Host> hosts, int firstPort) {
        return assignHosts(assignLoopbackPorts(topology, nodeIndex -> 0), groupBySite(hosts), List.of(), firstPort);
    }

    /**
     * Returns the members of an additional gateway group, assigned as in {@link #assignHosts(Topology, List, int)}. Within a site, the
     * hosts with the fewest nodes of {@code deployment} come first.
     */
    public static List<NodeSpec> createNextGatewayGroup(Deployment deployment, List<Host> hosts, int firstPort) {
        Comparator<Host> byNodeCount = Comparator.comparingLong(host -> deployment.nodes().stream()
                .filter(node -> node.host().equals(host.name()))
                .count());
        List<List<Host>> sites = groupBySite(hosts).stream()
                .map(siteHosts ->
                        siteHosts.stream().distinct().sorted(byNodeCount).toList())
                .toList();
        List<NodeSpec> members = IntStream.range(0, Topology.GATEWAYS_PER_GROUP)
                .mapToObj(index -> createNode(
                        Role.GATEWAY, deployment.countGatewayGroups(), index, new Host(LOOPBACK_HOST, null), 0))
                .toList();
        return assignHosts(members, sites, deployment.nodes(), firstPort);
    }

    private static List<List<Host>> groupBySite(List<Host> hosts) {
        if (hosts.isEmpty()) {
            throw new IllegalArgumentException("the host list is empty");
        }
        return List.copyOf(hosts.stream()
                .collect(Collectors.groupingBy(
                        host -> Optional.ofNullable(host.site()), LinkedHashMap::new, Collectors.toList()))
                .values());
    }

    /** Returns {@code newNodes} with hosts, and with ports that {@code existingNodes} do not use. */
    private static List<NodeSpec> assignHosts(
            List<NodeSpec> newNodes, List<List<Host>> hostsBySite, List<NodeSpec> existingNodes, int firstPort) {
        List<NodeSpec> nodes = new ArrayList<>(existingNodes);
        List<ArrayDeque<Host>> sites = hostsBySite.stream().map(ArrayDeque::new).toList();
        for (NodeSpec node : newNodes) {
            // Every vote waits for an operator's replicas, so they share a site.
            int siteIndex = node.group() + (node.role() == Role.GUARANTOR ? 0 : node.index());
            ArrayDeque<Host> siteHosts = sites.get(siteIndex % sites.size());
            Host host = siteHosts.removeFirst();
            siteHosts.addLast(host);
            int port = findFreePort(nodes, host.name(), firstPort);
            nodes.add(createNode(node.role(), node.group(), node.index(), host, port));
        }
        return nodes.subList(existingNodes.size(), nodes.size());
    }

    /** Orders {@code nodes} by {@link Role#getUpgradeStep}, with the ledger's mirrors first. The sort is stable. */
    public static List<NodeSpec> sortForUpgrade(List<NodeSpec> nodes) {
        return nodes.stream()
                .sorted(Comparator.comparingInt((NodeSpec node) -> node.role().getUpgradeStep())
                        .thenComparing(node -> node.role() == Role.LEDGER && node.index() == 0))
                .toList();
    }

    /** Returns one node of an independent operator for each entry of {@code hosts}. */
    public static List<NodeSpec> assignOperatorHosts(String operatorName, List<String> hosts, int firstPort) {
        List<NodeSpec> nodes = new ArrayList<>();
        for (String host : hosts) {
            nodes.add(createGuarantor(operatorName, 0, nodes.size(), host, findFreePort(nodes, host, firstPort)));
        }
        return nodes;
    }

    /** Returns an additional node of an operator. Its name is not among {@code revokedNames}, and has no directory. */
    public static NodeSpec createNextNode(
            Deployment deployment, String operatorName, Set<String> revokedNames, String host, int firstPort) {
        NodeSpec last = deployment.listOperatorNodes(operatorName).getLast();
        int index = last.index() + 1;
        while (revokedNames.contains(getNodeName(operatorName, index))
                || Files.exists(deployment.getNodesDirectory().resolve(getNodeName(operatorName, index)))) {
            index++;
        }
        return createGuarantor(
                operatorName, last.group(), index, host, findFreePort(deployment.nodes(), host, firstPort));
    }

    /** Returns the entry of an operator's existing node that {@code deployment} lacks. */
    public static NodeSpec describeExistingNode(Deployment deployment, String name, Endpoint endpoint) {
        String operatorName = endpoint.organization();
        if (!name.matches(Pattern.quote(operatorName) + "-(0|[1-9][0-9]{0,8})")) {
            throw new IllegalArgumentException(
                    "NODE must have the form %s-INDEX, got '%s'".formatted(operatorName, name));
        }
        return createGuarantor(
                operatorName,
                deployment.listOperatorNodes(operatorName).getFirst().group(),
                Integer.parseInt(name.substring(operatorName.length() + 1)),
                HostList.requireHost(endpoint.host()),
                endpoint.port());
    }

    /** Describes a running gateway that {@code deployment} lacks. The members of a group must be recorded in their order. */
    public static NodeSpec describeExistingGateway(Deployment deployment, String name, Endpoint endpoint) {
        int count = deployment.listNodes(Role.GATEWAY).size();
        NodeSpec next = createNode(
                Role.GATEWAY,
                count / Topology.GATEWAYS_PER_GROUP,
                count % Topology.GATEWAYS_PER_GROUP,
                new Host(HostList.requireHost(endpoint.host()), null),
                endpoint.port());
        NodeSpec node = deployment.findNode(name).orElse(next);
        if (!node.name().equals(name) || !node.toEndpoint().equals(endpoint)) {
            throw new IllegalArgumentException(
                    "NODE must be %s, the first gateway that cluster.json lacks, got '%s' at %s"
                            .formatted(next.name(), name, endpoint.toAddress()));
        }
        return node;
    }

    private static NodeSpec createGuarantor(String operatorName, int group, int index, String host, int port) {
        return new NodeSpec(
                getNodeName(operatorName, index), Role.GUARANTOR, operatorName, group, index, host, port, null);
    }

    private static int findFreePort(List<NodeSpec> nodes, String host, int firstPort) {
        int port = firstPort;
        for (int usedPort : nodes.stream()
                .filter(node -> node.host().equals(host))
                .mapToInt(NodeSpec::port)
                .sorted()
                .toArray()) {
            if (Math.abs(usedPort - port) < NodeSpec.PORT_COUNT) {
                port = usedPort + NodeSpec.PORT_COUNT;
            }
        }
        Arguments.requireInRange("first port of a node on " + host, port, 1, MAX_PORT - NodeSpec.PORT_COUNT + 1);
        return port;
    }

    private static NodeSpec createNode(Role role, int group, int index, Host host, int port) {
        String organization = getOrganization(role, group);
        String name = switch (role) {
            case GUARANTOR -> getNodeName(organization, index);
            case LEDGER, GATEWAY -> role + "-" + group + "-" + index;
            case WATCHTOWER -> organization;
        };
        return new NodeSpec(name, role, organization, group, index, host.name(), port, host.site());
    }

    /** Returns the name of an operator's node; {@code index} of its first nodes follows its seed endpoints. */
    public static String getNodeName(String operatorName, int index) {
        return operatorName + "-" + index;
    }

    public static String getOrganization(Role role, int group) {
        return switch (role) {
            case GUARANTOR -> "operator-" + group;
            case LEDGER -> Deployment.LEDGER_ORGANIZATION;
            case GATEWAY -> Deployment.ACQUIRER_ORGANIZATION;
            case WATCHTOWER -> "watchtower-" + group;
        };
    }

    private static int countGroups(Topology topology, Role role) {
        return switch (role) {
            case GUARANTOR -> topology.operators();
            case LEDGER -> topology.ledgerPartitions();
            case GATEWAY -> topology.gatewayGroups();
            case WATCHTOWER -> topology.watchtowers();
        };
    }

    private static int getGroupSize(Topology topology, Role role) {
        return switch (role) {
            case GUARANTOR -> topology.nodesPerOperator();
            case LEDGER -> topology.ledgerMirrors() ? 2 : 1;
            case GATEWAY -> Topology.GATEWAYS_PER_GROUP;
            case WATCHTOWER -> 1;
        };
    }
}
