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
    void allowsOneFaultInEachGatewayGroupUntilItIsReleased() {
        FaultTargets targets = createTargets(Topology.builder().gatewayGroups(2).build(), Set.of());

        List<NodeSpec> gateways = acquireAllNodes(targets, Role.GATEWAY);
        targets.releaseNodes(List.of(gateways.getFirst()));

        assertThat(gateways).extracting(NodeSpec::group).containsExactlyInAnyOrder(0, 1);
        assertThat(acquireAllNodes(targets, Role.GATEWAY))
                .extracting(NodeSpec::group)
                .containsExactly(gateways.getFirst().group());
    }

    @Test
    void letsANamedNodeTakeAwayTheQuorumButNotFailTwice() {
        FaultTargets targets = createTargets(Topology.builder().build(), Set.of(0, 1));
        var action = new Action(FaultType.KILL, null, "operator-2-0", /* wholeGroup= */ true, 0, 0);

        assertThat(targets.acquireNodes(action, random).orElseThrow()).hasSize(4);
        assertThat(targets.acquireNodes(action, random)).isEmpty();
    }

    private List<NodeSpec> acquireAllNodes(FaultTargets targets, Role role) {
        List<NodeSpec> nodes = new ArrayList<>();
        for (int attempt = 0; attempt < 100; attempt++) {
            targets.acquireNodes(new Action(FaultType.KILL, role, null, false, 0, 0), random)
                    .ifPresent(nodes::addAll);
        }
        return nodes;
    }

    private static FaultTargets createTargets(Topology topology, Set<Integer> unreliableOperators) {
        List<NodeSpec> nodes = NodeLayout.assignLoopbackPorts(topology, nodeIndex -> 20_000);
        return new FaultTargets(new Deployment(Path.of("unused"), topology, nodes), unreliableOperators);
    }
}
