package org.signonce.guarantor.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan.Child;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;

/** Turns the state of an operator at one instant into reconfiguration plans. Invalid requests throw. */
final class ShardPlanner {
    /** One of this many members can lose or roll back its disk. The configuration of an operator that has grown may name fewer. */
    private static final int SAFE_MEMBER_COUNT = 3;

    /** Until it has replaced a slow member, a node copies at this multiple of the usual rate. It still yields to votes. */
    private static final int URGENT_COPY_FACTOR = 8;

    /** The pause of a demotion waits for the slow node, so it is worthwhile only if no replacement turns up. */
    private static final long DEMOTION_DELAY_MILLIS = 2_000;

    private final ShardMap map;
    private final NodeMonitor monitor;
    private final ControllerConfig config;
    private final List<Integer> committeeIds;
    private final List<Long> laneBoundaries;
    private final Placement placement;

    /** Unlike {@link #placement}, this prefers the nodes that were slow like any other. */
    private final Placement unfilteredPlacement;

    ShardPlanner(
            ShardMap map,
            NodeMonitor monitor,
            List<ReconfigurationPlan> runningPlans,
            ControllerConfig config,
            List<Integer> committeeIds,
            List<Long> laneBoundaries) {
        this.laneBoundaries = laneBoundaries;
        this.map = map;
        this.monitor = monitor;
        this.config = config;
        this.committeeIds = committeeIds;
        List<Placement.Shard> shards = new ArrayList<>();
        for (ShardConfiguration shard : map.shards()) {
            if (runningPlans.stream().noneMatch(plan -> overlaps(plan, shard.range()))) {
                shards.add(new Placement.Shard(
                        shard.range(),
                        shard.getNodeIds(),
                        monitor.getVotesPerSecond(shard),
                        monitor.getLockCount(shard)));
            }
        }
        runningPlans.stream()
                .flatMap(plan -> plan.children().stream())
                .forEach(child -> shards.add(new Placement.Shard(child.range(), child.nodeIds(), 0, 0)));
        List<String> preferred = new ArrayList<>();
        List<String> reserve = new ArrayList<>();
        for (NodeEntry node : map.nodes()) {
            if (monitor.isUp(node.nodeId())) {
                (node.draining() || monitor.isAvoided(node.nodeId()) ? reserve : preferred).add(node.nodeId());
            }
        }
        // A node that has never run must not raise the count, or no failover would find enough members.
        boolean hasGrown = preferred.size() >= SAFE_MEMBER_COUNT
                || shards.stream().anyMatch(shard -> shard.nodeIds().size() > config.replicationFactor());
        long nodeCount =
                hasGrown ? map.nodes().stream().filter(node -> !node.draining()).count() : 0;
        int memberCount = Math.max(config.replicationFactor(), (int) Math.min(SAFE_MEMBER_COUNT, nodeCount));
        unfilteredPlacement = new Placement(shards, preferred, reserve, memberCount);
        placement = unfilteredPlacement.withAvoidedNodes(monitor.getSlowNodeDetector()::isAvoided);
    }

    static boolean overlaps(ReconfigurationPlan plan, KeyRange range) {
        return plan.parents().stream().anyMatch(parent -> parent.range().overlaps(range));
    }

    Placement getPlacement() {
        return placement;
    }

    ShardConfiguration getShard(long key) {
        return map.shards().stream()
                .filter(shard -> shard.range().contains(key))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no shard contains key " + Long.toHexString(key)));
    }

    /** Returns empty if too few nodes are up. */
    Optional<ReconfigurationPlan> planFailover(ShardConfiguration shard) {
        List<String> survivors = shard.getNodeIds().stream()
                .filter(placement.preferredNodeIds()::contains)
                .toList();
        if (config.failOverToSurvivors() && survivors.size() >= 2) {
            return Optional.of(ReconfigurationPlan.createFailover(shard, survivors));
        }
        return placement
                .chooseMembers(shard.getNodeIds(), nodeId -> monitor.hasCopy(nodeId, shard))
                .map(members -> ReconfigurationPlan.createFailover(shard, members));
    }

    /** Returns a move that relieves {@code shard} of its member {@code slowNodeId}, unless no node is faster and has room. */
    Optional<ReconfigurationPlan> planSlowMemberMove(ShardConfiguration shard, String slowNodeId) {
        SlowNodeDetector detector = monitor.getSlowNodeDetector();
        return unfilteredPlacement
                .replaceSlowMember(
                        shard.getNodeIds(),
                        slowNodeId,
                        nodeId -> detector.canReplace(nodeId, slowNodeId),
                        nodeId ->
                                monitor.hasCopy(nodeId, shard) || detector.canCopy(nodeId, monitor.getLockCount(shard)))
                .filter(members -> !members.contains(slowNodeId)
                        || detector.getSlowDurationMillis(slowNodeId) >= DEMOTION_DELAY_MILLIS)
                .map(members -> ReconfigurationPlan.createMove(
                        shard,
                        members,
                        Math.min(config.copyBytesPerSecond(), Long.MAX_VALUE / URGENT_COPY_FACTOR)
                                * URGENT_COPY_FACTOR));
    }

    Optional<ReconfigurationPlan> planRequiredMove() {
        return unfilteredPlacement
                .findRequiredMove(nodeId ->
                        map.findNode(nodeId).filter(NodeEntry::draining).isPresent())
                .map(this::createMove);
    }

    Optional<ReconfigurationPlan> planBalancingMove() {
        return placement.findBalancingMove().map(this::createMove);
    }

