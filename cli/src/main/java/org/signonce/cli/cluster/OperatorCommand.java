package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ClusterOption;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.HostList;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Topology;
import org.signonce.cluster.admin.OperatorFile;
import org.signonce.cluster.deploy.OperatorGenerator;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.tls.Pem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce operator}. */
@Command(
        name = "operator",
        description = "Join and leave a running network as a guarantor, and revoke a voting key.",
        subcommands = {
            OperatorKeyCommands.ListOperators.class,
            OperatorKeyCommands.CreateIdentity.class,
            OperatorKeyCommands.RegisterIdentity.class,
            OperatorKeyCommands.RevokeKey.class,
            RetireOperatorCommand.class
        })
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
        requireName(name);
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
        OperatorFile content = Json.read(file, OperatorFile.class);
        OperatorRecord operator = content.toRecord();
        try (RegistryClient registry = options.connect()) {
            requireValid(registry, operator);
            Optional<OperatorAnnouncement> announcement =
                    Optional.ofNullable(content.announcement()).map(hex -> parseAnnouncement(registry, file, hex));
            options.runOnce(null, List.of("operator register", operator), retry -> {
                long height = registry.applyOperation(
                        registry.signOperation(
                                new Operation.RegisterOperator(operator), retry.getNonce(), options.readIssuerKey()),
                        RegistryClient::describeRefusal);
                if (announcement.isPresent()) {
                    registry.getAccessClient().putAnnouncement(announcement.get(), options.readIssuerKey());
                }
                options.output.printResult(Map.of("height", height), "Registered operator " + operator.organization());
            });
        }
    }

    @Command(
            name = "announce",
            description = "Publish the new CA of an operator that ran 'certificate reset-ca', as the issuer.")
    void publishAnnouncement(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "FILE", description = "The operator's announcement.txt.") Path file)
            throws IOException {
        try (RegistryClient registry = options.connect()) {
            OperatorAnnouncement announcement = parseAnnouncement(
                    registry, file, AtomicFiles.readPublic(file).strip());
            registry.getAccessClient().putAnnouncement(announcement, options.readIssuerKey());
            options.output.printResult(
                    Map.of("operator", announcement.operator(), "serial", announcement.serial()),
                    "Announced the new CA of %s, at %s"
                            .formatted(
                                    announcement.getOrganization(),
                                    String.join(", ", announcement.operator().seedAddresses())));
        }
    }

    @Command(
            name = "leave",
            description =
                    "Withdraw the bond of a retired operator whose locks have expired, or say what must happen first.")
    void leaveNetwork(
            @Mixin RegistryOptions options, @Parameters(paramLabel = "NAME", description = "The operator.") String name)
            throws IOException {
        BondCommand.runBondRelease(options, name, bond -> {
            requireFreeToLeave(name, bond);
            if (bond.amount() == 0) {
                options.output.printResult(Map.of("released_amount", 0), "%s has no bond left".formatted(name));
            }
            return bond.amount() > 0;
        });
        options.output.printProgress(
                "No payment needs %s any more. Stop its nodes and erase their disks.".formatted(name));
    }

    private static void requireFreeToLeave(String name, BondView bond) {
        if (!bond.unretiredCommitteeIds().isEmpty()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "not_retired",
                    "%s is a member of committees %s. Keep its nodes running, and ask the issuer to run 'signonce operator retire %s'"
                            .formatted(name, bond.unretiredCommitteeIds(), name));
        }
        if (!bond.releasable()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "pending",
                    "%s can leave %s. Keep its nodes running until then, and repeat the command"
                            .formatted(name, bond.describeBondRelease()));
        }
    }

    /** A registration cannot be changed, so an unusable one is refused here. */
    private static void requireValid(RegistryClient registry, OperatorRecord operator) {
        requireName(operator.organization());
        var _ = Pem.parseCertificates(operator.caCertificate());
        if (registry.getNetwork().isNameTaken(operator)) {
            throw RegistryClient.createRefusal(
                    Outcome.ALREADY_REGISTERED,
                    "the network already has an organization named '%s'".formatted(operator.organization()));
        }
        registry.getNetwork()
                .resolveOperator(operator)
                .seedEndpoints()
                .forEach(seed -> HostList.requireHost(seed.host()));
    }

    private static void requireName(String name) {
        if (!name.matches("[a-z][a-z0-9-]{0,47}")) {
            throw new IllegalArgumentException("NAME must match [a-z][a-z0-9-]{0,47}, got '%s'".formatted(name));
        }
    }

    private static OperatorAnnouncement parseAnnouncement(RegistryClient registry, Path file, String hex) {
        try {
            return OperatorAnnouncement.CODEC.decode(
                    registry.getNetwork().parameters().networkId(),
                    HexFormat.of().parseHex(hex));
        } catch (DecodeException | IllegalArgumentException exception) {
            throw new IllegalArgumentException(
                    "%s has no valid announcement from a 'certificate' command: %s"
                            .formatted(file, exception.getMessage()),
                    exception);
        }
    }
}
