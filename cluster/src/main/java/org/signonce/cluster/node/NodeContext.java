package org.signonce.cluster.node;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.cluster.FileReloader;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.NodeConfig;
import org.signonce.cluster.Role;
import org.signonce.cluster.TokenFiles;
import org.signonce.gateway.AcquirerSecrets;
import org.signonce.gateway.GatewayNode;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.gateway.http.HttpGatewayNode;
import org.signonce.guarantor.GuarantorNode;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.control.ControllerConfig;
import org.signonce.guarantor.control.OperatorNode;
import org.signonce.guarantor.control.ratis.GrowthWitnesses;
import org.signonce.guarantor.control.ratis.RaftSettings;
import org.signonce.guarantor.control.ratis.RatisShardMapStore;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.ledger.LedgerConfig;
import org.signonce.ledger.LedgerNode;
import org.signonce.protocol.Committee;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.Node;
import org.signonce.runtime.access.AccessGuard;
import org.signonce.runtime.access.AccessPolicyReplica;
import org.signonce.runtime.access.AccessReplicas;
import org.signonce.runtime.access.AccessState;
import org.signonce.runtime.access.GrowthRegistry;
import org.signonce.runtime.access.LedgerFacts;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.EnvironmentBuilder;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.tls.TlsIdentity;
import org.signonce.watchtower.WatchtowerConfig;
import org.signonce.watchtower.WatchtowerNode;