    /**
     * Returns the next step towards a shard boundary at every lane boundary. If the split would leave a lane with two shards, as after
     * the addition of a lane, those merge first. A reopened shard stays apart, because the merged shard would refuse its neighbor's
     * older locks too.
     */
    Optional<ReconfigurationPlan> planLaneAlignment() {
        return laneBoundaries.stream()
                .filter(boundary -> getShard(boundary).range().start() != boundary)
                .findFirst()
                .map(boundary -> {
                    long startKey = getShard(boundary).range().start();
                    boolean startsLane = laneBoundaries.contains(startKey)
                            || startKey <= PartitionKey.of(PartitionKey.getCommitteeId(boundary), 0);
                    return startsLane
                                    || getShard(startKey - 1).minLockHeight()
                                            != getShard(boundary).minLockHeight()
                            ? planSplit(getShard(boundary), boundary)
                            : planMerge(getShard(startKey - 1));
                });
    }

    Optional<ReconfigurationPlan> planAutomaticSplit() {
        if (map.shards().size() >= config.maxShardsPerNode() * map.nodes().size()) {
            return Optional.empty();
        }
        return placement
                .findHotShard(config.splitVotesPerSecond())
                .or(() -> placement.findLargeShard(config.splitLockCount()))
                .map(Placement.Shard::range)
                .filter(range -> findMiddleKey(range, committeeIds) > range.start())
                .map(range -> planSplit(getShard(range.start()), findMiddleKey(range, committeeIds)));
    }

    /** The upper half gets another primary, so that the split divides the load. A {@code splitKey} of 0 halves. */
    ReconfigurationPlan planSplit(ShardConfiguration shard, long splitKey) {
        KeyRange range = shard.range();
        long key = splitKey == 0 ? findMiddleKey(range, committeeIds) : splitKey;
        if (key <= range.start() || key >= range.end()) {
            throw new IllegalArgumentException("split key %x is not inside shard %s".formatted(key, range));
        }
        List<String> members = shard.getNodeIds();
        List<String> upperMembers = new ArrayList<>(
                members.size() > 1 ? placement.withIdlestPrimary(members.subList(1, members.size())) : List.of());
        upperMembers.add(members.getFirst());
        return new ReconfigurationPlan(
                List.of(shard),
                List.of(
                        new Child(new KeyRange(range.start(), key), members),
                        new Child(new KeyRange(key, range.end()), upperMembers)),
                config.copyBytesPerSecond());
    }

    /** Merges {@code shard} with the next one, on the members of {@code shard}. */
    ReconfigurationPlan planMerge(ShardConfiguration shard) {
        if (shard.range().end() == PartitionKey.LIMIT) {
            throw new IllegalArgumentException(
                    "shard %s is the last one; merge its predecessor".formatted(shard.range()));
        }
        if (laneBoundaries.contains(shard.range().end())) {
            throw new IllegalArgumentException(
                    "shard %s ends at the boundary of a lane, and a shard must not span two lanes"
                            .formatted(shard.range()));
        }
        ShardConfiguration next = getShard(shard.range().end());
        var range = new KeyRange(shard.range().start(), next.range().end());
        return new ReconfigurationPlan(
                List.of(shard, next), List.of(new Child(range, shard.getNodeIds())), config.copyBytesPerSecond());
    }

    /** Moves {@code shard} to {@code nodeIds}, the primary first, and completes a short list with other nodes. */
    ReconfigurationPlan planMove(ShardConfiguration shard, List<String> nodeIds) {
        if (nodeIds.isEmpty() || nodeIds.size() > placement.memberCount()) {
            throw new IllegalArgumentException(
                    "a move needs 1 to %d nodes, got %s".formatted(placement.memberCount(), nodeIds));
        }
        for (String nodeId : nodeIds) {
            boolean isUp = placement.preferredNodeIds().contains(nodeId)
                    || placement.reserveNodeIds().contains(nodeId);
            if (!isUp || map.findNode(nodeId).orElseThrow().draining()) {
                throw new IllegalArgumentException("node '%s' is unknown, down or draining".formatted(nodeId));
            }
        }
        List<String> members = new ArrayList<>(nodeIds);
        placement.chooseMembers(shard.getNodeIds()).orElseThrow(this::createTooFewNodesError).reversed().stream()
                .filter(nodeId -> !nodeIds.contains(nodeId))
                .limit(placement.memberCount() - (long) nodeIds.size())
                .forEach(members::add);
        return createMove(new Child(shard.range(), members));
    }

    IllegalArgumentException createTooFewNodesError() {
        return new IllegalArgumentException("fewer than %d nodes are up".formatted(placement.memberCount()));
    }

    private ReconfigurationPlan createMove(Child child) {
        return ReconfigurationPlan.createMove(
                getShard(child.range().start()), child.nodeIds(), config.copyBytesPerSecond());
    }

    /** Halves the keys of {@code range} that belong to {@code committeeIds}; its other keys hold no locks. */
    static long findMiddleKey(KeyRange range, List<Integer> committeeIds) {
        List<KeyRange> used = committeeIds.stream()
                .sorted()
                .map(id -> new KeyRange(PartitionKey.of(id, 0), PartitionKey.of(id, PartitionKey.HASH_COUNT)))
                .filter(range::overlaps)
                .map(keys -> new KeyRange(Math.max(keys.start(), range.start()), Math.min(keys.end(), range.end())))
                .toList();
        long remainingKeys =
                used.stream().mapToLong(keys -> keys.end() - keys.start()).sum() / 2;
        for (KeyRange keys : used) {
            if (remainingKeys < keys.end() - keys.start()) {
                return keys.start() + remainingKeys;
            }
            remainingKeys -= keys.end() - keys.start();
        }
        return range.start() + (range.end() - range.start()) / 2;
    }
}
