package org.signonce.guarantor.control;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    /** The same for locks. Shards of one node's share spread the memory and a failover's copies over all nodes. */
    private static final double LARGE_SHARE = 1.2;
    /** One busy wallet cannot be divided, so splitting stops at shards with few locks. */
    private static final long MIN_SPLIT_LOCK_COUNT = 64;

    record Shard(KeyRange range, List<String> nodeIds, long votesPerSecond, long lockCount) {
        boolean hasPrimary(String nodeId) {
            return !nodeIds.isEmpty() && nodeIds.getFirst().equals(nodeId);
        }
    }

    /** Returns a full member list, the primary first, that keeps as many of {@code currentNodeIds} as possible. */
    Optional<List<String>> chooseMembers(List<String> currentNodeIds) {
        return chooseMembers(currentNodeIds, _ -> false);
    }

    /** Among the other nodes, prefers those that {@code hasCopy} accepts. */
    Optional<List<String>> chooseMembers(List<String> currentNodeIds, Predicate<String> hasCopy) {
        if (currentNodeIds.isEmpty() && !preferredNodeIds.isEmpty()) {
            // The members with the fewest replicas may all be primaries already.
            Comparator<String> byLoad =
                    Comparator.comparingLong(this::countPrimaries).thenComparingLong(this::countReplicas);
            return chooseMembers(List.of(Collections.min(preferredNodeIds, byLoad)), hasCopy);
        }
        Comparator<String> order = Comparator.<String, Boolean>comparing(reserveNodeIds::contains)
                .thenComparing(nodeId -> !currentNodeIds.contains(nodeId))
                .thenComparing(hasCopy.negate()::test)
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

    /** Returns this placement with {@code isAvoided} nodes in the reserve. */
    Placement withAvoidedNodes(Predicate<String> isAvoided) {
        return new Placement(
                shards,
                preferredNodeIds.stream().filter(isAvoided.negate()).toList(),
                Stream.concat(preferredNodeIds.stream().filter(isAvoided), reserveNodeIds.stream())
                        .toList(),
                memberCount);
    }

    /**
     * Returns {@code currentNodeIds} with a node that {@code hasRoom} and {@code isFaster} in place of {@code slowNodeId}. If there is
     * none, a slow primary swaps with a faster backup, which needs no copy and takes most of its load.
     */
    Optional<List<String>> replaceSlowMember(
            List<String> currentNodeIds, String slowNodeId, Predicate<String> isFaster, Predicate<String> hasRoom) {
        List<String> members = new ArrayList<>(currentNodeIds);
        preferredNodeIds.stream()
                .filter(nodeId -> !currentNodeIds.contains(nodeId) && isFaster.test(nodeId) && hasRoom.test(nodeId))
                .min(Comparator.comparingLong(this::countReplicas))
                .ifPresent(nodeId -> members.set(members.indexOf(slowNodeId), nodeId));
        List<String> fasterMembers = members.stream()
                .filter(nodeId -> preferredNodeIds.contains(nodeId) && isFaster.test(nodeId))
                .toList();
        return Optional.of(
                        currentNodeIds.getFirst().equals(slowNodeId) && !fasterMembers.isEmpty()
                                ? withPrimary(
                                        members,
                                        withIdlestPrimary(fasterMembers).getFirst())
                                : members)
                .filter(nodeIds -> !nodeIds.equals(currentNodeIds));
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

    /** Returns the largest shard if it exceeds one node's share. Smaller ones would only divide the batches. */
    Optional<Shard> findLargeShard(long minLockCount) {
        double evenCount = shards.stream().mapToLong(Shard::lockCount).sum() / (double) preferredNodeIds.size();
        return shards.stream()
                .filter(shard -> shard.lockCount() >= Math.max((double) minLockCount, LARGE_SHARE * evenCount))
                .max(Comparator.comparingLong(Shard::lockCount));
    }

    private Optional<Child> findReplicaMove() {
        List<String> sorted = preferredNodeIds.stream()
                .sorted(Comparator.comparingLong(this::countReplicas))
                .toList();
        if (sorted.isEmpty() || countReplicas(sorted.getLast()) - countReplicas(sorted.getFirst()) < 2) {
            return Optional.empty();
        }
        String source = sorted.getLast();
        String target = sorted.getFirst();
        // Taking the primary along saves a second move when the target needs one too.
        boolean movesPrimary = countPrimaries(source) > countPrimaries(target) + 1;
        return shards.stream()
                .filter(shard ->
                        shard.nodeIds().contains(source) && !shard.nodeIds().contains(target))
                .min(Comparator.<Shard, Boolean>comparing(shard -> shard.hasPrimary(source) != movesPrimary)
                        .thenComparingLong(Shard::lockCount))
                .map(shard -> new Child(
                        shard.range(),
                        shard.nodeIds().stream()
                                .map(nodeId -> nodeId.equals(source) ? target : nodeId)
                                .toList()));
    }

    /**
     * Promotes only a backup. That leaves the replica counts alone, so the two kinds of move cannot undo each other. If the two ends of a
     * difference share no shard, it returns the last promotion of the shortest chain between them.
     */
    private Optional<Child> findPrimaryMove() {
        Map<String, Long> countsByNode = shards.stream()
                .filter(shard -> !shard.nodeIds().isEmpty())
                .collect(Collectors.groupingBy(shard -> shard.nodeIds().getFirst(), Collectors.counting()));
        ToLongFunction<String> getCount = nodeId -> countsByNode.getOrDefault(nodeId, 0L);
        List<Shard> idlestFirst = shards.stream()
                .sorted(Comparator.comparingLong(Shard::votesPerSecond))
                .toList();
        // For each node, the highest count among the nodes from which a chain of the current length leads to it.
        Map<String, Long> sourceCounts = Map.of();
        Map<String, Long> nextSourceCounts = countsByNode;
        while (!nextSourceCounts.equals(sourceCounts)) {
            sourceCounts = nextSourceCounts;
            nextSourceCounts = new HashMap<>(sourceCounts);
            for (Shard shard : idlestFirst) {
                List<String> candidates = shard.nodeIds().stream()
                        .skip(1)
                        .filter(preferredNodeIds::contains)
                        .sorted(Comparator.comparingLong(getCount))
                        .toList();
                for (String nodeId : candidates) {
                    long sourceCount = sourceCounts.getOrDefault(shard.nodeIds().getFirst(), 0L);
                    if (getCount.applyAsLong(nodeId) + 2 <= sourceCount) {
                        return Optional.of(new Child(shard.range(), withPrimary(shard.nodeIds(), nodeId)));
                    }
                    nextSourceCounts.merge(nodeId, sourceCount, Math::max);
                }
            }
        }
        return Optional.empty();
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
