package org.signonce.guarantor.benchmark;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.signonce.guarantor.control.ControllerConfig;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.store.LockStore;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.production.ProductionEnvironment;

/**
 * Times the failover of one of four nodes that hold four shards of settled locks, that node's restart, and the move of a
 * shard back to it.
 *
 * <p>Arguments: {@code DATA_DIRECTORY LOCK_COUNT}. The directory must not exist.
 */
public final class FailoverBenchmark {
    private static final int SHARD_COUNT = 4;
    private static final List<String> SURVIVORS = List.of("n1", "n2", "n3");

    private FailoverBenchmark() {}

    public static void main(String[] arguments) {
        TestNetwork network = new TestNetwork(1);
        try (var operator = new LoopbackOperator(
                network,
                Path.of(arguments[0]),
                environment -> prefill(environment, network.networkId, Integer.parseInt(arguments[1])))) {
            operator.reconfigure(
                    ReconfigurationPlan.createFailover(operator.getShards().getFirst(), List.of("n0", "n1", "n2")));
            operator.reconfigure(new ReconfigurationPlan(
                    operator.getShards(),
                    IntStream.range(0, SHARD_COUNT)
                            .mapToObj(FailoverBenchmark::createChild)
                            .toList(),
                    0));
            operator.stopNode("n0");
            operator.getShards().parallelStream()
                    .filter(shard -> shard.getNodeIds().contains("n0"))
                    .forEach(shard -> System.out.printf(
                            "failover: pause %d ms%n",
                            operator.reconfigure(ReconfigurationPlan.createFailover(shard, SURVIVORS))
                                    .pauseMillis()));
            System.out.printf(
                    "each survivor: %.0f locks%n", operator.sumMetric("signonce_guarantor_locks") / SURVIVORS.size());
            long startNanos = System.nanoTime();
            operator.startNode("n0");
            System.out.printf("restart: %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
            startNanos = System.nanoTime();
            long pauseMillis = operator.reconfigure(ReconfigurationPlan.createMove(
                            operator.getShards().getFirst(),
                            List.of("n0", "n1", "n2"),
                            ControllerConfig.DEFAULTS.copyBytesPerSecond()))
                    .pauseMillis();
            System.out.printf("move: %d ms, pause %d ms%n", (System.nanoTime() - startNanos) / 1_000_000, pauseMillis);
        }
    }

    private static ReconfigurationPlan.Child createChild(int index) {
        long width = PartitionKey.HASH_COUNT / SHARD_COUNT;
        return new ReconfigurationPlan.Child(
                new KeyRange(index * width, index == SHARD_COUNT - 1 ? PartitionKey.LIMIT : (index + 1) * width),
                IntStream.range(index, index + 3)
                        .mapToObj(node -> "n" + node % SHARD_COUNT)
                        .toList());
    }

    private static void prefill(ProductionEnvironment environment, NetworkId networkId, int lockCount) {
        LockStore store = environment.callOnLoop(() -> LockStore.open(environment, networkId));
        SyntheticRecords.generateSettledPages(
                networkId,
                lockCount,
                _ -> 9,
                page -> environment.<Boolean>await(callback -> {
                    store.append(page);
                    store.awaitDurable(() -> callback.accept(true));
                }));
    }
}
