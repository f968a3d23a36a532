package org.signonce.guarantor.control;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.member.NodeStatus;
import org.signonce.guarantor.member.ReplicaStatus;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** The failure detector and load monitor of a controller. A wrong suspicion costs only a copy. */
final class NodeMonitor {
    private static final long RATE_WINDOW_MILLIS = 5_000;
    private static final long AVOIDANCE_MILLIS = 15_000;
    /** An operator that has cast no vote for this long is not asked for its delays. */
    private static final long IDLE_MILLIS = 2_000;
    /** A connection that breaks once is retried before the node counts as down. */
    private static final int MAX_CONNECTION_FAILURES = 2;

    private static final class NodeState {
        private @Nullable NodeStatus status;
        /** The map that the controller knew when it requested {@code status}. */
        private @Nullable ShardMap mapAtRequest;

        private boolean callPending;
        private boolean down;
        private int failureCount;
        private long avoidedUntilMillis = Long.MIN_VALUE;

        boolean isSuspected() {
            return callPending || down || failureCount > 0;
        }
    }

    private static final class ShardLoad {
        private long windowStartMillis;
        private long windowStartVotes = -1;
        private long votesPerSecond;
        private long lastUnstalledMillis;
    }

    private final Environment environment;
    private final ControllerConfig config;
    private final Map<String, NodeState> nodes = new TreeMap<>();
    private final Map<ShardId, ShardLoad> loads = new HashMap<>();
    private final Runnable onLivenessChange;
    private final SlowNodeDetector slowNodes;
    private long voteTotal;
    private long lastVoteMillis = Long.MIN_VALUE;
    private long lastChangeMillis;

    NodeMonitor(Environment environment, ControllerConfig config, Runnable onLivenessChange, Runnable onSlowNode) {
        this.slowNodes = new SlowNodeDetector(environment, config, onSlowNode);
        this.onLivenessChange = onLivenessChange;
        this.environment = environment;
        this.config = config;
        lastChangeMillis = environment.getMonotonicMillis();
    }

    void pollNodes(ShardMap map) {
        nodes.keySet().removeIf(nodeId -> map.findNode(nodeId).isEmpty());
        loads.keySet()
                .retainAll(map.shards().stream().map(ShardConfiguration::getId).toList());
        map.nodes().forEach(node -> pollNode(node, map));
        long previousVoteTotal = voteTotal;
        voteTotal = map.shards().stream()
                .flatMap(shard -> findPrimaryReplica(shard).stream())
                .mapToLong(ReplicaStatus::voteCount)
                .sum();
        if (voteTotal != previousVoteTotal) {
            lastVoteMillis = environment.getMonotonicMillis();
        }
        if (lastVoteMillis > environment.getMonotonicMillis() - IDLE_MILLIS) {
            map.nodes().stream().filter(node -> isUp(node.nodeId())).forEach(slowNodes::pollNode);
        }
    }

    SlowNodeDetector getSlowNodeDetector() {
        return slowNodes;
    }

    /**
     * Polls only the leader, and a former leader until it answers. If the leader fails, the failure timeout then runs
     * during the election and not after it.
     */
    void watchLeader(ShardMap map, @Nullable String leaderNodeId) {
        nodes.entrySet()
                .removeIf(entry -> map.findNode(entry.getKey()).isEmpty()
                        || !(entry.getKey().equals(leaderNodeId)
                                || entry.getValue().isSuspected()));
        loads.clear();
        lastChangeMillis = environment.getMonotonicMillis();
        map.nodes().stream()
                .filter(node -> node.nodeId().equals(leaderNodeId) || nodes.containsKey(node.nodeId()))
                .forEach(node -> pollNode(node, map));
    }

    boolean isUp(String nodeId) {
        return getState(nodeId).status != null;
    }

    /** A node is neither up nor down until its first status request completes. */
    boolean isDown(String nodeId) {
        return getState(nodeId).down;
    }

    /** Returns whether the process is known to have ended or to be unreachable. */
    boolean isLost(Member member, ShardConfiguration shard) {
        return isDown(member.nodeId())
                || findStatusAfterActivation(member, shard)
                        .filter(status -> !status.member().equals(member))
                        .isPresent();
    }

    /** Returns whether every member has confirmed that it serves {@code shard}. */
    boolean isServing(ShardConfiguration shard) {
        return !shard.members().isEmpty()
                && shard.members().stream()
                        .allMatch(member -> findStatusAfterActivation(member, shard)
                                .filter(status -> status.isServing(shard))
                                .isPresent());
    }

    /** Returns whether {@code shard} cannot sign until it is reconfigured. */
    boolean hasFailed(ShardConfiguration shard) {
        return shard.members().isEmpty()
                || shard.members().stream()
                        .anyMatch(member -> isDown(member.nodeId())
                                || findStatusAfterActivation(member, shard)
                                        .filter(status -> !status.isServing(shard))
                                        .isPresent());
    }

