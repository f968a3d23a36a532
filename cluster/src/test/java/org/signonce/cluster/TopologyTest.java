package org.signonce.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;

class TopologyTest {
    @Test
    void defaultsAreReplicatedAndSurviveARoundTrip() {
        Topology topology = parseTopology("{\"operators\": 60, \"settings\": {\"gateway\": {\"extra_votes\": 1}}}");

        assertThat(topology.committees()).isEqualTo(1);
        assertThat(topology.replicationFactor()).isEqualTo(3);
        assertThat(topology.ledgerMirrors()).isTrue();
        assertThat(topology.settings()).containsEntry(Role.GATEWAY, Map.of("extra_votes", 1));
        assertThat(parseTopology(Json.format(topology))).isEqualTo(topology);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, 2", "2, 2, 2", "3, 3, 6", "6, 6, 6", "12, 12, 12"})
    void ledgerPartitionsAndWatchtowersFollowTheLanes(int groupCount, int partitionCount, int watchtowerCount) {
        Topology topology = parseTopology("{\"gateway_groups\": %d}".formatted(groupCount));

        assertThat(topology.ledgerPartitions()).isEqualTo(partitionCount);
        assertThat(topology.watchtowers()).isEqualTo(watchtowerCount);
    }

    @Test
    void rejectsAnUnknownKeyAndAThresholdWithoutAMajority() {
        assertThatThrownBy(() -> parseTopology("{\"operator\": 7}"))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("unknown key \"operator\"");
        assertThatThrownBy(() -> parseTopology("{\"threshold\": 2}"))
                .hasMessageContaining("threshold must be in [3, 5]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                                    | 7  | 1  | 5-of-7
            {"operators": 3}                                      | 3  | 1  | 3-of-3
            {"operators": 5}                                      | 5  | 1  | 4-of-5
            {"operators": 20}                                     | 20 | 1  | 12-of-20
            {"operators": 65}                                     | 65 | 2  | 20-of-33
            {"operators": 60}                                     | 60 | 1  | 36-of-60
            {"operators": 60, "committees": 2}                    | 60 | 2  | 18-of-30
            {"operators": 60, "committees": 3}                    | 60 | 3  | 12-of-20
            {"operators": 8, "committees": 2}                     | 8  | 2  | 5-of-7
            {"committee_size": 10}                                | 10 | 1  | 7-of-10
            {"operators": 8, "committee_size": 7}                 | 8  | 2  | 5-of-7
            {"committee_size": 5, "threshold": 3}                 | 5  | 1  | 3-of-5
            {"threshold": 3}                                      | 5  | 1  | 3-of-5
            {"operators": 60, "threshold": 3}                     | 60 | 12 | 3-of-5
            {"operators": 7, "threshold": 4}                      | 7  | 2  | 4-of-5
            {"operators": 7, "threshold": 5}                      | 7  | 1  | 5-of-7
            {"operators": 1, "committee_size": 1, "threshold": 1} | 1  | 1  | 1-of-1
            """)
    void omittedCommitteeKeysFollowFromTheStatedOnes(String json, int operators, int committees, String quorum) {
        Topology topology = parseTopology(json);

        assertThat(topology.operators()).isEqualTo(operators);
        assertThat(topology.committees()).isEqualTo(committees);
        assertThat(topology.getQuorum()).hasToString(quorum);
    }

    @Test
    void everyOperatorCountGivesTheSmallestSafeThresholdAndUsesEveryOperator() {
        for (int operators = 3; operators <= 200; operators++) {
            Topology topology = Topology.builder().operators(operators).build();
            int size = topology.committeeSize();
            IntPredicate isSafe = threshold -> 10 * threshold >= 6 * size && 2 * threshold - size >= 3;

            assertThat(IntStream.rangeClosed(1, size).filter(isSafe).findFirst())
                    .hasValue(topology.threshold());
            assertThat(IntStream.range(0, topology.committees())
                            .boxed()
                            .flatMap(id -> topology.listCommitteeOperators(id).stream())
                            .distinct())
                    .hasSize(operators);
        }
    }

    @Test
    void rejectsCommitteesThatHaveNoSafeThresholdOrAreTooWide() {
        assertThatThrownBy(() -> parseTopology("{\"operators\": 2}"))
                .hasMessageContaining("no threshold is safe for a committee of 2");
        assertThatThrownBy(() -> parseTopology("{\"committee_size\": 65}"))
                .hasMessageContaining("committee_size must be in [1, 64]");
        assertThatThrownBy(() -> parseTopology("{\"operators\": 0}"))
                .hasMessageContaining("operators must be at least 1");
    }

    @Test
    void existingClusterMatchesAFileThatOmitsItsCommitteeKeys(@TempDir Path directory) throws IOException {
        Topology existing =
                parseTopology("{\"operators\": 6, \"threshold\": 3, \"committees\": 1, \"watchtowers\": 1}");
        Path file = directory.resolve("topology.json");

        assertThat(existing.matchesFile(Files.writeString(file, "{\"operators\": 6, \"watchtowers\": 1}")))
                .isTrue();
        assertThat(existing.matchesFile(Files.writeString(file, "{\"operators\": 6}")))
                .isFalse();
        assertThat(existing.matchesFile(Files.writeString(file, "{\"threshold\": 4, \"watchtowers\": 1}")))
                .isFalse();
    }

    @Test
    void committeesOverlapOnceTheOperatorsAreUsedUp() {
        assertThat(Topology.builder()
                        .operators(7)
                        .committeeSize(5)
                        .committees(2)
                        .build()
                        .listCommitteeOperators(1))
                .containsExactly(5, 6, 0, 1, 2);
    }

    @Test
    void hostAssignmentSeparatesTheMembersOfEachGroupAndNeverSharesAPort() {
        List<NodeSpec> nodes = NodeLayout.assignHosts(
                Topology.builder().build(),
                Stream.of("a", "b", "c", "d")
                        .map(name -> new HostList.Host(name, null))
                        .toList(),
                7100);

        assertThat(nodes).hasSize(37);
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
