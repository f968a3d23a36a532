package org.signonce.guarantor.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan.Child;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;

class PlacementTest {
    private static final List<String> NODES = List.of("a", "b", "c", "d");

    @Test
    void failoverKeepsTheSurvivorsAndALivePrimary() {
        var placement = new Placement(List.of(createShard(0, 0, "b", "a", "c")), List.of("a", "b", "d"), List.of(), 3);

        assertThat(placement.chooseMembers(List.of("b", "a", "c"))).contains(List.of("b", "a", "d"));
    }

    @Test
    void usesAReserveNodeOnlyWhenNeededAndNotAsPrimary() {
        List<String> current = List.of("a", "b", "c");

        assertThat(new Placement(List.of(), List.of("b", "c", "d"), List.of("a"), 3).chooseMembers(current))
                .contains(List.of("b", "c", "d"));
        assertThat(new Placement(List.of(), List.of("b", "c"), List.of("a"), 3).chooseMembers(current))
                .contains(List.of("b", "c", "a"));
    }

    @Test
    void neverChoosesFewerMembersThanTheReplicationFactor() {
        assertThat(new Placement(List.of(), List.of("a"), List.of("b"), 3).chooseMembers(List.of("a", "b", "c")))
                .isEmpty();
    }

    @Test
    void balancingConvergesFromAnyLayout() {
        for (int seed = 0; seed < 2_000; seed++) {
            var random = new Random(seed);
            List<String> nodes = IntStream.range(0, 3 + random.nextInt(6))
                    .mapToObj(index -> "n" + index)
                    .toList();
            int memberCount = random.nextBoolean() ? 3 : 1;
            List<Placement.Shard> shards = new ArrayList<>();
            for (int index = random.nextInt(20); index >= 0; index--) {
                List<String> members = new ArrayList<>(nodes.subList(0, 3 + random.nextInt(nodes.size() - 2)));
                Collections.shuffle(members, random);
                shards.add(createShard(
                        index,
                        random.nextInt(100),
                        members.subList(0, memberCount).toArray(String[]::new)));
            }
            var placement = new Placement(shards, nodes, List.of(), memberCount);

            applyBalancingMoves(placement, 4 * shards.size());

            assertThat(placement.findBalancingMove()).as("seed %d", seed).isEmpty();
            assertThat(computeSpread(nodes, placement::countReplicas))
                    .as("seed %d", seed)
                    .isLessThanOrEqualTo(1);
            assertThat(computeSpread(nodes, placement::countPrimaries))
                    .as("seed %d", seed)
                    .isLessThanOrEqualTo(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"4, 6, 1", "8, 12, 1", "5, 7, 1", "9, 9, 2"})
    void firstPlacementSpreadsThePrimariesEvenly(int nodeCount, int shardCount, int maxReplicaSpread) {
        List<String> nodes =
                IntStream.range(0, nodeCount).mapToObj(index -> "n" + index).toList();
        var placement = new Placement(new ArrayList<>(), nodes, List.of(), 3);

        for (int index = 0; index < shardCount; index++) {
            placement
                    .shards()
                    .add(createShard(
                            index,
                            0,
                            placement.chooseMembers(List.of()).orElseThrow().toArray(String[]::new)));
        }

        assertThat(computeSpread(nodes, placement::countPrimaries)).isLessThanOrEqualTo(1);
        assertThat(computeSpread(nodes, placement::countReplicas)).isLessThanOrEqualTo(maxReplicaSpread);
    }

    @Test
    void splitsOnlyAShardWhoseLoadAnotherNodeCouldShare() {
        List<Placement.Shard> even = IntStream.range(0, 4)
                .mapToObj(index -> createShard(index, 30_000, "a"))
                .toList();
        Placement.Shard hot = createShard(0, 30_000, "a");
        List<Placement.Shard> skewed = List.of(hot, createShard(1, 1_000, "b"));
        var oneBusyWallet = new Placement.Shard(hot.range(), hot.nodeIds(), 30_000, 1);

        assertThat(new Placement(even, NODES, List.of(), 1).findHotShard(5_000)).isEmpty();
        assertThat(new Placement(skewed, NODES, List.of(), 1).findHotShard(5_000))
                .contains(hot);
        assertThat(new Placement(skewed, NODES, List.of(), 1).findHotShard(50_000))
                .isEmpty();
        assertThat(new Placement(List.of(oneBusyWallet), NODES, List.of(), 1).findHotShard(5_000))
                .isEmpty();
    }

    @Test
    void middleKeyIgnoresTheKeysOfOtherCommittees() {
        assertThat(ShardPlanner.findMiddleKey(KeyRange.ALL, List.of(7))).isEqualTo(PartitionKey.of(7, 1L << 31));
        assertThat(ShardPlanner.findMiddleKey(KeyRange.ALL, List.of(9, 2))).isEqualTo(PartitionKey.of(9, 0));
        assertThat(ShardPlanner.findMiddleKey(new KeyRange(10, 20), List.of(7))).isEqualTo(15);
    }

    private static long computeSpread(List<String> nodes, ToLongFunction<String> count) {
        LongSummaryStatistics counts = nodes.stream().mapToLong(count).summaryStatistics();
        return counts.getMax() - counts.getMin();
    }

    private static void applyBalancingMoves(Placement placement, int maxMoveCount) {
        for (int i = 0; i < maxMoveCount; i++) {
            Optional<Child> move = placement.findBalancingMove();
            move.ifPresent(child -> placement
                    .shards()
                    .replaceAll(shard -> shard.range().equals(child.range())
                            ? new Placement.Shard(
                                    shard.range(), child.nodeIds(), shard.votesPerSecond(), shard.lockCount())
                            : shard));
        }
    }

    private static Placement.Shard createShard(int index, long votesPerSecond, String... nodeIds) {
        return new Placement.Shard(new KeyRange(index, index + 1L), List.of(nodeIds), votesPerSecond, 1_000);
    }
}
