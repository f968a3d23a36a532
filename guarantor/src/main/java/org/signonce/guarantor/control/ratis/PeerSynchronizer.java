package org.signonce.guarantor.control.ratis;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's duties besides consensus. It sends the committed map to every node, because most nodes are not voters
 * and a voter learns of a commit only with the next heartbeat. From the replies it replaces voters that are lost.
 */
final class PeerSynchronizer {
    /** Carries a committed map, or null if the node is known to have it. */
    record Request(@Nullable ShardMap map) implements Encodable {
        static Request readFrom(ByteReader reader) {
            return new Request(reader.readOptional(ShardMap::readFrom));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeOptional(map);
        }
    }

    record Response(Voter peer, long mapVersion) implements Encodable {
        static Response readFrom(ByteReader reader) {
            return new Response(Voter.readFrom(reader), reader.readLong());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(peer).writeLong(mapVersion);
        }
    }

    static final Method<Request, Response> SYNCHRONIZE = new Method<>(
            204,
            "shard_map.synchronize",
            Access.SAME_ORGANIZATION,
            Codec.of(Request::readFrom),
            Codec.of(Response::readFrom));

    private static final Logger LOG = LoggerFactory.getLogger(PeerSynchronizer.class);
    private static final EncodedRequest<Response> EMPTY_REQUEST = EncodedRequest.of(SYNCHRONIZE, new Request(null));
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private static final class NodeState {
        private @Nullable Response lastResponse;
        private long lastResponseMillis;
        private boolean callPending;

        NodeState(long nowMillis) {
            lastResponseMillis = nowMillis;
        }
    }

    private final Environment environment;
    private final RaftRegister register;
    private final Lineage lineage;
    private final Duration voterTimeout;
    private final Map<String, NodeState> nodes = new TreeMap<>();
    private @Nullable ShardMap map;
    private EncodedRequest<Response> mapRequest = EMPTY_REQUEST;
    private boolean changePending;

    PeerSynchronizer(Environment environment, RaftRegister register, Lineage lineage, Duration voterTimeout) {
        this.environment = environment;
        this.register = register;
        this.lineage = lineage;
        this.voterTimeout = voterTimeout;
    }

    /** Forgets all observations, which are stale once another node has led. */
    void reset() {
        nodes.clear();
    }

    void publishMap(ShardMap committed) {
        if (map == null || map.version() != committed.version()) {
            mapRequest = EncodedRequest.of(SYNCHRONIZE, new Request(committed));
        }
        map = committed;
        nodes.keySet()
                .retainAll(committed.nodes().stream().map(NodeEntry::nodeId).toList());
        committed.nodes().forEach(node -> synchronizeNode(node, committed));
    }

    List<Voter> listReachablePeers() {
        return nodes.values().stream()
                .map(state -> state.lastResponse)
                .filter(Objects::nonNull)
                .map(Response::peer)
                .toList();
    }

    void repairVoters(ShardMap committed) {
        if (changePending) {
            return;
        }
        List<Voter> voters = register.listVoters();
        VoterPolicy.chooseNextVoters(voters, listReachablePeers(), findExcludedNodeIds(committed, voters))
                .ifPresent(next -> {
                    changePending = true;
                    register.replaceVoters(voters, next, result -> {
                        changePending = false;
                        LOG.info("Changing the voters from {} to {}: {}", voters, next, result.map(_ -> "done"));
                    });
                });
    }

    private Set<String> findExcludedNodeIds(ShardMap committed, List<Voter> voters) {
        Set<String> excluded = new HashSet<>();
        voters.stream().map(Voter::nodeId).filter(id -> !nodes.containsKey(id)).forEach(excluded::add);
        committed.nodes().stream().filter(NodeEntry::draining).forEach(node -> excluded.add(node.nodeId()));
        nodes.forEach((nodeId, state) -> {
            if (environment.getMonotonicMillis() - state.lastResponseMillis > voterTimeout.toMillis()) {
                excluded.add(nodeId);
            }
        });
        return excluded;
    }

    private void synchronizeNode(NodeEntry node, ShardMap committed) {
        NodeState state = nodes.computeIfAbsent(node.nodeId(), _ -> new NodeState(environment.getMonotonicMillis()));
        if (state.callPending) {
            return;
        }
        state.callPending = true;
        if (lineage.getId() == Lineage.ORIGINAL_ID) {
            sendMap(node, state, committed);
            return;
        }
        environment.getNetwork().call(node.endpoint(), Lineage.JOIN, lineage.getId(), CALL_TIMEOUT, result -> {
            if (result instanceof CallResult.Success) {
                sendMap(node, state, committed);
            } else {
                state.callPending = false;
                state.lastResponse = null;
            }
        });
    }

    private void sendMap(NodeEntry node, NodeState state, ShardMap committed) {
        boolean isCurrent = state.lastResponse != null && state.lastResponse.mapVersion() >= committed.version();
        EncodedRequest<Response> request = isCurrent ? EMPTY_REQUEST : mapRequest;
        environment.getNetwork().call(node.endpoint(), request, CALL_TIMEOUT, result -> {
            state.callPending = false;
            state.lastResponse = null;
            if (result instanceof CallResult.Success<Response>(Response response)
                    && response.peer().nodeId().equals(node.nodeId())) {
                state.lastResponse = response;
                state.lastResponseMillis = environment.getMonotonicMillis();
                if (map != null && response.mapVersion() < map.version()) {
                    synchronizeNode(node, map);
                }
            }
        });
    }
}
