package org.signonce.testkit.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.Role;
import org.signonce.cluster.admin.OperatorAdmin;
import org.signonce.guarantor.control.admin.OperationStatus;
import org.signonce.guarantor.control.admin.OperatorStatus;
import org.signonce.guarantor.control.admin.OperatorStatus.Shard;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.testkit.workload.FaultType;

/** Splits, merges and moves shards through an operator's controller, and waits for its repairs. Thread-safe. */
final class ShardChanges {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Deployment deployment;

    ShardChanges(Deployment deployment) {
        this.deployment = deployment;
    }

    /** Changes a shard that holds wallets; throws {@link org.signonce.runtime.rpc.CallFailedException} on a refusal. */
    OperationStatus changeShard(FaultType type, int operator, RandomGenerator random) throws InterruptedException {
        try (OperatorAdmin admin = connectToOperator(operator)) {
            OperatorStatus status = admin.describeOperator();
            KeyRange committeeKeys = drawCommitteeKeys(operator, random);
            long key = random.nextLong(committeeKeys.start(), committeeKeys.end());
            int shardIndex = status.shards().indexOf(status.findShard(key).orElseThrow());
            Shard shard = status.shards().get(shardIndex);
            return switch (type) {
                case SHARD_SPLIT -> {
                    long start = Math.max(shard.range().start(), committeeKeys.start());
                    long end = Math.min(shard.range().end(), committeeKeys.end());
                    yield admin.splitShard(key, start + (end - start) / 2);
                }
                case SHARD_MERGE -> {
                    int lowerIndex =
                            Math.max(0, Math.min(shardIndex, status.shards().size() - 2));
                    yield admin.mergeShards(
                            status.shards().get(lowerIndex).range().start());
                }
                case SHARD_MOVE -> admin.moveShard(key, drawNewPrimary(status, shard, random));
                default -> throw new IllegalArgumentException(type + " is not a reconfiguration");
            };
        }
    }

    /** Waits until every node is up and every shard has been activated again, so that another disk may be lost. */
    void waitUntilRepaired(int operator) throws InterruptedException {
        try (OperatorAdmin admin = connectToOperator(operator)) {
            admin.waitForStatus(
                    "the repair",
                    status -> status.isSettled()
                            && status.nodes().stream().allMatch(node -> node.up() && isVoterOrSpare(status, node)));
        }
    }

    private static boolean isVoterOrSpare(OperatorStatus status, OperatorStatus.Node node) {
        return status.isVoter(node.nodeId())
                || status.nodes().size() > status.voters().size();
    }

    private KeyRange drawCommitteeKeys(int operator, RandomGenerator random) {
        List<Integer> committeeIds = new ArrayList<>();
        for (int committeeId = 0; committeeId < deployment.topology().committees(); committeeId++) {
            if (deployment.topology().listCommitteeOperators(committeeId).contains(operator)) {
                committeeIds.add(committeeId);
            }
        }
        int committeeId = committeeIds.isEmpty() ? 0 : committeeIds.get(random.nextInt(committeeIds.size()));
        return new KeyRange(PartitionKey.of(committeeId, 0), PartitionKey.of(committeeId + 1, 0));
    }

    /** Prefers a node outside the shard, which has to copy the records. */
    private static List<String> drawNewPrimary(OperatorStatus status, Shard shard, RandomGenerator random) {
        List<String> nodeIds = new ArrayList<>(status.nodes().stream()
                .filter(OperatorStatus.Node::up)
                .map(OperatorStatus.Node::nodeId)
                .toList());
        Collections.shuffle(nodeIds, random);
        return nodeIds.stream()
                .filter(nodeId -> shard.members().indexOf(nodeId) != 0)
                .sorted((left, right) -> Boolean.compare(
                        shard.members().contains(left), shard.members().contains(right)))
                .limit(1)
                .toList();
    }

    private OperatorAdmin connectToOperator(int operator) {
        return new OperatorAdmin(deployment, NodeLayout.getOrganization(Role.GUARANTOR, operator), TIMEOUT, _ -> {});
    }
}
