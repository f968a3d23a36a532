package org.signonce.systemtests;

import static org.signonce.systemtests.ClusterExtension.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.cluster.Directories;
import org.signonce.cluster.local.PortReservation;
import org.signonce.guarantor.control.ratis.GrowthWitnesses;
import org.signonce.guarantor.control.ratis.RaftSettings;
import org.signonce.guarantor.control.ratis.RatisShardMapStore;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.access.GrowthRegistry;
import org.signonce.runtime.production.EnvironmentBuilder;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.testkit.fault.process.ForwardingEnvironment;

/** The Ratis peers of one operator in this JVM, on real sockets and files. */
final class ShardMapGroup implements AutoCloseable {
    static final int SNAPSHOT_INTERVAL_ENTRIES = 16;

    private static final String ORGANIZATION = "operator";
    private static final NetworkId NETWORK_ID = NetworkId.fromHex("ab".repeat(32));
    private static final RaftSettings SETTINGS =
            new RaftSettings(Duration.ofMillis(500), Duration.ofSeconds(3), SNAPSHOT_INTERVAL_ENTRIES);

    record Peer(
            ProductionEnvironment environment,
            RatisShardMapStore store,
            AtomicLong learnedVersion,
            RaftCallRecorder calls) {
        CallResult<ShardMap> read() {
            return environment.await(store::read);
        }

        CallResult<Boolean> compareAndSet(ShardMap next) {
            return environment.await(callback -> store.compareAndSet(next, callback));
        }
    }

    private final CertificateAuthority authority = CertificateAuthority.generate(ORGANIZATION);
    private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
    private final Path directory;
    private final PortReservation ports;
    private final List<NodeEntry> nodes;

    private final ProductionEnvironment announcer;
    private final Endpoint announcementSource;
    private volatile boolean isAnnounced = true;

    ShardMapGroup(Path directory, int nodeCount) throws IOException {
        this(directory, nodeCount, nodeCount);
    }

    /** Initializes and announces {@code nodeCount} nodes, and starts none. The first map has {@code genesisCount} of them. */
    ShardMapGroup(Path directory, int nodeCount, int genesisCount) throws IOException {
        this.directory = directory;
        ports = PortReservation.reserve(nodeCount, 1);
        nodes = IntStream.range(0, nodeCount)
                .mapToObj(index -> new NodeEntry(
                        "n" + index, new Endpoint(ORGANIZATION, "127.0.0.1", ports.getFirstPort(index, 1)), false))
                .toList();
        ShardMap genesis = ShardMap.createGenesis(nodes.subList(0, genesisCount), List.of(0), 2);
        for (int index = 0; index < nodeCount; index++) {
            try (ProductionEnvironment environment = createBuilder(index).build()) {
                environment.runOnLoop(() -> RatisShardMapStore.initializeGenesis(environment.getStorage(), genesis));
            }
            if (index >= genesisCount) {
                replaceDisk(index);
            }
        }
        SigningKey votingKey = SigningKey.generate(new Random(1));
        List<String> addresses =
                nodes.stream().map(node -> node.endpoint().toAddress()).toList();
        var operator =
                new OperatorRecord(votingKey.getPublicKey(), ORGANIZATION, authority.getCertificatePem(), addresses);
        var announcement = OperatorAnnouncement.sign(NETWORK_ID, 1, operator, List.of(), votingKey);
        announcer = ProductionEnvironment.builder("announcer", NETWORK_ID)
                .setIdentity(authority.issue("announcer"))
                .trustOrganization(ORGANIZATION, authority.getCertificatePem())
                .createDataDirectory(directory.resolve("announcer"))
                .build();
        announcer.runOnLoop(() -> new GrowthRegistry(announcer).start(NETWORK_ID));
        announcer.runOnLoop(() -> announcer
                .getNetwork()
                .register(
                        AccessMethods.GET_ANNOUNCEMENTS,
                        (_, _, responder) -> responder.respond(isAnnounced ? List.of(announcement) : List.of())));
        announcementSource = new Endpoint(ORGANIZATION, "127.0.0.1", announcer.listen("127.0.0.1", 0));
    }

