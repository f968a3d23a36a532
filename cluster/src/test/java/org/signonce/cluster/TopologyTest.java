package org.signonce.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;

class TopologyTest {
    @Test
    void defaultsAreReplicatedAndSurviveARoundTrip() {
        Topology topology = parseTopology("{\"operators\": 60, \"settings\": {\"gateway\": {\"extra_votes\": 1}}}");

        assertThat(topology.committees()).isEqualTo(12);
        assertThat(topology.replicationFactor()).isEqualTo(3);
        assertThat(topology.ledgerMirrors()).isTrue();
        assertThat(topology.settings()).containsEntry(Role.GATEWAY, Map.of("extra_votes", 1));
        assertThat(parseTopology(Json.format(topology))).isEqualTo(topology);
    }

    @Test
    void rejectsAnUnknownKeyAndAThresholdWithoutAMajority() {
        assertThatThrownBy(() -> parseTopology("{\"operator\": 7}"))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("unknown key \"operator\"");
        assertThatThrownBy(() -> parseTopology("{\"threshold\": 2}"))
                .hasMessageContaining("threshold must be in [3, 5]");
    }

    @Test
    void committeesOverlapOnceTheOperatorsAreUsedUp() {
        assertThat(Topology.builder().operators(7).committees(2).build().listCommitteeOperators(1))
                .containsExactly(5, 6, 0, 1, 2);
    }

    @Test
    void hostAssignmentSeparatesTheMembersOfEachGroupAndNeverSharesAPort() {
        List<NodeSpec> nodes = NodeLayout.assignHosts(Topology.builder().build(), List.of("a", "b", "c", "d"), 7100);

        assertThat(nodes).hasSize(29);
        assertThat(nodes)
                .extracting(node -> node.role() + "/" + node.group() + "/" + node.host())
                .doesNotHaveDuplicates();
        assertThat(nodes)
                .flatMap(node -> List.of(
                        node.host() + node.port(), node.host() + node.adminPort(), node.host() + node.servicePort()))
                .doesNotHaveDuplicates();
    }

    private static Topology parseTopology(String json) {
        return Json.parse("topology", json, Topology.class);
    }
}
