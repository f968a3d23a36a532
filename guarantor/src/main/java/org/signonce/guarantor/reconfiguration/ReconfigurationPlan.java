package org.signonce.guarantor.reconfiguration;

import java.util.HashSet;
import java.util.List;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.KeyRange;

/**
 * Replaces adjacent {@code parents} by {@code children} that cover the same keys. Failover, repair, move, split and merge
 * differ only in these lists.
 *
 * @param precopyBytesPerSecond the rate at which each new member copies records before the parents are sealed; 0 seals
 *     first and copies at full speed, which is right for a shard that has already stopped signing
 */
public record ReconfigurationPlan(List<ShardConfiguration> parents, List<Child> children, long precopyBytesPerSecond) {
    /** A new shard and its nodes, the primary first. */
    public record Child(KeyRange range, List<String> nodeIds) {
        public Child {
            nodeIds = List.copyOf(nodeIds);
            Arguments.requireInRange("member count", nodeIds.size(), 1, ShardConfiguration.MAX_MEMBERS);
            if (new HashSet<>(nodeIds).size() != nodeIds.size()) {
                throw new IllegalArgumentException("nodeIds must be distinct, got " + nodeIds);
            }
        }
    }

    public ReconfigurationPlan {
        parents = List.copyOf(parents);
        children = List.copyOf(children);
        Arguments.requireNonNegative("precopyBytesPerSecond", precopyBytesPerSecond);
        KeyRange parentKeys =
                joinRanges(parents.stream().map(ShardConfiguration::range).toList());
        KeyRange childKeys = joinRanges(children.stream().map(Child::range).toList());
        if (!parentKeys.equals(childKeys)) {
            throw new IllegalArgumentException("children cover " + childKeys + ", but parents cover " + parentKeys);
        }
    }

    /** Gives a shard that does not sign, or has no members yet, the members {@code nodeIds}. */
    public static ReconfigurationPlan createFailover(ShardConfiguration parent, List<String> nodeIds) {
        return createMove(parent, nodeIds, 0);
    }

    public static ReconfigurationPlan createMove(ShardConfiguration parent, List<String> nodeIds, long bytesPerSecond) {
        return new ReconfigurationPlan(List.of(parent), List.of(new Child(parent.range(), nodeIds)), bytesPerSecond);
    }

    private static KeyRange joinRanges(List<KeyRange> ranges) {
        Arguments.requirePositive("range count", ranges.size());
        for (int index = 1; index < ranges.size(); index++) {
            if (ranges.get(index).start() != ranges.get(index - 1).end()) {
                throw new IllegalArgumentException("ranges must be sorted and adjacent, got " + ranges);
            }
        }
        return new KeyRange(ranges.getFirst().start(), ranges.getLast().end());
    }
}
