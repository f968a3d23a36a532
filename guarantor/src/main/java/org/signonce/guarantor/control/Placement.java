package org.signonce.guarantor.control;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan.Child;
import org.signonce.protocol.KeyRange;

/**
 * Pure decisions about which nodes hold which shard.
 *
 * @param shards the layout after all reconfigurations in progress
 * @param preferredNodeIds nodes that are up and neither draining nor recently suspected
 * @param reserveNodeIds the other nodes that are up, used only when the preferred ones are too few
 */
record Placement(List<Shard> shards, List<String> preferredNodeIds, List<String> reserveNodeIds, int memberCount) {
    /** A shard is hot when it carries this multiple of the rate that each node would have if load were even. */
    private static final double HOT_SHARE = 1.5;
    /** One busy wallet cannot be divided, so splitting stops at shards with few locks. */
    private static final long MIN_SPLIT_LOCK_COUNT = 64;

    record Shard(KeyRange range, List<String> nodeIds, long votesPerSecond, long lockCount) {
        boolean hasPrimary(String nodeId) {
            return !nodeIds.isEmpty() && nodeIds.getFirst().equals(nodeId);
        }
    }

    /** Returns a full member list, the primary first, that keeps as many of {@code currentNodeIds} as possible. */
    Optional<List<String>> chooseMembers(List<String> currentNodeIds) {
        Comparator<String> order = Comparator.<String, Boolean>comparing(reserveNodeIds::contains)
                .thenComparing(nodeId -> !currentNodeIds.contains(nodeId))
                .thenComparingLong(this::countReplicas)
                .thenComparingLong(this::countPrimaries);
        List<String> candidates = new ArrayList<>(preferredNodeIds);
        candidates.addAll(reserveNodeIds);
        if (candidates.size() < memberCount) {
            return Optional.empty();
        }
        List<String> members =
                candidates.stream().sorted(order).limit(memberCount).toList();
        boolean keepsPrimary = !currentNodeIds.isEmpty()
                && members.contains(currentNodeIds.getFirst())
                && preferredNodeIds.contains(currentNodeIds.getFirst());
        return Optional.of(keepsPrimary ? withPrimary(members, currentNodeIds.getFirst()) : withIdlestPrimary(members));
    }

    /** Returns {@code members} with the one that casts the fewest votes as the primary. */
    List<String> withIdlestPrimary(List<String> members) {
        Comparator<String> order = Comparator.<String, Boolean>comparing(reserveNodeIds::contains)
                .thenComparingLong(this::countPrimaries)
                .thenComparingLong(this::sumVotesPerSecond);
        return withPrimary(members, members.stream().min(order).orElseThrow());
    }

    /** Returns a move that takes a shard off a draining node or corrects its member count. */
    Optional<Child> findRequiredMove(Predicate<String> isDraining) {
        if (preferredNodeIds.size() < memberCount) {
            return Optional.empty();
        }
        return shards.stream()
                .filter(shard -> shard.nodeIds().size() != memberCount
                        || shard.nodeIds().stream().anyMatch(isDraining))
                .findFirst()
                .flatMap(shard -> chooseMembers(shard.nodeIds()).map(members -> new Child(shard.range(), members)));
    }

    /** Returns a move that narrows a difference of two or more in the nodes' replica counts, then primary counts. */
    Optional<Child> findBalancingMove() {
        return findReplicaMove().or(this::findPrimaryMove);
    }

    /** Returns the busiest shard if splitting it would let another node take over part of its load. */
    Optional<Shard> findHotShard(long minVotesPerSecond) {
        double evenRate = shards.stream().mapToLong(Shard::votesPerSecond).sum() / (double) preferredNodeIds.size();
        return shards.stream()
                .filter(shard -> shard.lockCount() >= MIN_SPLIT_LOCK_COUNT)
                .filter(shard -> shard.votesPerSecond() >= Math.max((double) minVotesPerSecond, HOT_SHARE * evenRate))
                .max(Comparator.comparingLong(Shard::votesPerSecond));
    }

    private Optional<Child> findReplicaMove() {
        return findImbalance(this::countReplicas)
                .flatMap(nodes -> shards.stream()
                        .filter(shard -> shard.nodeIds().contains(nodes.source())
                                && !shard.nodeIds().contains(nodes.target()))
                        .min(Comparator.comparingLong(Shard::lockCount))
                        .map(nodes::moveReplica));
    }

    private Optional<Child> findPrimaryMove() {
        return findImbalance(this::countPrimaries)
                .flatMap(nodes -> shards.stream()
                        .filter(shard -> shard.hasPrimary(nodes.source()))
                        .min(Comparator.<Shard, Boolean>comparing(
                                        shard -> !shard.nodeIds().contains(nodes.target()))
                                .thenComparingLong(Shard::votesPerSecond))
                        .map(shard -> shard.nodeIds().contains(nodes.target())
                                ? new Child(shard.range(), withPrimary(shard.nodeIds(), nodes.target()))
                                : addPrimary(shard, nodes.target())));
    }

    /** Makes a non-member the primary, in exchange for the backup that holds the most replicas. */
    private Child addPrimary(Shard shard, String nodeId) {
        String replaced = shard.nodeIds().reversed().stream()
                .max(Comparator.comparingLong(this::countReplicas))
                .orElseThrow();
        List<String> members =
                new Imbalance(replaced, nodeId).moveReplica(shard).nodeIds();
        return new Child(shard.range(), withPrimary(members, nodeId));
    }

    private record Imbalance(String source, String target) {
        Child moveReplica(Shard shard) {
            return new Child(
                    shard.range(),
                    shard.nodeIds().stream()
                            .map(nodeId -> nodeId.equals(source) ? target : nodeId)
                            .toList());
        }
    }

    private Optional<Imbalance> findImbalance(ToLongFunction<String> count) {
        List<String> sorted = preferredNodeIds.stream()
                .sorted(Comparator.comparingLong(count))
                .toList();
        return sorted.isEmpty() || count.applyAsLong(sorted.getLast()) - count.applyAsLong(sorted.getFirst()) < 2
                ? Optional.empty()
                : Optional.of(new Imbalance(sorted.getLast(), sorted.getFirst()));
    }

    private static List<String> withPrimary(List<String> members, String primary) {
        List<String> ordered = new ArrayList<>(members);
        ordered.remove(primary);
        ordered.addFirst(primary);
        return ordered;
    }

    long countReplicas(String nodeId) {
        return shards.stream().filter(shard -> shard.nodeIds().contains(nodeId)).count();
    }

    long countPrimaries(String nodeId) {
        return shards.stream().filter(shard -> shard.hasPrimary(nodeId)).count();
    }

    private long sumVotesPerSecond(String nodeId) {
        return shards.stream()
                .filter(shard -> shard.hasPrimary(nodeId))
                .mapToLong(Shard::votesPerSecond)
                .sum();
    }
}
