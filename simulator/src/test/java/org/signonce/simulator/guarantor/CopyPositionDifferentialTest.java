package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan.Child;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.runtime.Cancellable;

/**
 * Compares an operator whose copies continue across moves, splits, merges and restarts with a plain list of its votes. Some writes
 * reach only a part of the members and get their vote in a later epoch, when the others already have the record.
 */
@Tag("slow")
class CopyPositionDifferentialTest extends OperatorFixture {
    /** The shards and their halves are on both sides of {@code standby_min_lock_count}. */
    private static final int[] LOCK_COUNTS = {7, 9, 20, 60};

    private static final int STEP_COUNT = 30;

    private record Spend(Payment payment, Payment conflictingPayment) {}

    private final List<Spend> votedSpends = new ArrayList<>();
    private final List<Spend> interruptedSpends = new ArrayList<>();
    private List<PaymentFactory.OwnedLock> locks = List.of();
    private Random random = new Random(0);
    private long nextOffset;

    CopyPositionDifferentialTest() {
        super(Map.of("standby_min_lock_count", 8));
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void refusesAConflictWithEveryVoteOnEveryPrimary(long seed) {
        random = new Random(seed);
        locks = createLocks(LOCK_COUNTS[(int) seed % LOCK_COUNTS.length]);
        voteForSpends(locks.stream().map(this::createSpend).toList());
        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(8)) {
                case 0 -> voteForSpends(List.of(createSpend(pickRandom(locks)), createSpend(pickRandom(locks))));
                case 1, 2 -> interruptWriteAndReplaceMember();
                case 3 -> {
                    voteForSpends(interruptedSpends);
                    interruptedSpends.clear();
                }
                case 4 -> simulation.runFor(Duration.ofMillis(random.nextInt(2_000)));
                case 5 -> splitOrMergeShards();
                case 6 -> movePrimaryToSpare(pickRandom(getMap().shards()));
                default -> restartRandomNodes();
            }
        }
        voteForSpends(interruptedSpends);
        getMap().shards().forEach(this::movePrimaryToSpare);
    }

    private void interruptWriteAndReplaceMember() {
        Spend spend = createSpend(pickRandom(locks));
        ShardConfiguration shard = getMap().shards()
                .get(getMap().toRoutingTable()
                        .findRouteIndex(spend.payment().spend().partitionKey()));
        List<String> nodeIds = new ArrayList<>(shard.getNodeIds());
        String skippedId = nodeIds.remove(random.nextInt(1, 3));
        Cancellable loss = simulation
                .getNetwork()
                .dropMessages(message -> message.isRequest()
                        && message.hasMethod(MemberMethods.REPLICATE)
                        && message.decodeRequest(MemberMethods.REPLICATE)
                                .shardId()
                                .equals(shard.getId())
                        && message.destination()
                                .equals(operator.getMachine(skippedId).getEndpoint()));
        assertThat(requestVotes(List.of(spend.payment()))).noneMatch(VoteOutcome.Voted.class::isInstance);
        interruptedSpends.add(spend);
        nodeIds.add(findSpareId(shard));
        Collections.shuffle(nodeIds, random);
        runPlan(List.of(shard), List.of(new Child(shard.range(), nodeIds)));
        loss.cancel();
    }

    /** The spare's table then decides every answer. */
    private void movePrimaryToSpare(ShardConfiguration shard) {
        List<String> nodeIds = new ArrayList<>(shard.getNodeIds());
        nodeIds.remove(random.nextInt(3));
        nodeIds.addFirst(findSpareId(shard));
        runPlan(List.of(shard), List.of(new Child(shard.range(), nodeIds)));
    }

    private void splitOrMergeShards() {
        List<ShardConfiguration> shards = getMap().shards();
        long splitKey = random.nextLong(1, PartitionKey.HASH_COUNT);
        runPlan(
                shards,
                shards.size() == 2
                        ? List.of(createRandomChild(0, PartitionKey.LIMIT))
                        : List.of(createRandomChild(0, splitKey), createRandomChild(splitKey, PartitionKey.LIMIT)));
    }

    /** With all nodes, the records must come from the logs. */
    private void restartRandomNodes() {
        if (random.nextInt(4) == 0) {
            restartNodes(operator.getNodeIds().toArray(String[]::new));
        } else {
            restartNodes(pickRandom(operator.getNodeIds()));
        }
        simulation.runUntil(
                () -> operator.getNodeIds().stream()
                        .allMatch(nodeId -> operator.getNode(nodeId).getStatus().containsKey("lock_count")),
                TIMEOUT);
        runPlan(
                getMap().shards(),
                getMap().shards().stream()
                        .map(shard -> createRandomChild(
                                shard.range().start(), shard.range().end()))
                        .toList());
    }

    private void runPlan(List<ShardConfiguration> parents, List<Child> children) {
        assertThat(reconfigure(new ReconfigurationPlan(parents, children, random.nextBoolean() ? 0 : 100_000)))
                .isInstanceOf(ReconfigurationResult.Activated.class);
        client.prefetch(operator.getOperatorKey());
        simulation.runFor(Duration.ofMillis(100));
        assertRefused(
                RefusalCode.CONFLICT,
                votedSpends.stream().map(Spend::conflictingPayment).toList());
    }

    private void voteForSpends(List<Spend> spends) {
        if (!spends.isEmpty()) {
            assertVoted(spends.stream().map(Spend::payment).toList());
            votedSpends.addAll(spends);
        }
    }

    private Spend createSpend(PaymentFactory.OwnedLock ownedLock) {
        nextOffset += 2;
        return new Spend(
                payments.createPayment(ownedLock, nextOffset, 2), payments.createPayment(ownedLock, nextOffset, 1));
    }

    private Child createRandomChild(long startKey, long endKey) {
        List<String> nodeIds = new ArrayList<>(operator.getNodeIds());
        Collections.shuffle(nodeIds, random);
        return new Child(new KeyRange(startKey, endKey), nodeIds.subList(0, 3));
    }

    private String findSpareId(ShardConfiguration shard) {
        return getMap().findSpareNode(shard).orElseThrow().nodeId();
    }

    private <T> T pickRandom(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
