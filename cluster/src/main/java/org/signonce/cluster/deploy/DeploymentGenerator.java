package org.signonce.cluster.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.NodeConfig;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.cluster.Role;
import org.signonce.cluster.SiteTolerance;
import org.signonce.cluster.Topology;
import org.signonce.cluster.node.NodeContext;
import org.signonce.cluster.node.NodeInitializer;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.config.KeyReader;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.directory.NetworkDirectory.GatewayGroup;
import org.signonce.runtime.directory.NetworkDirectory.LedgerPartition;
import org.signonce.runtime.directory.NetworkDirectory.Operator;
import org.signonce.runtime.directory.NetworkDirectory.Organization;
import org.signonce.runtime.directory.NetworkDirectory.WatchtowerGroup;
import org.signonce.runtime.rpc.Endpoint;

/** Generates a new network: every organization's keys, the network directory and one directory for each node. */
public final class DeploymentGenerator {
    @FunctionalInterface
    private interface NodeAction {
        void apply(NodeSpec node) throws IOException;
    }

    private final Deployment deployment;
    private final Topology topology;
    private final boolean exposesMetrics;
    private final RandomGenerator networkIdSource;

    /** If {@code exposesMetrics}, the metrics and health endpoints listen on every interface instead of loopback. */
    public DeploymentGenerator(Deployment deployment, boolean exposesMetrics) {
        this(deployment, exposesMetrics, new SecureRandom());
    }

    /** Draws the network ID, which is public, from {@code networkIdSource}. Secret keys never come from it. */
    public DeploymentGenerator(Deployment deployment, boolean exposesMetrics, RandomGenerator networkIdSource) {
        this.networkIdSource = networkIdSource;
        this.deployment = deployment;
        this.topology = deployment.topology();
        this.exposesMetrics = exposesMetrics;
    }

    /** Writes keys and configurations. Data directories are left to {@code init} or {@link #initializeNodes}. */
    public void generateFiles() throws IOException {
        reserveDirectory();
        try {
            writeFiles();
        } catch (IOException | RuntimeException e) {
            deployment.deleteFiles();
            throw e;
        }
    }

    void reserveDirectory() throws IOException {
        if (Deployment.exists(deployment.directory())
                || Stream.of(
                                deployment.getNodesDirectory(),
                                deployment.getOrganizationsDirectory(),
                                deployment.getNetworkFile())
                        .anyMatch(Files::exists)) {
            throw new FileAlreadyExistsException(deployment.directory().toString(), null, "it holds another cluster");
        }
        // Of two concurrent commands only one creates this, so the other neither overwrites nor deletes its keys.
        AtomicFiles.createDirectories(deployment.directory());
        Files.createDirectory(deployment.getOrganizationsDirectory());
    }

    private void writeFiles() throws IOException {
        List<NodeSpec> firstNodes = deployment.nodes().stream()
                .filter(node -> node.index() == 0)
                .filter(node -> node.group() == 0 || node.role() == Role.GUARANTOR || node.role() == Role.WATCHTOWER)
                .toList();
        applyInParallel(
                firstNodes,
                node -> deployment.getOrganization(node.organization()).generateKeys(node.organization(), node.role()));
        Json.write(deployment.getNetworkFile(), createNetworkDirectory(firstNodes));
        writeNodeDirectories();
        // A misspelled setting, such as that of the genesis bond, must fail here and not on the hosts.
        applyInParallel(
                firstNodes,
                node -> NodeContext.load(deployment.getConfigFile(node)).validateFiles());
    }

    void writeNodeDirectories() throws IOException {
        applyInParallel(deployment.nodes(), this::writeNodeDirectory);
        deployment.saveManifest();
    }

    /** Creates the genesis data directory of every node. */
    public void initializeNodes() throws IOException {
        applyInParallel(
                deployment.nodes(),
                node -> NodeInitializer.initialize(
                        NodeContext.load(deployment.getConfigFile(node)), NodeInitializer.Mode.GENESIS));
    }

    /** Writes the directory of an additional node and records the node in the manifest. Safe to repeat. */
    public void addNode(NodeSpec node) throws IOException {
        addNode(node, Map.of());
    }

    /** {@code overrides} replace settings of the topology. */
    public void addNode(NodeSpec node, Map<String, Object> overrides) throws IOException {
        Path configFile = deployment.getConfigFile(node);
        if (!Files.exists(configFile)
                || !NodeConfig.read(configFile, Map.of())
                        .address()
                        .equals(node.toEndpoint().toAddress())) {
            writeNodeDirectory(node, overrides);
        }
        if (deployment.findNode(node.name()).isEmpty()) {
            deployment.withNode(node).saveManifest();
        }
        if (node.role() == Role.GATEWAY) {
            GatewayGroupGenerator.updateNetworkFiles(Deployment.load(deployment.directory()));
        }
    }

