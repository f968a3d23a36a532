package org.signonce.simulator.guarantor;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.guarantor.reconfiguration.Reconfigurer;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.runtime.Cancellable;
import org.signonce.simulator.common.Counters;

/** Starts random splits, merges and moves without regard for other drivers, and abandons some of them midway. */
final class RandomDriver {
    private static final int MEMBER_COUNT = 3;
    private static final int MAX_SHARDS = 4;

    private final SimulatedOperator operator;
    private final RandomGenerator random;
    private final Counters counters;

    RandomDriver(SimulatedOperator operator, Counters counters) {
        this.operator = operator;
        this.random = operator.getSimulation().getRandom();
        this.counters = counters;
    }

    void startReconfiguration() {
        List<String> nodeIds = operator.getNodeIds();
        operator.runDriver(nodeIds.get(random.nextInt(nodeIds.size())), this::runRandomPlan);
    }

    private void runRandomPlan(Reconfigurer reconfigurer) {
        ReconfigurationPlan plan = createPlan(operator.getShardMap().getMap().shards());
        String counterName =
                plan.parents().size() > 1 ? "merges" : plan.children().size() > 1 ? "splits" : "moves";
        Cancellable attempt = reconfigurer.reconfigure(plan, _ -> {}, result -> {
            boolean activated = result instanceof ReconfigurationResult.Activated;
            counters.increment(activated ? counterName : "unsuccessful_attempts");
        });
        if (random.nextInt(5) == 0) {
            operator.getSimulation().schedule(Duration.ofMillis(random.nextLong(60)), attempt::cancel);
        }
    }

    private ReconfigurationPlan createPlan(List<ShardConfiguration> shards) {
        long bytesPerSecond = random.nextBoolean() ? 0 : random.nextLong(2_000, 50_000);
        int index = random.nextInt(shards.size());
        ShardConfiguration shard = shards.get(index);
        long start = shard.range().start();
        long populatedEnd = Math.min(shard.range().end(), PartitionKey.HASH_COUNT);
        int choice = random.nextInt(4);
        if (choice == 0 && shards.size() < MAX_SHARDS && populatedEnd - start > 1) {
            long splitKey = random.nextLong(start + 1, populatedEnd);
            return new ReconfigurationPlan(
                    List.of(shard),
                    List.of(
                            createChild(start, splitKey),
                            createChild(splitKey, shard.range().end())),
                    bytesPerSecond);
        }
        List<ShardConfiguration> parents =
                shards.subList(index, Math.min(shards.size(), index + (choice == 1 ? 2 : 1)));
        return new ReconfigurationPlan(
                parents, List.of(createChild(start, parents.getLast().range().end())), bytesPerSecond);
    }

    private ReconfigurationPlan.Child createChild(long startKey, long endKey) {
        List<String> nodeIds = new ArrayList<>(operator.getNodeIds());
        Collections.shuffle(nodeIds, random);
        return new ReconfigurationPlan.Child(new KeyRange(startKey, endKey), nodeIds.subList(0, MEMBER_COUNT));
    }
}
