package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ClusterOption;
import org.signonce.cli.common.Output;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.HostList;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Topology;
import org.signonce.cluster.deploy.OperatorGenerator;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce operator}. */
@Command(name = "operator", description = "Join a running network as a guarantor.")
public final class OperatorCommand {
    private static final int MIN_NODE_COUNT = 4;

    @Command(
            name = "create",
            description = {
                "Generate an operator's keys and node directories in a new cluster directory.",
                "Send operator.json, which holds only public material, to the network's issuer."
            })
    void createOperator(
            @Mixin ClusterOption option,
            @Parameters(paramLabel = "NAME", description = "Lower-case letters, digits and '-'.") String name,
            @Option(names = "--network", paramLabel = "FILE", required = true, description = "The public network.json.")
                    Path networkFile,
            @Option(
                            names = "--hosts",
                            paramLabel = "FILE",
                            required = true,
                            description = "One line for each node; at least 4.")
                    Path hostsFile,
            @Option(
                            names = "--committee",
                            paramLabel = "ID",
                            description =
                                    "A committee that will include the operator; its keys are spread over the nodes.")
                    @Nullable
                    List<Integer> committeeIds,
            @Mixin HostOptions hostOptions,
            @Mixin Output output)
            throws IOException {
        if (!name.matches("[a-z][a-z0-9-]{0,47}")) {
            throw new IllegalArgumentException("NAME must match [a-z][a-z0-9-]{0,47}, got '%s'".formatted(name));
        }
        List<String> hosts =
                HostList.read(hostsFile).stream().map(HostList.Host::name).toList();
        if (hosts.size() < MIN_NODE_COUNT) {
            throw new IllegalArgumentException(
                    "%s must list at least %d hosts, got %d".formatted(hostsFile, MIN_NODE_COUNT, hosts.size()));
        }
        Topology topology = Topology.builder()
                .nodesPerOperator(hosts.size())
                .replicationFactor(3)
                .controller(committeeIds == null ? Map.of() : Map.of("committee_ids", committeeIds))
                .build();
        List<NodeSpec> nodes = NodeLayout.assignOperatorHosts(name, hosts, hostOptions.firstPort);
        var deployment = new Deployment(option.getDirectory(), topology, nodes);
        Path publicFile = OperatorGenerator.generateFiles(
                deployment, NetworkDirectory.read(networkFile), hostOptions.exposesMetrics);
        output.printResult(
                Map.of("public_file", publicFile, "nodes", nodes),
                "Created %s. Send %s to the issuer, and copy each directory under %s to its host."
                        .formatted(name, publicFile, deployment.getNodesDirectory()));
    }

    @Command(name = "register", description = "Register an operator's public material on the ledger, as the issuer.")
    void registerOperator(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "FILE", description = "The operator's operator.json.") Path file)
            throws IOException {
        OperatorRecord operator = Json.read(file, OperatorRecord.class);
        try (RegistryClient registry = options.connect()) {
            options.runOnce(null, List.of("operator register", operator), retry -> {
                long height = registry.applyOperation(
                        registry.signOperation(
                                new Operation.RegisterOperator(operator), retry.getNonce(), options.readIssuerKey()),
                        RegistryClient::describeRefusal);
                options.output.printResult(Map.of("height", height), "Registered operator " + operator.organization());
            });
        }
    }
}