    /** Returns the member that answers status requests but has blocked the writes of {@code shard} for too long. */
    Optional<String> findStalledNode(ShardConfiguration shard) {
        ShardLoad load = loads.get(shard.getId());
        if (load == null
                || environment.getMonotonicMillis() - load.lastUnstalledMillis < config.failureTimeoutMillis()) {
            return Optional.empty();
        }
        // A primary that reaches no backup is more likely at fault than all of them.
        return findPrimaryReplica(shard)
                .map(ReplicaStatus::stalledNodeIds)
                .filter(stalled -> !stalled.isEmpty())
                .map(stalled -> (stalled.size() == 1 ? stalled : shard.getNodeIds()).getFirst());
    }

    /** Makes the node the last choice for new members for a while. */
    void avoidNode(String nodeId) {
        lastChangeMillis = environment.getMonotonicMillis();
        getState(nodeId).avoidedUntilMillis = lastChangeMillis + AVOIDANCE_MILLIS;
    }

    boolean isAvoided(String nodeId) {
        return environment.getMonotonicMillis() < getState(nodeId).avoidedUntilMillis;
    }

    /** Returns the time since a node last came up, went down, restarted or was avoided. */
    long getStableMillis() {
        return environment.getMonotonicMillis() - lastChangeMillis;
    }

    /** Returns whether the node has reported the records of {@code shard}, as a member or in a standby copy. */
    boolean hasCopy(String nodeId, ShardConfiguration shard) {
        NodeStatus status = getState(nodeId).status;
        return status != null && status.findReplica(shard.getId()).isPresent();
    }

    long getVotesPerSecond(ShardConfiguration shard) {
        ShardLoad load = loads.get(shard.getId());
        return load == null ? 0 : load.votesPerSecond;
    }

    long getLockCount(ShardConfiguration shard) {
        return findPrimaryReplica(shard).map(ReplicaStatus::lockCount).orElse(0L);
    }

    private Optional<ReplicaStatus> findPrimaryReplica(ShardConfiguration shard) {
        return shard.members().stream()
                .findFirst()
                .map(primary -> getState(primary.nodeId()).status)
                .flatMap(status -> status.findReplica(shard.getId()));
    }

    /** An earlier status may predate the installation of the shard, and says nothing about it. */
    private Optional<NodeStatus> findStatusAfterActivation(Member member, ShardConfiguration shard) {
        NodeState state = getState(member.nodeId());
        boolean isRecent =
                state.mapAtRequest != null && state.mapAtRequest.shards().contains(shard);
        return isRecent ? Optional.ofNullable(state.status) : Optional.empty();
    }

    private NodeState getState(String nodeId) {
        return nodes.computeIfAbsent(nodeId, _ -> new NodeState());
    }

    private void pollNode(NodeEntry node, ShardMap map) {
        NodeState state = getState(node.nodeId());
        if (state.callPending) {
            return;
        }
        state.callPending = true;
        Duration timeout = Duration.ofMillis(config.failureTimeoutMillis());
        environment.getNetwork().call(node.endpoint(), MemberMethods.STATUS, Empty.INSTANCE, timeout, result -> {
            state.callPending = false;
            boolean wasUp = state.status != null;
            boolean wasDown = state.down;
            if (result instanceof CallResult.Success<NodeStatus>(NodeStatus status)
                    && status.member().nodeId().equals(node.nodeId())) {
                recordStatus(state, status, map);
            } else {
                boolean timedOut =
                        result instanceof CallResult.Failure<NodeStatus> failure && failure.code() == ErrorCode.TIMEOUT;
                recordFailure(state, timedOut);
            }
            if (wasUp != (state.status != null) || wasDown != state.down) {
                onLivenessChange.run();
            }
        });
    }

    private void recordFailure(NodeState state, boolean timedOut) {
        if (!state.down && (timedOut || ++state.failureCount >= MAX_CONNECTION_FAILURES)) {
            state.down = true;
            state.status = null;
            lastChangeMillis = environment.getMonotonicMillis();
        }
    }

    private void recordStatus(NodeState state, NodeStatus status, ShardMap mapAtRequest) {
        if (state.status == null || !state.status.member().equals(status.member())) {
            lastChangeMillis = environment.getMonotonicMillis();
        }
        state.status = status;
        state.mapAtRequest = mapAtRequest;
        state.down = false;
        state.failureCount = 0;
        for (ShardConfiguration shard : mapAtRequest.shards()) {
            List<Member> members = shard.members();
            if (!members.isEmpty() && members.getFirst().equals(status.member())) {
                status.findReplica(shard.getId()).ifPresent(this::recordLoad);
            }
        }
    }

    private void recordLoad(ReplicaStatus replica) {
        long nowMillis = environment.getMonotonicMillis();
        ShardLoad load = loads.computeIfAbsent(replica.shardId(), _ -> new ShardLoad());
        boolean isFirstSample = load.windowStartVotes < 0;
        if (isFirstSample || replica.stalledNodeIds().isEmpty()) {
            load.lastUnstalledMillis = nowMillis;
        }
        long elapsedMillis = nowMillis - load.windowStartMillis;
        if (isFirstSample || elapsedMillis >= RATE_WINDOW_MILLIS) {
            load.votesPerSecond =
                    isFirstSample ? 0 : (replica.voteCount() - load.windowStartVotes) * 1000 / elapsedMillis;
            load.windowStartMillis = nowMillis;
            load.windowStartVotes = replica.voteCount();
        }
    }
}
