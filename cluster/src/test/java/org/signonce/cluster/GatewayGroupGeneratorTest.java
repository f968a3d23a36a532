package org.signonce.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.cluster.deploy.DeploymentGenerator;
import org.signonce.cluster.deploy.GatewayGroupGenerator;
import org.signonce.cluster.node.NodeContext;

class GatewayGroupGeneratorTest {
    @TempDir
    Path directory;

    private Deployment deployment;

    @BeforeEach
    void generateDeployment() throws IOException {
        Topology topology = Topology.builder().operators(3).nodesPerOperator(1).build();
        deployment = new Deployment(
                directory, topology, NodeLayout.assignHosts(topology, readHosts("a0 a;b0 b;c0 c"), 7100));
        new DeploymentGenerator(deployment, false).generateFiles();
    }

    @Test
    void membersSpanTheSitesOnTheEmptiestHostsAndUnusedPorts() throws IOException {
        List<NodeSpec> members = createMembers("a0 a;a1 a;b0 b;c0 c;c1 c");

        new GatewayGroupGenerator(deployment, members).validateMembers();
        new GatewayGroupGenerator(deployment, members).generateFiles(false, false);

        assertThat(members).extracting(NodeSpec::host).containsExactly("b0", "c1", "a1");
        assertThat(Deployment.load(directory).nodes())
                .containsAll(members)
                .extracting(node -> node.toEndpoint().toAddress())
                .doesNotHaveDuplicates();
        assertThat(NodeConfig.read(deployment.getConfigFile(members.getFirst()), Map.of())
                        .settings())
                .containsEntry("member_sites", List.of("b", "c", "a"));
        assertEveryNodeLists(members);
    }

    @ParameterizedTest
    @CsvSource({"cluster.json", "network.json", "nodes/gateway-0-1/network.json"})
    void repetitionCompletesARunThatDidNotWriteAFile(String fileName) throws IOException {
        List<NodeSpec> members = createMembers("a1 a;b1 b;c1 c");
        String previousContent = Files.readString(directory.resolve(fileName));
        new GatewayGroupGenerator(deployment, members).generateFiles(false, false);
        Files.writeString(directory.resolve(fileName), previousContent);

        new GatewayGroupGenerator(Deployment.load(directory), members).generateFiles(false, false);

        assertThat(Deployment.load(directory).listNodes(Role.GATEWAY, 1)).isEqualTo(members);
        assertEveryNodeLists(members);
    }

    @ParameterizedTest
    @CsvSource({
        "a1;b1;c1, at least 3 sites",
        "a1 a;a2 a;b1 b, at least 3 sites",
        "a1 a;c0 b;c1 c, host c0 is in site 'c'",
        "127.0.0.1 a;b1 b;c1 c, loopback"
    })
    void invalidHostsAreRefused(String hostLines, String expectedMessage) throws IOException {
        assertThatThrownBy(new GatewayGroupGenerator(deployment, createMembers(hostLines))::validateMembers)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void missingKeyChangesNothing() throws IOException {
        List<NodeSpec> members = createMembers("a1 a;b1 b;c1 c");
        Files.delete(TokenFiles.ofAcquirer(deployment).secretFile());

        assertThatThrownBy(() -> new GatewayGroupGenerator(deployment, members).generateFiles(false, false))
                .hasMessageContaining(KeyFiles.TOKEN_SECRET);

        assertThat(deployment.getNodeDirectory(members.getFirst())).doesNotExist();
        assertThat(Deployment.load(directory).countGatewayGroups()).isEqualTo(1);
        assertThat(deployment.readNetworkDirectory().gatewayGroups()).hasSize(1);
    }

    private void assertEveryNodeLists(List<NodeSpec> members) throws IOException {
        assertThat(deployment.readNetworkDirectory().gatewayGroups()).hasSize(2);
        assertThat(deployment.readNetworkDirectory().gatewayGroups().getLast().members())
                .isEqualTo(members.stream().map(NodeSpec::toEndpoint).toList());
        for (NodeSpec node : Deployment.load(directory).nodes()) {
            assertThat(NodeContext.load(deployment.getConfigFile(node)).directory())
                    .isEqualTo(deployment.readNetworkDirectory());
        }
    }

    private List<NodeSpec> createMembers(String hostLines) throws IOException {
        return NodeLayout.createNextGatewayGroup(deployment, readHosts(hostLines), 7100);
    }

    private List<HostList.Host> readHosts(String hostLines) throws IOException {
        return HostList.read(Files.writeString(directory.resolve("hosts.txt"), hostLines.replace(';', '\n')));
    }
}
