package org.signonce.cluster.node;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.Role;
import org.signonce.gateway.GatewayNode;
import org.signonce.guarantor.GuarantorNode;
import org.signonce.guarantor.control.ratis.RatisShardMapStore;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.ledger.LedgerNode;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.AccessPolicyReplica;
import org.signonce.runtime.access.AnnouncementRelay;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory.Operator;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.Storage;
import org.signonce.watchtower.WatchtowerNode;

/** Creates data directories. Nothing else does, so a node that starts without its volume cannot forget its history. */
public final class NodeInitializer {
    /** What an empty data directory may assume about the past. */
    public enum Mode {
        /** Nothing: the node catches up from its peers before it serves. Always safe. */
        JOIN,
        /** That the operator or ledger has never signed anything. */
        GENESIS,
        /** That the operator's shard map is lost. Every shard is closed until an administrator reopens it. */
        TOTAL_LOSS
    }

    private static final String IDENTITY_FILE = "identity.json";
    private static final int FORMAT_VERSION = 1;
    private static final int DEFAULT_SHARDS_PER_COMMITTEE = 1;

    /** Written last, so it marks a complete initialization. */
    private record Identity(int formatVersion, NetworkId networkId, String organization, String name, Role role) {}

    private NodeInitializer() {}

    public static void initialize(NodeContext context, Mode mode) throws IOException {
        initialize(context, mode, Map.of());
    }

    /** {@code addressesByName} are the nodes of a new shard map; if it is empty, those of the network directory are. */
    public static void initialize(NodeContext context, Mode mode, Map<String, String> addressesByName)
            throws IOException {
        if (mode == Mode.TOTAL_LOSS && context.config().role() != Role.GUARANTOR) {
            throw new IllegalArgumentException("only a guarantor can be initialized after a total loss");
        }
        if (context.config().dataDirectory().startsWith("~")) {
            throw new IllegalArgumentException(
                    "data_directory %s starts with ~, which only a shell expands; write the whole path"
                            .formatted(context.config().dataDirectory()));
        }
        Path dataDirectory = context.getDataDirectory();
        context.validateFiles();
        requireEmpty(dataDirectory);
        if (context.config().role() == Role.GUARANTOR && mode != Mode.JOIN) {
            // A refusal must leave the data directory empty.
            var _ = createGenesisMap(context, addressesByName);
        }
        try (ProductionEnvironment environment = ProductionEnvironment.builder(
                        context.config().name(),
                        context.directory().parameters().networkId())
                .createDataDirectory(dataDirectory)
                .build()) {
            environment.<Boolean>await(
                    done -> initializeRole(context, mode, addressesByName, environment, () -> done.accept(true)));
            Json.write(dataDirectory.resolve(IDENTITY_FILE), createIdentity(context));
        }
    }

    /** Throws unless the data directory was initialized, completely, for this node of this network. */
    public static void requireInitialized(NodeContext context) {
        Path file = context.getDataDirectory().resolve(IDENTITY_FILE);
        if (!Files.exists(file)) {
            throw new ConfigException(
                    "data directory %s is not initialized. Mount its volume or, if the disk is lost, run 'signonce init'"
                            .formatted(context.getDataDirectory()),
                    null);
        }
        Identity found = Json.read(file, Identity.class);
        Identity expected = createIdentity(context);
        if (!found.equals(expected)) {
            throw new ConfigException("%s belongs to %s, expected %s".formatted(file, found, expected), null);
        }
    }

    private static void initializeRole(
            NodeContext context,
            Mode mode,
            Map<String, String> addressesByName,
            Environment environment,
            Runnable onDurable) {
        Storage storage = environment.getStorage();
        AccessPolicyReplica.initialize(
                storage, context.directory(), context.config().role() == Role.LEDGER && mode == Mode.GENESIS);
        if (mode != Mode.GENESIS
                && List.of(Role.GUARANTOR, Role.GATEWAY)
                        .contains(context.config().role())) {
            AnnouncementRelay.initializeReplacement(storage);
        }
        switch (context.config().role()) {
            case LEDGER -> {
                if (mode == Mode.GENESIS) {
                    LedgerNode.initialize(storage, context.directory(), context.getEndpoint(), onDurable);
                } else {
                    LedgerNode.initializeReplacement(storage, onDurable);
                }
                return;
            }
            case GUARANTOR -> initializeGuarantor(context, mode, addressesByName, environment);
            case GATEWAY -> GatewayNode.initialize(storage);
            case WATCHTOWER -> WatchtowerNode.initialize(storage);
        }
        onDurable.run();
    }

    private static void initializeGuarantor(
            NodeContext context, Mode mode, Map<String, String> addressesByName, Environment environment) {
        Storage storage = environment.getStorage();
        switch (mode) {
            case JOIN -> RatisShardMapStore.initializeJoining(storage, environment.getRandom());
            case GENESIS -> RatisShardMapStore.initializeGenesis(storage, createGenesisMap(context, addressesByName));
            case TOTAL_LOSS ->
                RatisShardMapStore.initializeRecovery(
                        storage,
                        createGenesisMap(context, addressesByName).withAllShardsLost(environment.getWallMillis()),
                        context.config().name(),
                        environment.getRandom());
        }

        GuarantorNode.initialize(storage);
    }

    private static ShardMap createGenesisMap(NodeContext context, Map<String, String> addressesByName) {
        Endpoint self = context.getEndpoint();
        List<Endpoint> seeds = context.directory()
                .findOperator(self.organization())
                .map(Operator::seedEndpoints)
                .orElse(List.of());
        List<NodeEntry> nodes = !addressesByName.isEmpty()
                ? new TreeMap<>(addressesByName)
                        .entrySet().stream()
                                .map(entry -> new NodeEntry(
                                        entry.getKey(), Endpoint.of(self.organization(), entry.getValue()), false))
                                .toList()
                : IntStream.range(0, seeds.size())
                        .mapToObj(index -> new NodeEntry(
                                NodeLayout.getNodeName(self.organization(), index), seeds.get(index), false))
                        .toList();
        if (!nodes.contains(new NodeEntry(context.config().name(), self, false))) {
            throw new IllegalArgumentException(
                    "%s at %s is not one of the operator's first nodes %s, so it can only join; after a total loss, pass --nodes"
                            .formatted(context.config().name(), self, nodes));
        }
        int shardCount =
                Objects.requireNonNullElse(context.config().shardsPerCommittee(), DEFAULT_SHARDS_PER_COMMITTEE);
        List<Integer> committeeIds = context.listCommitteeIds();
        return ShardMap.createGenesis(
                nodes, committeeIds, shardCount, context.directory().listLaneBoundaries(committeeIds));
    }

    private static Identity createIdentity(NodeContext context) {
        return new Identity(
                FORMAT_VERSION,
                context.directory().parameters().networkId(),
                context.identity().getOrganization(),
                context.config().name(),
                context.config().role());
    }

    private static void requireEmpty(Path dataDirectory) throws IOException {
        if (!Files.exists(dataDirectory)) {
            return;
        }
        try (Stream<Path> entries = Files.list(dataDirectory)) {
            if (entries.anyMatch(entry -> !entry.endsWith("lost+found"))) {
                throw new FileAlreadyExistsException(
                        dataDirectory.toString(), null, "the data directory is not empty, and init never overwrites");
            }
        }
    }
}
