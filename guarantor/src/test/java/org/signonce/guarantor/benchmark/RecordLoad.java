package org.signonce.guarantor.benchmark;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.member.ReplicateRequest;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/** Writes records of random {@link SyntheticRecords} locks to all members of their shards, as primaries would. */
final class RecordLoad {
    private static final int ROUNDS_PER_SECOND = 100;

    private final ProductionEnvironment environment;
    private final Supplier<ShardMap> maps;
    private final int recordsPerRound;
    private final int firstSpendIndex;
    private final byte[] spendCounts;
    private final SplittableRandom random = new SplittableRandom(1);
    private final LongArrayList latenciesNanos = new LongArrayList();
    private long nextRoundNanos = System.nanoTime();

    RecordLoad(
            ProductionEnvironment environment,
            Supplier<ShardMap> maps,
            int lockCount,
            int firstSpendIndex,
            int recordsPerSecond) {
        this.environment = environment;
        this.maps = maps;
        this.recordsPerRound = recordsPerSecond / ROUNDS_PER_SECOND;
        this.firstSpendIndex = firstSpendIndex;
        this.spendCounts = new byte[lockCount];
        environment.execute(this::sendRound);
    }

    /** Describes the latency of the successful writes since the previous call. */
    String describeLatencies() {
        long[] sorted = environment.callOnLoop(() -> {
            long[] values = latenciesNanos.longStream().sorted().toArray();
            latenciesNanos.clear();
            return values;
        });
        return sorted.length == 0
                ? "no writes"
                : "%d writes, p50 %.1f, p99 %.1f, max %.1f ms"
                        .formatted(
                                sorted.length,
                                sorted[sorted.length / 2] / 1e6,
                                sorted[(int) (sorted.length * 0.99)] / 1e6,
                                sorted[sorted.length - 1] / 1e6);
    }

    private void sendRound() {
        List<SpendRecord> spends = new ArrayList<>();
        random.ints(recordsPerRound, 0, spendCounts.length)
                .forEach(lock ->
                        spends.add(SyntheticRecords.createRecord(lock, (long) firstSpendIndex + spendCounts[lock]++)));
        ShardMap map = maps.get();
        for (ShardConfiguration shard : map.shards()) {
            List<SpendRecord> shardSpends = spends.stream()
                    .filter(spend -> shard.range()
                            .contains(spend.ranges().getFirst().lock().partitionKey()))
                    .toList();
            var request = new ReplicateRequest(
                    shard.getId(),
                    shard.members(),
                    0,
                    new LogEntry.Spends(0, LockStore.getTimeSeconds(environment), shardSpends));
            long startNanos = System.nanoTime();
            for (String nodeId : shard.getNodeIds()) {
                environment
                        .getNetwork()
                        .call(
                                map.getEndpoint(nodeId),
                                MemberMethods.REPLICATE,
                                request,
                                Duration.ofSeconds(3),
                                result -> {
                                    if (result instanceof CallResult.Success) {
                                        latenciesNanos.add(System.nanoTime() - startNanos);
                                    }
                                });
            }
        }
        nextRoundNanos += 1_000_000_000 / ROUNDS_PER_SECOND;
        environment.schedule(Duration.ofNanos(Math.max(0, nextRoundNanos - System.nanoTime())), this::sendRound);
    }
}