    /** Refuses to overwrite the directory of another node. */
    public void writeNodeDirectory(NodeSpec node) throws IOException {
        writeNodeDirectory(node, Map.of());
    }

    /** {@code overrides} replace settings of the topology. */
    void writeNodeDirectory(NodeSpec node, Map<String, Object> overrides) throws IOException {
        Map<String, Object> settings = createSettings(node);
        settings.putAll(overrides);
        Map<String, Object> controller = new LinkedHashMap<>(topology.controller());
        controller.put("replication_factor", topology.replicationFactor());
        var options = new OrganizationDirectory.NodeOptions(
                exposesMetrics, topology.shardsPerCommittee(), settings, controller);
        deployment
                .getOrganization(node.organization())
                .writeNodeDirectory(deployment.getNodeDirectory(node), node, deployment.getNetworkFile(), options);
    }

    private Map<String, Object> createSettings(NodeSpec node) {
        Role role = node.role();
        Map<String, Object> settings = new LinkedHashMap<>(topology.settings().getOrDefault(role, Map.of()));
        if (role == Role.LEDGER) {
            OrganizationDirectory acquirer = deployment.getOrganization(Deployment.ACQUIRER_ORGANIZATION);
            SigningKey identityKey = KeyFiles.readSigningKey(acquirer.path().resolve(KeyFiles.IDENTITY_KEY));
            settings.putIfAbsent(
                    "genesis_acquirers",
                    List.of(new Operation.RegisterAcquirer(
                            identityKey.getPublicKey(),
                            acquirer.readSigningKey().getPublicKey())));
        }
        List<NodeSpec> group = deployment.listNodes(role, node.group());
        if (role == Role.GATEWAY && SiteTolerance.listSites(group).size() > 1) {
            settings.put("member_sites", group.stream().map(NodeSpec::site).toList());
        }
        return settings;
    }

    private NetworkDirectory createNetworkDirectory(List<NodeSpec> firstNodes) {
        List<Organization> organizations = firstNodes.stream()
                .map(NodeSpec::organization)
                .map(name -> new Organization(
                        name, deployment.getOrganization(name).readAuthority().getCertificatePem()))
                .toList();
        List<Operator> operators = IntStream.range(0, topology.operators())
                .mapToObj(index -> new Operator(
                        NodeLayout.getOrganization(Role.GUARANTOR, index),
                        deployment.readOperatorKey(index).getPublicKey(),
                        listEndpoints(Role.GUARANTOR, index)))
                .toList();
        List<Committee> committees = IntStream.range(0, topology.committees())
                .mapToObj(id -> new Committee(
                        id,
                        topology.listCommitteeOperators(id).stream()
                                .map(index -> operators.get(index).key())
                                .toList(),
                        topology.threshold()))
                .toList();
        List<LedgerPartition> partitions = IntStream.range(0, topology.ledgerPartitions())
                .mapToObj(index -> listEndpoints(Role.LEDGER, index))
                .map(pair -> new LedgerPartition(pair.getFirst(), pair.size() > 1 ? pair.get(1) : null))
                .toList();
        List<GatewayGroup> gatewayGroups = IntStream.range(0, topology.gatewayGroups())
                .mapToObj(index -> new GatewayGroup(listEndpoints(Role.GATEWAY, index)))
                .toList();
        byte[] networkId = new byte[Hash.BYTES];
        networkIdSource.nextBytes(networkId);
        var parameters = topology.createParameters(
                NetworkId.fromHex(HexFormat.of().formatHex(networkId)),
                deployment
                        .getOrganization(Deployment.LEDGER_ORGANIZATION)
                        .readSigningKey()
                        .getPublicKey(),
                deployment.readIssuerKey().getPublicKey(),
                System.currentTimeMillis());
        return new NetworkDirectory(
                parameters, organizations, operators, committees, partitions, gatewayGroups, createWatchtowerGroups());
    }

    /** Forms pairs; the last group takes an odd one. */
    private List<WatchtowerGroup> createWatchtowerGroups() {
        List<Endpoint> all = deployment.listNodes(Role.WATCHTOWER).stream()
                .map(NodeSpec::toEndpoint)
                .toList();
        int groupCount = Math.max(1, all.size() / 2);
        return IntStream.range(0, groupCount)
                .mapToObj(index -> new WatchtowerGroup(
                        all.subList(2 * index, index == groupCount - 1 ? all.size() : 2 * index + 2)))
                .toList();
    }

    private List<Endpoint> listEndpoints(Role role, int group) {
        return deployment.listNodes(role, group).stream()
                .map(NodeSpec::toEndpoint)
                .toList();
    }

    private static void applyInParallel(List<NodeSpec> nodes, NodeAction action) throws IOException {
        KeyReader keyReader = KeyReader.getCurrent();
        try {
            nodes.parallelStream()
                    .forEach(node -> keyReader.callAsCurrent(() -> {
                        try {
                            action.apply(node);
                            return node;
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    }));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }
}
