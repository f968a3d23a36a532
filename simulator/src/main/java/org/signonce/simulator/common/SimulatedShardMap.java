package org.signonce.simulator.common;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.Leadership;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.simulated.Simulation;

/**
 * An operator's shard map as a linearizable register on a machine that never fails. Nodes reach it through the simulated
 * network, so updates are lost, delayed and duplicated, and a node that is cut off keeps a stale map and may still
 * believe that it leads.
 */
public final class SimulatedShardMap {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration POLL_DURATION = Duration.ofMillis(500);
    private static final long LEADER_TIMEOUT_MILLIS = 1_200;
    private static final Codec<Boolean> BOOLEAN = new Codec<>(ByteWriter::writeBoolean, ByteReader::readBoolean);
    private static final Method<Empty, ShardMap> READ =
            new Method<>(990, "map.read", Access.SAME_ORGANIZATION, Empty.CODEC, ShardMap.CODEC);
    private static final Method<ShardMap, Boolean> COMPARE_AND_SET =
            new Method<>(991, "map.compare_and_set", Access.SAME_ORGANIZATION, ShardMap.CODEC, BOOLEAN);

    /** Waits briefly for a map that is newer than the caller's, and tells the caller who leads. */
    private static final Method<Poll, Update> POLL = new Method<>(
            992,
            "map.poll",
            Access.SAME_ORGANIZATION,
            new Codec<>(
                    (writer, poll) -> writer.writeString(poll.nodeId()).writeVarint(poll.version()),
                    reader -> new Poll(readNodeId(reader), reader.readVarint())),
            new Codec<>(
                    (writer, update) -> writer.write(update.map())
                            .writeBoolean(update.isLeader())
                            .writeString(update.leaderNodeId()),
                    reader -> new Update(ShardMap.readFrom(reader), reader.readBoolean(), readNodeId(reader))));

    /** Makes the named node the leader at its next poll, if the caller leads. */
    private static final Method<String, Empty> TRANSFER = new Method<>(
            993,
            "map.transfer",
            Access.SAME_ORGANIZATION,
            new Codec<>(ByteWriter::writeString, SimulatedShardMap::readNodeId),
            Empty.CODEC);

    private record Poll(String nodeId, long version) {}

    private record Update(ShardMap map, boolean isLeader, String leaderNodeId) {}

    private final Endpoint endpoint;
    private final Environment server;
    private final List<Runnable> pendingPolls = new ArrayList<>();
    private ShardMap map;
    private String leaderNodeId = "";
    private String successorNodeId = "";
    private long leaderConnectionId = -1;
    private long leaderDeadlineMillis = Long.MIN_VALUE;

    public SimulatedShardMap(Simulation simulation, String organization, ShardMap genesis) {
        this.endpoint = new Endpoint(organization, "shard-map", 7000);
        this.server = simulation.addMachine(endpoint).boot();
        this.map = genesis;
        server.getNetwork().register(READ, (_, _, responder) -> responder.respond(map));
        server.getNetwork().register(COMPARE_AND_SET, (_, next, responder) -> responder.respond(storeIfNext(next)));
        server.getNetwork()
                .register(POLL, (caller, poll, responder) -> handlePoll(caller.connectionId(), poll, responder));
        server.getNetwork().register(TRANSFER, (caller, nodeId, responder) -> {
            if (caller.connectionId() == leaderConnectionId) {
                successorNodeId = nodeId;
                List.copyOf(pendingPolls).forEach(Runnable::run);
            }
            responder.respond(Empty.INSTANCE);
        });
    }

    public String getLeaderNodeId() {
        return leaderNodeId;
    }

    /** Returns the committed map. */
    public Endpoint getEndpoint() {
        return endpoint;
    }

    public ShardMap getMap() {
        return map;
    }

    public Client createClient(Environment environment, String nodeId) {
        Client client = new Client(environment, nodeId);
        environment.execute(client::pollMap);
        return client;
    }

    private static String readNodeId(ByteReader reader) {
        return reader.readString("nodeId", reader.getRemaining());
    }

    private boolean storeIfNext(ShardMap next) {
        if (next.version() != map.version() + 1) {
            return false;
        }
        map = next;
        List.copyOf(pendingPolls).forEach(Runnable::run);
        return true;
    }

    private void handlePoll(long connectionId, Poll poll, Responder<Update> responder) {
        boolean isSuccessor = poll.nodeId().equals(successorNodeId);
        if (isSuccessor || connectionId == leaderConnectionId || server.getMonotonicMillis() > leaderDeadlineMillis) {
            leaderConnectionId = connectionId;
            leaderNodeId = poll.nodeId();
            leaderDeadlineMillis = server.getMonotonicMillis() + LEADER_TIMEOUT_MILLIS;
        }
        Runnable answer = () -> responder.respond(new Update(map, connectionId == leaderConnectionId, leaderNodeId));
        pendingPolls.add(answer);
        if (isSuccessor) {
            successorNodeId = "";
            List.copyOf(pendingPolls).forEach(Runnable::run);
        }
        server.schedule(poll.version() < map.version() ? Duration.ZERO : POLL_DURATION, () -> {
            pendingPolls.remove(answer);
            answer.run();
        });
    }

    /** One process's view of the register. */
    public final class Client implements ShardMapStore, Leadership {
        private final Environment environment;
        private final String nodeId;
        private final List<Consumer<ShardMap>> listeners = new ArrayList<>();
        private @Nullable ShardMap knownMap;
        private long knownVersion;
        private boolean isLeader;
        private @Nullable String knownLeaderNodeId;

        private Client(Environment environment, String nodeId) {
            this.nodeId = nodeId;
            this.environment = environment;
        }

        @Override
        public boolean isLeader() {
            return isLeader;
        }

        @Override
        public @Nullable String findLeaderNodeId() {
            return knownLeaderNodeId;
        }

        @Override
        public boolean tryTransferLeadership(List<String> candidateIds) {
            if (!candidateIds.isEmpty()) {
                environment.getNetwork().call(endpoint, TRANSFER, candidateIds.getFirst(), CALL_TIMEOUT, _ -> {});
            }
            return !candidateIds.isEmpty();
        }

        @Override
        public void read(Consumer<CallResult<ShardMap>> callback) {
            environment.getNetwork().call(endpoint, READ, Empty.INSTANCE, CALL_TIMEOUT, callback);
        }

        @Override
        public void compareAndSet(ShardMap next, Consumer<CallResult<Boolean>> callback) {
            environment.getNetwork().call(endpoint, COMPARE_AND_SET, next, CALL_TIMEOUT, callback);
        }

        @Override
        public void subscribe(Consumer<ShardMap> listener) {
            listeners.add(listener);
            ShardMap known = knownMap;
            if (known != null) {
                environment.execute(() -> listener.accept(known));
            }
        }

        private void pollMap() {
            environment.getNetwork().call(endpoint, POLL, new Poll(nodeId, knownVersion), CALL_TIMEOUT, result -> {
                if (result instanceof CallResult.Success<Update>(Update update)) {
                    isLeader = update.isLeader();
                    knownLeaderNodeId = update.leaderNodeId();
                    if (update.map().version() > knownVersion) {
                        knownVersion = update.map().version();
                        knownMap = update.map();
                        listeners.forEach(listener -> listener.accept(update.map()));
                    }
                }
                pollMap();
            });
        }
    }
}
