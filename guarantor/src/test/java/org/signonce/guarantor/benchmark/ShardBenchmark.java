package org.signonce.guarantor.benchmark;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.signonce.guarantor.control.ControllerConfig;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.production.ProductionEnvironment;

/**
 * Times votes, a move, a split, a merge, a failover and a restart of one shard of three members under load.
 *
 * <p>Arguments: {@code DATA_DIRECTORY LOCK_COUNT RECORDS_PER_LOCK VOTES_PER_SECOND BATCH_SIZE IN_PHASE}. The directory must not exist.
 * {@code IN_PHASE} is 1 if the three gateways send at the same instants, and 0 if they take turns.
 */
public final class ShardBenchmark {
    private static final Duration WARM_UP = Duration.ofSeconds(30);
    private static final Duration MEASUREMENT = Duration.ofSeconds(10);

    private final LoopbackOperator operator;
    private final VoteLoad load;

    private ShardBenchmark(LoopbackOperator operator, VoteLoad load) {
        this.operator = operator;
        this.load = load;
    }

    public static void main(String[] arguments) throws InterruptedException {
        int[] values =
                Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
        TestNetwork network = new TestNetwork(1);
        try (LoopbackOperator operator = new LoopbackOperator(
                network,
                Path.of(arguments[0]),
                environment -> prefill(environment, network.networkId, values[0], values[1]))) {
            operator.reconfigure(
                    ReconfigurationPlan.createFailover(operator.getShards().getFirst(), List.of("n0", "n1", "n2")));
            try (VoteLoad load = new VoteLoad(network, operator.getDirectory(), values[2], values[3], values[4] == 1)) {
                ShardBenchmark benchmark = new ShardBenchmark(operator, load);
                Thread.sleep(WARM_UP);
                for (int round = 0; round < 3; round++) {
                    benchmark.measureVotes();
                }
                benchmark.measureReconfigurations();
            }
        }
    }

    private static void prefill(
            ProductionEnvironment environment, NetworkId networkId, int lockCount, int recordsPerLock) {
        LockStore store = environment.callOnLoop(() -> LockStore.open(environment, networkId));
        environment.<Boolean>await(callback -> {
            SyntheticRecords.generateBatches(
                    lockCount, recordsPerLock, spends -> store.append(new LogEntry.Spends(0, 0, spends)));
            store.awaitDurable(() -> callback.accept(true));
        });
    }

    private void measureVotes() throws InterruptedException {
        load.takeSample();
        Duration startCpu = getProcessCpuTime();
        double startLogBytes = operator.sumMetric("signonce_guarantor_log_bytes");
        Thread.sleep(MEASUREMENT);
        VoteLoad.Sample sample = load.takeSample();
        double cpuMicros = getProcessCpuTime()
                        .minus(startCpu)
                        .minusNanos(sample.cpuNanos())
                        .toNanos()
                / 1e3
                / sample.voteCount();
        System.out.printf(
                "votes: %.1f us each on 3 members (%.0f per core-second), %.1f us in the load, %.0f log bytes each; %s%n",
                cpuMicros,
                1e6 / cpuMicros,
                sample.cpuNanos() / 1e3 / sample.voteCount(),
                (operator.sumMetric("signonce_guarantor_log_bytes") - startLogBytes) / sample.voteCount(),
                describeSample(sample));
    }

    private void measureReconfigurations() throws InterruptedException {
        long rate = ControllerConfig.DEFAULTS.copyBytesPerSecond();
        measurePlan(
                "move",
                ReconfigurationPlan.createMove(operator.getShards().getFirst(), List.of("n3", "n1", "n2"), rate));
        long middleKey = PartitionKey.HASH_COUNT / 2;
        measurePlan(
                "split",
                new ReconfigurationPlan(
                        operator.getShards(),
                        List.of(
                                new ReconfigurationPlan.Child(new KeyRange(0, middleKey), List.of("n3", "n1", "n2")),
                                new ReconfigurationPlan.Child(
                                        new KeyRange(middleKey, PartitionKey.LIMIT), List.of("n0", "n1", "n2"))),
                        rate));
        measurePlan(
                "merge",
                new ReconfigurationPlan(
                        operator.getShards(),
                        List.of(new ReconfigurationPlan.Child(KeyRange.ALL, List.of("n0", "n1", "n2"))),
                        rate));
        operator.stopNode("n0");
        measurePlan(
                "failover",
                ReconfigurationPlan.createFailover(operator.getShards().getFirst(), List.of("n1", "n2", "n3")));
        operator.stopNode("n1");
        long startNanos = System.nanoTime();
        operator.startNode("n1");
        System.out.printf("restart: %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
        measurePlan(
                "repair",
                ReconfigurationPlan.createFailover(operator.getShards().getFirst(), List.of("n2", "n3", "n1")));
    }

    private void measurePlan(String name, ReconfigurationPlan plan) throws InterruptedException {
        load.takeSample();
        long startNanos = System.nanoTime();
        long pauseMillis = operator.reconfigure(plan).pauseMillis();
        long totalMillis = (System.nanoTime() - startNanos) / 1_000_000;
        Thread.sleep(2_000);
        System.out.printf(
                "%s: %d ms, pause %d ms; %s%n", name, totalMillis, pauseMillis, describeSample(load.takeSample()));
    }

    private static String describeSample(VoteLoad.Sample sample) {
        return "%d votes, %d refused, latency p50 %.1f, p99 %.1f, max %.1f ms"
                .formatted(
                        sample.voteCount(),
                        sample.refusalCount(),
                        sample.getLatencyMillis(0.5),
                        sample.getLatencyMillis(0.99),
                        sample.getLatencyMillis(1));
    }

    static Duration getProcessCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
