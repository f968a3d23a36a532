package org.signonce.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.cluster.deploy.DeploymentGenerator;

class SiteLayoutTest {
    @TempDir
    Path directory;

    @Test
    void operatorsStayInOneSiteAndOtherGroupsAreSpread() {
        Topology.Builder topology = Topology.builder()
                .operators(60)
                .ledgerPartitions(3)
                .gatewayGroups(3)
                .watchtowers(3);
        Deployment deployment = createDeployment(topology, 3, 86);

        assertThat(deployment.nodes()).extracting(NodeSpec::host).doesNotHaveDuplicates();
        assertThat(deployment.nodes()).allMatch(node -> node.host().startsWith(node.site()));
        for (int group = 0; group < 3; group++) {
            assertThat(SiteTolerance.listSites(deployment.listNodes(Role.GUARANTOR, group)))
                    .hasSize(1);
            assertThat(SiteTolerance.listSites(deployment.listNodes(Role.LEDGER, group)))
                    .hasSize(2);
            assertThat(SiteTolerance.listSites(deployment.listNodes(Role.GATEWAY, group)))
                    .hasSize(3);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "36, 60, 3, payments continue with 4 more",
        "18, 30, 3, payments continue with 2 more",
        "5, 7, 3, payments stop: a committee loses 3 operators",
        "36, 60, 2, payments stop: a committee loses 30 operators"
    })
    void toleranceIsThatOfTheWorstCommittee(int threshold, int committeeSize, int siteCount, String expected) {
        Topology.Builder topology =
                Topology.builder().operators(60).threshold(threshold).committeeSize(committeeSize);

        assertThat(SiteTolerance.describeLosses(createDeployment(topology, siteCount, 4)))
                .hasSize(siteCount)
                .allMatch(sentence -> sentence.contains(expected));
    }

    @Test
    void gatewaysLearnTheSitesOfTheirGroup() throws IOException {
        new DeploymentGenerator(createDeployment(Topology.builder().operators(3).nodesPerOperator(1), 2, 2), false)
                .generateFiles();

        Deployment deployment = Deployment.load(directory);
        NodeSpec gateway = deployment.getNode("gateway-0-1");
        assertThat(gateway.site()).isEqualTo("site1");
        assertThat(NodeConfig.read(deployment.getConfigFile(gateway), Map.of()).settings())
                .containsEntry("member_sites", List.of("site0", "site1", "site0"));
    }

    @Test
    void upgradeStartsWithTheLedgersMirrorsAndEndsWithTheGateways() {
        Deployment deployment = createDeployment(
                Topology.builder()
                        .operators(3)
                        .nodesPerOperator(1)
                        .ledgerPartitions(2)
                        .watchtowers(1),
                3,
                1);

        assertThat(NodeLayout.sortForUpgrade(deployment.nodes()))
                .extracting(NodeSpec::name)
                .containsExactly(
                        "ledger-0-1",
                        "ledger-1-1",
                        "ledger-0-0",
                        "ledger-1-0",
                        "operator-0-0",
                        "operator-1-0",
                        "operator-2-0",
                        "watchtower-0",
                        "gateway-0-0",
                        "gateway-0-1",
                        "gateway-0-2");
    }

    private Deployment createDeployment(Topology.Builder builder, int siteCount, int hostsPerSite) {
        List<HostList.Host> hosts = IntStream.range(0, siteCount * hostsPerSite)
                .mapToObj(index ->
                        new HostList.Host("site" + index / hostsPerSite + "-" + index, "site" + index / hostsPerSite))
                .toList();
        Topology topology = builder.build();
        return new Deployment(directory, topology, NodeLayout.assignHosts(topology, hosts, 7100));
    }
}
