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
 * Times the failover of one of four nodes that hold six shards of settled locks under a load of writes, that node's restart, and the move of a
 * shard back to it.
 *
 * <p>Arguments: {@code DATA_DIRECTORY LOCK_COUNT RECORDS_PER_SECOND SECONDS}. The directory must not exist. The node fails
 * after {@code SECONDS}, in which the spares make their standby copies.
 */
public final class FailoverBenchmark {
    private static final int SHARD_COUNT = 6;
    private static final int MACHINE_COUNT = 4;
    private static final int SETTLED_SPEND_COUNT = 9;
    private static final List<String> SURVIVORS = List.of("n1", "n2", "n3");

    private FailoverBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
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
            RecordLoad load = operator.startRecordLoad(
                    Integer.parseInt(arguments[1]), SETTLED_SPEND_COUNT, Integer.parseInt(arguments[2]));
            for (int second = 10; second <= Integer.parseInt(arguments[3]); second += 10) {
                Thread.sleep(10_000);
                System.out.printf(
                        "second %d: %.0f locks, %.0f MiB copied, %d s of CPU; %s%n",
                        second,
                        operator.sumMetric("signonce_guarantor_locks"),
                        operator.sumMetric("signonce_guarantor_copied_bytes_total") / (1 << 20),
                        ShardBenchmark.getProcessCpuTime().toSeconds(),
                        load.describeLatencies());
            }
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
                        .mapToObj(node -> "n" + node % MACHINE_COUNT)
                        .toList());
    }

    private static void prefill(ProductionEnvironment environment, NetworkId networkId, int lockCount) {
        LockStore store = environment.callOnLoop(() -> LockStore.open(environment, networkId));
        SyntheticRecords.generateSettledPages(
                networkId,
                lockCount,
                _ -> SETTLED_SPEND_COUNT,
                page -> environment.<Boolean>await(callback -> {
                    store.append(page);
                    store.awaitDurable(() -> callback.accept(true));
                }));
    }
}
