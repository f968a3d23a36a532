package org.signonce.testkit.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.Topology;
import org.signonce.testkit.workload.FaultSpec.Action;
import org.signonce.testkit.workload.FaultType;
import org.signonce.testkit.workload.SiteSpec;

class FaultTargetsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void leavesThresholdHealthyOperatorsInEveryCommittee() {
        FaultTargets targets = createTargets(
                Topology.builder().operators(10).committeeSize(5).threshold(3).build(), Set.of(0));

        List<Integer> operators = acquireAllNodes(targets, Role.GUARANTOR).stream()
                .map(NodeSpec::group)
                .toList();

        assertThat(operators).doesNotHaveDuplicates().doesNotContain(0);
        assertThat(operators).filteredOn(operator -> operator < 5).hasSize(1);
        assertThat(operators).filteredOn(operator -> operator >= 5).hasSize(2);
    }

    @Test
    void allowsOneFaultInEachGatewayGroupUntilItsNodesAreFreed() {
        FaultTargets targets = createTargets(Topology.builder().gatewayGroups(2).build(), Set.of());

        List<NodeSpec> gateways = acquireAllNodes(targets, Role.GATEWAY);
        targets.freeNodes(List.of(gateways.getFirst()));

        assertThat(gateways).extracting(NodeSpec::group).containsExactlyInAnyOrder(0, 1);
        assertThat(acquireAllNodes(targets, Role.GATEWAY))
                .extracting(NodeSpec::group)
                .containsExactly(gateways.getFirst().group());
    }

    @Test
    void letsANamedNodeTakeAwayTheQuorumButNotFailTwice() {
        FaultTargets targets = createTargets(Topology.builder().build(), Set.of(0, 1));
        var action = new Action(FaultType.KILL, null, "operator-2-0", null, /* wholeGroup= */ true, 0, 0);

        assertThat(targets.acquireNodes(action, random).orElseThrow()).hasSize(4);
        assertThat(targets.acquireNodes(action, random)).isEmpty();
    }

    @Test
    void anEmulatedSiteHasWholeOperatorsAndOneGatewayOfEachGroup() {
        Topology topology =
                Topology.builder().nodesPerOperator(1).gatewayGroups(2).build();
        List<NodeSpec> nodes = NodeLayout.assignLoopbackPorts(topology, nodeIndex -> 20_000);
        var targets =
                new FaultTargets(new Deployment(Path.of("unused"), topology, nodes), new SiteSpec(3, 0), Set.of());
        var action = new Action(FaultType.KILL, null, null, 1, false, 0, 0);

        assertThat(targets.acquireNodes(action, random).orElseThrow())
                .extracting(NodeSpec::name)
                .containsExactly(
                        "operator-1-0",
                        "operator-4-0",
                        "ledger-0-1",
                        "ledger-1-0",
                        "gateway-0-1",
                        "gateway-1-0",
                        "watchtower-1");
        assertThat(targets.acquireNodes(action, random)).isEmpty();
        assertThat(targets.listSiteNodes(1, Role.GATEWAY)).hasSize(2);
    }

    private List<NodeSpec> acquireAllNodes(FaultTargets targets, Role role) {
        List<NodeSpec> nodes = new ArrayList<>();
        for (int attempt = 0; attempt < 100; attempt++) {
            targets.acquireNodes(new Action(FaultType.KILL, role, null, null, false, 0, 0), random)
                    .ifPresent(nodes::addAll);
        }
        return nodes;
    }

    private static FaultTargets createTargets(Topology topology, Set<Integer> unreliableOperators) {
        List<NodeSpec> nodes = NodeLayout.assignLoopbackPorts(topology, nodeIndex -> 20_000);
        return new FaultTargets(
                new Deployment(Path.of("unused"), topology, nodes), SiteSpec.SINGLE, unreliableOperators);
    }
}
