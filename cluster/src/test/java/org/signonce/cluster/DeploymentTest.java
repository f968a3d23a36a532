package org.signonce.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DeploymentTest {
    @Test
    void firstOperatorStaysFirstWhenAllItsNodesAreReplaced() {
        Topology topology = Topology.builder().build();
        var deployment = new Deployment(Path.of("unused"), topology, NodeLayout.assignLoopbackPorts(topology, _ -> 1));

        Deployment replaced = deployment
                .withNode(NodeLayout.createNextNode(deployment, "operator-0", Set.of("operator-0-4"), "host", 7100))
                .withoutNodes(deployment.listOperatorNodes("operator-0"));

        assertThat(replaced.listOperatorNames()).isEqualTo(deployment.listOperatorNames());
        assertThat(replaced.listOperatorNodes("operator-0"))
                .extracting(NodeSpec::name)
                .containsExactly("operator-0-5");
    }
}