    void startNodes(int... indexes) {
        for (int index : indexes) {
            ProductionEnvironment environment = createBuilder(index)
                    .setIdentity(authority.issue("n" + index))
                    .trustOrganization(ORGANIZATION, authority.getCertificatePem())
                    .build();
            NodeEntry node = nodes.get(index);
            var learnedVersion = new AtomicLong();
            var calls = new RaftCallRecorder(environment.getNetwork());
            var recordedEnvironment = new ForwardingEnvironment(environment) {
                @Override
                public Network getNetwork() {
                    return calls;
                }
            };
            RatisShardMapStore store = environment.callOnLoop(() -> new RatisShardMapStore(
                    recordedEnvironment,
                    NETWORK_ID,
                    node,
                    getDataDirectory(index),
                    SETTINGS,
                    new GrowthWitnesses(List.of(announcementSource), List.of())));
            environment.runOnLoop(() -> {
                store.subscribe(map -> learnedVersion.set(map.version()));
                store.start();
            });
            environment.listen(node.endpoint().host(), node.endpoint().port());
            peers.put(index, new Peer(environment, store, learnedVersion, calls));
        }
    }

    void stopNodes(int... indexes) {
        for (int index : indexes) {
            Peer peer = peers.remove(index);
            peer.store().close();
            peer.environment().close();
        }
    }

    void waitForGrowthReport() throws Exception {
        waitUntil(
                "the leader reports the growth",
                () -> !announcer.getStorage().listSnapshots().isEmpty());
    }

    void withdrawAnnouncement() {
        isAnnounced = false;
    }

    List<NodeEntry> getNodes() {
        return nodes;
    }

    Peer getPeer(int index) {
        return peers.get(index);
    }

    Optional<Peer> findLeader() {
        return peers.values().stream()
                .filter(peer -> peer.environment().callOnLoop(peer.store()::isLeader))
                .findFirst();
    }

    /** Reads the map from whichever peer leads. */
    ShardMap readMap() throws Exception {
        var map = new AtomicReference<ShardMap>();
        waitUntil("a leader answers a read", () -> {
            if (findLeader().map(Peer::read).orElse(null) instanceof CallResult.Success<ShardMap>(ShardMap value)) {
                map.set(value);
            }
            return map.get() != null;
        });
        return map.get();
    }

    /** Commits {@code count} new versions and returns the last one. */
    long commitUpdates(int count) throws Exception {
        ShardMap map = readMap();
        long expectedVersion = map.version() + count;
        while (map.version() < expectedVersion) {
            ShardMap next = map.withNodes(map.nodes());
            findLeader().ifPresent(leader -> leader.compareAndSet(next));
            map = readMap();
        }
        return map.version();
    }

    void waitForVoters(int... indexes) throws Exception {
        readMap();
        List<String> expected = IntStream.of(indexes)
                .mapToObj(index -> getPeer(index).store().getPeerId())
                .sorted()
                .toList();
        waitUntil(
                "the voters are " + expected,
                () -> IntStream.of(indexes)
                        .allMatch(index -> getPeer(index).store().listVoterIds().equals(expected)));
        commitUpdates(1);
    }

    Path getDataDirectory(int index) {
        return directory.resolve("n" + index);
    }

    void backUpDisk(int index) throws IOException {
        Path source = getDataDirectory(index);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, directory.resolve("backup").resolve(source.relativize(path)));
            }
        }
    }

    void restoreDisk(int index) throws IOException {
        Directories.deleteRecursively(getDataDirectory(index));
        Files.move(directory.resolve("backup"), getDataDirectory(index));
    }

    void initializeAfterTotalLoss(int... indexes) throws IOException {
        initializeAfterTotalLoss(nodes, indexes);
    }

    void initializeAfterTotalLoss(List<NodeEntry> firstNodes, int... indexes) throws IOException {
        ShardMap map = ShardMap.createGenesis(firstNodes, List.of(0), 2).withAllShardsLost(System.currentTimeMillis());
        for (int index : indexes) {
            Directories.deleteRecursively(getDataDirectory(index));
            try (ProductionEnvironment environment = createBuilder(index).build()) {
                environment.runOnLoop(() -> RatisShardMapStore.initializeRecovery(
                        environment.getStorage(), map, "n" + index, environment.getRandom()));
            }
        }
    }

    void replaceDisk(int index) throws IOException {
        Directories.deleteRecursively(getDataDirectory(index));
        try (ProductionEnvironment environment = createBuilder(index).build()) {
            environment.runOnLoop(
                    () -> RatisShardMapStore.initializeJoining(environment.getStorage(), environment.getRandom()));
        }
    }

    private EnvironmentBuilder createBuilder(int index) {
        return ProductionEnvironment.builder("n" + index, NETWORK_ID).createDataDirectory(getDataDirectory(index));
    }

    @Override
    public void close() throws IOException {
        List.copyOf(peers.keySet()).forEach(this::stopNodes);
        announcer.close();
        ports.close();
    }
}
