package org.signonce.guarantor.control.ratis;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.control.ratis.RegisterStateMachine.Outcome;
import org.signonce.guarantor.control.ratis.RegisterStateMachine.Value;
import org.signonce.guarantor.map.Leadership;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's shard map in embedded Apache Ratis. Reads and updates succeed only on the leader; subscribers on every
 * node receive committed maps. All methods except {@link #close} are called on the event loop.
 */
public final class RatisShardMapStore implements ShardMapStore, Leadership, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisShardMapStore.class);
    private static final String DIRECTORY_NAME = "shard-map";
    private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

    private final Environment environment;
    private final NetworkId networkId;
    private final PeerIdentity identity;
    private final Voter self;
    private final RaftRegister register;
    private final PeerSynchronizer synchronizer;
    private final Lineage lineage;
    private final SoleVoterCheck soleVoterCheck;
    private final GrowthReporter growthReporter;
    private final List<Consumer<ShardMap>> listeners = new ArrayList<>();
    private final LogStallDetector stallDetector = new LogStallDetector();
    private @Nullable ShardMap latestMap;

    /** Opens the store of an initialized {@code dataDirectory}, which also holds the environment's storage. */
    public RatisShardMapStore(
            Environment environment,
            NetworkId networkId,
            NodeEntry node,
            Path dataDirectory,
            RaftSettings settings,
            GrowthWitnesses witnesses) {
        this.environment = environment;
        this.networkId = networkId;
        identity = PeerIdentity.load(environment.getStorage(), networkId);
        self = new Voter(node.nodeId(), identity.diskId(), node.endpoint().toAddress());
        String groupName = networkId + "/" + node.endpoint().organization();
        var directory = new RaftDirectory(
                dataDirectory.resolve(DIRECTORY_NAME),
                UUID.nameUUIDFromBytes(groupName.getBytes(StandardCharsets.UTF_8)));
        register = new RaftRegister(
                environment,
                node.endpoint(),
                directory,
                settings,
                self,
                identity.listGenesisVoters(self),
                value -> learnMap(decodeMap(value)));
        lineage = new Lineage(environment, identity);
        synchronizer = new PeerSynchronizer(environment, register, lineage, settings.voterTimeout());
        List<Endpoint> firstPeers = Stream.ofNullable(identity.genesisMap())
                .flatMap(map -> map.nodes().stream())
                .filter(entry -> !entry.nodeId().equals(node.nodeId()))
                .map(NodeEntry::endpoint)
                .toList();
        soleVoterCheck = new SoleVoterCheck(environment, node.endpoint(), witnesses, lineage, firstPeers);
        growthReporter = new GrowthReporter(environment, node.endpoint().organization(), witnesses);
    }

    /** Prepares a node of a new operator. Its first four nodes are the voters, and all get the same map. */
    public static void initializeGenesis(Storage storage, ShardMap genesisMap) {
        new PeerIdentity(Voter.GENESIS_DISK_ID, genesisMap, Lineage.ORIGINAL_ID).save(storage);
    }

    /** Prepares a new or replaced disk, which takes no part in consensus until the leader adds it. */
    public static void initializeJoining(Storage storage, RandomGenerator random) {
        new PeerIdentity(random.nextLong(1, Long.MAX_VALUE), null, Lineage.ORIGINAL_ID).save(storage);
    }

    /**
     * Prepares a node after the loss of the shard map. The first node of {@code map} starts a new lineage, and the others
     * join it. So no peer has an ID that a disk from before the loss could address.
     */
    public static void initializeRecovery(Storage storage, ShardMap map, String nodeId, RandomGenerator random) {
        if (map.nodes().getFirst().nodeId().equals(nodeId)) {
            new PeerIdentity(random.nextLong(1, Long.MAX_VALUE), map, map.version()).save(storage);
        } else {
            initializeJoining(storage, random);
        }
    }

    public void start() {
        environment.getNetwork().register(PeerSynchronizer.SYNCHRONIZE, (caller, request, responder) -> {
            if (request.map() != null) {
                learnMap(request.map());
            }
            responder.respond(new PeerSynchronizer.Response(self, latestMap == null ? 0 : latestMap.version()));
        });
        environment
                .getNetwork()
                .register(
                        SoleVoterCheck.COUNT_VOTERS,
                        (_, _, responder) -> register.countVoters(result -> result.sendTo(responder)));
        lineage.start(register);
        register.start();
        tick();
    }

    /** Hands over leadership, so that the other nodes need not wait for an election timeout, and closes Ratis. */
    public void stop(Runnable onStopped) {
        Optional<Voter> successor = findSuccessor();
        if (isLeader() && successor.isPresent()) {
            register.transferLeadership(successor.get(), _ -> register.stop(onStopped));
        } else {
            register.stop(onStopped);
        }
    }

    /** Ends Ratis's threads. Blocks, and may be called from any thread. */
    @Override
    public void close() {
        register.close();
    }

    @Override
    public boolean isLeader() {
        return register.isLeader() && findUnreadyReason() == null;
    }

    /** Returns why this node's copy of the map may be outdated although it needs no other vote, or null. */
    public @Nullable String findUnreadyReason() {
        return register.isSoleVoter() ? soleVoterCheck.findObstacle() : null;
    }

    @Override
    public @Nullable String findLeaderNodeId() {
        return register.findLeader().map(Voter::nodeId).orElse(null);
    }

    @Override
    public boolean tryTransferLeadership(List<String> candidateIds) {
        Optional<Voter> successor = candidateIds.stream()
                .flatMap(nodeId ->
                        streamSuccessors().filter(peer -> peer.nodeId().equals(nodeId)))
                .findFirst();
        successor.ifPresent(voter -> register.transferLeadership(
                voter,
                result -> LOG.info("Transferring the leadership to {}: {}", voter.nodeId(), result.map(_ -> "done"))));
        return successor.isPresent();
    }

    /** Returns the peer IDs of the committed voters, as far as this node knows. */
    public List<String> listVoterIds() {
        return register.listCommittedVoters().stream()
                .map(Voter::getPeerId)
                .sorted()
                .toList();
    }

    /** Returns this node's address among the current or the first voters, or its configured one if it is in neither. */
    public String getRecordedAddress() {
        return Stream.concat(register.listVoters().stream(), identity.listGenesisVoters(self).stream())
                .filter(voter -> voter.nodeId().equals(self.nodeId()))
                .findFirst()
                .orElse(self)
                .address();
    }

    public String getPeerId() {
        return self.getPeerId();
    }

    @Override
    public void read(Consumer<CallResult<ShardMap>> callback) {
        register.propose(Value.EMPTY, result -> {
            ShardMap genesisMap = identity.genesisMap();
            if (!(result instanceof CallResult.Success<Outcome>(Outcome outcome))
                    || outcome.value().version() > 0) {
                callback.accept(result.map(current -> decodeMap(current.value())));
            } else if (genesisMap != null) {
                register.propose(
                        encodeMap(genesisMap),
                        first -> callback.accept(first.map(current -> decodeMap(current.value()))));
            } else {
                callback.accept(new CallResult.Failure<>(ErrorCode.UNAVAILABLE, "the shard map has no first version"));
            }
        });
    }

    @Override
    public void compareAndSet(ShardMap next, Consumer<CallResult<Boolean>> callback) {
        if (!isLeader()) {
            environment.execute(() -> callback.accept(
                    new CallResult.Failure<>(ErrorCode.UNAVAILABLE, "this node does not lead the shard map")));
            return;
        }
        register.propose(encodeMap(next), result -> callback.accept(result.map(Outcome::stored)));
    }

    @Override
    public void subscribe(Consumer<ShardMap> listener) {
        listeners.add(listener);
        ShardMap known = latestMap;
        if (known != null) {
            environment.execute(() -> listener.accept(known));
        }
    }

    private void tick() {
        environment.schedule(TICK_INTERVAL, this::tick);
        if (findUnreadyReason() != null) {
            soleVoterCheck.pollNodes();
        }
        if (!isLeader()) {
            synchronizer.reset();
        } else if (latestMap != null) {
            synchronizer.publishMap(latestMap);
            synchronizer.repairVoters(latestMap);
            probeLog();
        }
    }

    /**
     * Appends an empty entry. Ratis's heartbeats neither resend entries to a voter whose disk was rolled back, nor stop when
     * the leader's own disk stalls.
     */
    private void probeLog() {
        if (stallDetector.countTick()) {
            boolean hasGrown = register.listVoters().size() > 1
                    && identity.listGenesisVoters(self).size() <= 1;
            register.propose(Value.EMPTY, result -> {
                stallDetector.finishProbe(result instanceof CallResult.Success);
                // The entry follows the change of the voters in the log, so that is committed too.
                if (hasGrown && result instanceof CallResult.Success) {
                    growthReporter.sendDueReports(lineage.getId());
                }
            });
        } else if (stallDetector.isStalled()) {
            findSuccessor()
                    .ifPresent(successor -> register.transferLeadership(
                            successor,
                            result -> LOG.warn(
                                    "The shard map's log is stalled; transferring the leadership to {}: {}",
                                    successor.nodeId(),
                                    result.map(_ -> "done"))));
        }
    }

    private Optional<Voter> findSuccessor() {
        return streamSuccessors().findFirst();
    }

    private Stream<Voter> streamSuccessors() {
        return synchronizer.listReachablePeers().stream()
                .filter(peer -> !peer.equals(self) && register.listVoters().contains(peer));
    }

    private void learnMap(ShardMap map) {
        if (latestMap != null && map.version() <= latestMap.version()) {
            return;
        }
        latestMap = map;
        if (isLeader()) {
            synchronizer.publishMap(map);
        }
        listeners.forEach(listener -> listener.accept(map));
    }

    private static Value encodeMap(ShardMap map) {
        return new Value(map.version(), ShardMap.CODEC.encode(map));
    }

    private ShardMap decodeMap(Value value) {
        return ShardMap.CODEC.decode(networkId, value.content());
    }
}