/** A node's configuration together with the files that it names. */
public record NodeContext(Path configFile, NodeConfig config, NetworkDirectory directory, TlsIdentity identity) {
    /** More threads cost more wake-ups than they add capacity. See journal/decisions/io-threads.md. */
    private static final int GATEWAY_IO_THREADS =
            Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 3);

    /** With fewer operators, the hand-offs of a batch cost more than its TLS. See journal/decisions/wake-ups.md. */
    private static final int OPERATORS_PER_PEER_THREAD = 16;

    public static NodeContext load(Path configFile) {
        return load(configFile, Map.of());
    }

    public static NodeContext load(Path configFile, Map<String, Object> overrides) {
        Path file = configFile.toAbsolutePath();
        NodeConfig config = NodeConfig.read(file, overrides);
        return new NodeContext(
                file,
                config,
                NetworkDirectory.read(file.resolveSibling(config.networkFile())),
                TlsIdentity.read(file.resolveSibling(config.tlsFile())));
    }

    public Endpoint getEndpoint() {
        return Endpoint.of(identity.getOrganization(), config.address());
    }

    public Path getDataDirectory() {
        return configFile.resolveSibling(config.dataDirectory());
    }

    public SigningKey readSigningKey() {
        return KeyFiles.readSigningKey(
                configFile.resolveSibling(NodeConfig.requireKey("signing_key_file", config.signingKeyFile())));
    }

    /** Returns a builder of this node's environment; {@code name} labels its threads. */
    public EnvironmentBuilder createEnvironmentBuilder(String name) {
        EnvironmentBuilder builder = ProductionEnvironment.builder(name, directory)
                .setIdentity(identity)
                .openDataDirectory(getDataDirectory());
        return switch (config.role()) {
            case GATEWAY ->
                builder.setIoThreadCount(GATEWAY_IO_THREADS)
                        .setPeerThreadCount(computePeerThreadCount())
                        .serveOwnOrganizationOnEventLoop();
            case LEDGER -> builder.setPeerThreadCount(Math.min(1, computePeerThreadCount()));
            case GUARANTOR, WATCHTOWER -> builder;
        };
    }

    private int computePeerThreadCount() {
        return Math.min(
                directory.operators().size() / OPERATORS_PER_PEER_THREAD,
                Runtime.getRuntime().availableProcessors() / 2);
    }

    /** Creates the node on the event loop, recovers its state and listens. Blocks. */
    public Node startNode(
            ProductionEnvironment environment, BiFunction<NodeContext, ProductionEnvironment, Node> factory) {
        Node node = environment.callOnLoop(() -> factory.apply(this, environment));
        environment.runOnLoop(node::start);
        environment.runOnLoop(
                () -> new CertificateService(environment, configFile.resolveSibling(config.tlsFile())).start());
        if (node instanceof HttpGatewayNode gateway) {
            gateway.awaitListening();
        }
        environment.listen(getListenHost(), getEndpoint().port());
        return node;
    }

    /** Creates the configured role on {@code environment}, without starting it. */
    public Node createNode(ProductionEnvironment environment) {
        return createNode(environment, environment);
    }

    /** Creates the role on {@code environment}, which wraps {@code production}. Only the HTTP API uses the latter. */
    public Node createNode(ProductionEnvironment production, Environment environment) {
        Node node = switch (config.role()) {
            case GUARANTOR -> createGuarantor(environment);
            case LEDGER ->
                new LedgerNode(
                        environment,
                        readSettings(LedgerConfig.createDefault(), LedgerConfig.class),
                        directory,
                        readSigningKey(),
                        getEndpoint());
            case GATEWAY -> createGateway(production, environment);
            case WATCHTOWER ->
                new WatchtowerNode(
                        environment, readSettings(WatchtowerConfig.DEFAULTS, WatchtowerConfig.class), directory);
        };
        LedgerFacts facts = node instanceof LedgerNode ledger ? ledger.getFacts() : LedgerFacts.NONE;
        AccessState access;
        if (config.role() == Role.LEDGER || config.role() == Role.GUARANTOR) {
            access = AccessReplicas.start(environment, directory, getEndpoint(), facts, readSigningKey());
            production.serveAttestedCalls(readSigningKey(), findLedgerPartitionIndex());
        } else {
            access = AccessPolicyReplica.start(environment, directory, getEndpoint());
        }
        if (config.role() == Role.LEDGER || config.role() == Role.GATEWAY) {
            new GrowthRegistry(environment).start(directory.parameters().networkId());
        }
        production.installGuard(new AccessGuard(production, directory, identity.getOrganization(), access, facts));
        return node;
    }

    /** Throws if a section of the configuration or a key file is invalid. */
    public void validateFiles() {
        readControllerConfig();
        Object _ = switch (config.role()) {
            case GUARANTOR -> readSettings(GuarantorConfig.DEFAULTS, GuarantorConfig.class);
            case LEDGER -> readSettings(LedgerConfig.createDefault(), LedgerConfig.class);
            case GATEWAY -> readSettings(GatewayConfig.DEFAULTS, GatewayConfig.class);
            case WATCHTOWER -> readSettings(WatchtowerConfig.DEFAULTS, WatchtowerConfig.class);
        };
        if (config.role() != Role.WATCHTOWER) {
            readSigningKey();
        }
    }

    /** Returns the committees in which this node's operator is known to vote. */
    List<Integer> listCommitteeIds() {
        PublicKey operatorKey = readSigningKey().getPublicKey();
        Stream<Integer> genesisIds = directory.committees().stream()
                .filter(committee -> committee.operators().contains(operatorKey))
                .map(Committee::id);
        return Stream.concat(genesisIds, readControllerConfig().committeeIds().stream())
                .distinct()
                .toList();
    }

    /** Returns 0 for a node of another role. */
    private int findLedgerPartitionIndex() {
        List<NetworkDirectory.LedgerPartition> partitions = directory.ledgerPartitions();
        return IntStream.range(0, partitions.size())
                .filter(index -> getEndpoint().equals(partitions.get(index).primary())
                        || getEndpoint().equals(partitions.get(index).mirror()))
                .findFirst()
                .orElse(0);
    }

    private ControllerConfig readControllerConfig() {
        return NodeConfig.applySection(
                configFile + " controller", config.controller(), ControllerConfig.DEFAULTS, ControllerConfig.class);
    }

    private Node createGuarantor(Environment environment) {
        var self = new NodeEntry(config.name(), getEndpoint(), false);
        var witnesses = new GrowthWitnesses(
                directory.listLedgerNodes(),
                directory.gatewayGroups().stream()
                        .map(NetworkDirectory.GatewayGroup::members)
                        .toList());
        var store = new RatisShardMapStore(
                environment,
                directory.parameters().networkId(),
                self,
                getDataDirectory(),
                RaftSettings.DEFAULT,
                witnesses);
        GuarantorConfig settings = readSettings(GuarantorConfig.DEFAULTS, GuarantorConfig.class);
        var member = new GuarantorNode(environment, settings, directory, config.name(), readSigningKey(), store);
        new BondMonitor(environment, directory, readSigningKey().getPublicKey()).start();
        return new OperatorNode(
                environment,
                readControllerConfig(),
                self,
                listCommitteeIds(),
                directory.listLaneBoundaries(listCommitteeIds()),
                store,
                member);
    }

    private Node createGateway(ProductionEnvironment production, Environment environment) {
        Path secretFile =
                configFile.resolveSibling(NodeConfig.requireKey("token_secret_file", config.tokenSecretFile()));
        var reversalKey = new AtomicReference<>(readSigningKey());
        FileReloader.watchFile(production, this::readSigningKey, reversalKey::set);
        var secrets = new AcquirerSecrets(KeyFiles.readSecret(secretFile), reversalKey::get);
        GatewayConfig settings = readSettings(GatewayConfig.DEFAULTS, GatewayConfig.class);
        var gateway = new GatewayNode(environment, settings, directory, getEndpoint(), secrets);
        List<String> gatewayAddresses = directory.gatewayGroups().stream()
                .flatMap(group -> group.members().stream())
                .filter(member -> member.organization().equals(getEndpoint().organization()))
                .map(Endpoint::toAddress)
                .toList();
        GatewaySetup.serve(
                production,
                () -> new GatewaySetup(
                        settings, Objects.requireNonNull(reversalKey.get()).getPublicKey(), gatewayAddresses));
        var revocations = new KeyRevocationService(
                production, directory.parameters().networkId(), gateway.getTokenAuthority(), getDataDirectory());
        InetSocketAddress address =
                config.httpPort() == null ? null : new InetSocketAddress(getListenHost(), config.httpPort());
        var node = new HttpGatewayNode(production, gateway, directory, address, revocations::adoptRevocations);
        revocations.start(
                new TokenFiles(secretFile),
                KeyRevocationService.listGateways(directory, identity.getOrganization()).stream()
                        .filter(peer -> !peer.equals(getEndpoint()))
                        .toList(),
                node::mergeTable);
        return node;
    }

    private <T> T readSettings(T defaults, Class<T> type) {
        return NodeConfig.applySection(configFile + " settings", config.settings(), defaults, type);
    }

    private String getListenHost() {
        return Objects.requireNonNullElse(config.listenHost(), getEndpoint().host());
    }
}
