package org.signonce.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/** Names the nodes of a topology and assigns their addresses. */
public final class NodeLayout {
    public static final int DEFAULT_FIRST_PORT = 7100;
    public static final String LOOPBACK_HOST = "127.0.0.1";

    private static final int LEDGER_NODES_PER_PARTITION = 1;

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
                    nodes.add(createNode(role, group, index, LOOPBACK_HOST, portByNodeIndex.applyAsInt(nodes.size())));
                }
            }
        }
        return nodes;
    }

    /**
     * Assigns the nodes to {@code hosts} round robin, in the order guarantors, ledger, gateways, watchtowers. The
     * members of a group are consecutive, so they get distinct hosts whenever there are enough.
     */
    public static List<NodeSpec> assignHosts(Topology topology, List<String> hosts, int firstPort) {
        if (hosts.isEmpty()) {
            throw new IllegalArgumentException("the host list is empty");
        }
        Map<String, Integer> nodeCountByHost = new HashMap<>();
        List<NodeSpec> nodes = new ArrayList<>();
        for (NodeSpec node : assignLoopbackPorts(topology, nodeIndex -> 0)) {
            String host = hosts.get(nodes.size() % hosts.size());
            int port = firstPort + (nodeCountByHost.merge(host, 1, Integer::sum) - 1) * NodeSpec.PORT_COUNT;
            nodes.add(createNode(node.role(), node.group(), node.index(), host, port));
        }
        return nodes;
    }

    public static NodeSpec createNode(Role role, int group, int index, String host, int port) {
        String organization = getOrganization(role, group);
        String name = switch (role) {
            case GUARANTOR -> getNodeName(organization, index);
            case LEDGER, GATEWAY -> role + "-" + group + "-" + index;
            case WATCHTOWER -> organization;
        };
        return new NodeSpec(name, role, organization, group, index, host, port);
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
            case LEDGER -> LEDGER_NODES_PER_PARTITION;
            case GATEWAY -> Topology.GATEWAYS_PER_GROUP;
            case WATCHTOWER -> 1;
        };
    }
}
