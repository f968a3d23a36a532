package org.signonce.guarantor.control.admin;

import java.util.List;
import java.util.Optional;
import org.signonce.protocol.KeyRange;

/**
 * The controller's view of its operator.
 *
 * @param voters the peer IDs of the shard map's consensus group, each a node ID and a disk ID
 */
public record OperatorStatus(
        String leader,
        long mapVersion,
        List<String> voters,
        List<Node> nodes,
        List<Shard> shards,
        List<OperationStatus> operations) {
    /** A node and the number of shards that it holds. */
    public record Node(String nodeId, String address, boolean up, boolean draining, long primaries, long replicas) {}

    /** A shard; the first of {@code members} is the primary. */
    public record Shard(
            KeyRange range,
            long epoch,
            ShardState state,
            List<String> members,
            long locks,
            long votesPerSecond,
            long minLockHeight) {}

    /** Whether a shard signs. */
    public enum ShardState {
        SERVING,
        /** A member has failed or has not answered yet; the controller repairs this by itself. */
        RECOVERING,
        /** Too few members with the shard's records are reachable. It signs again when they return or it is reopened. */
        CLOSED
    }

    public Optional<Shard> findShard(long key) {
        return shards.stream().filter(shard -> shard.range().contains(key)).findFirst();
    }

    public Optional<Node> findNode(String nodeId) {
        return nodes.stream().filter(node -> node.nodeId().equals(nodeId)).findFirst();
    }

    public boolean isVoter(String nodeId) {
        return voters.stream()
                .anyMatch(peerId -> peerId.substring(0, peerId.lastIndexOf('_')).equals(nodeId));
    }

    /** Returns whether every shard signs and none is being reconfigured. */
    public boolean isSettled() {
        return shards.stream().allMatch(shard -> shard.state() == ShardState.SERVING)
                && operations.stream().noneMatch(operation -> operation.state() == OperationStatus.State.RUNNING);
    }
}
