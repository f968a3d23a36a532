package org.signonce.guarantor.benchmark;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.store.Checkpointer;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockPage;
import org.signonce.guarantor.store.LockSettlement;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.ScanCursor;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.ProductionEnvironment;

/**
 * Runs one node's store in a steady state, in virtual time, and prints its live heap and the time of a restart. Each wallet
 * pays from a lock of 18 fares, which then closes and is replaced. Every spend settles.
 *
 * <p>Arguments: {@code DATA_DIRECTORY WALLET_COUNT VOTES_PER_SECOND MINUTES}. The directory must not exist.
 */
public final class CapacityBenchmark implements AutoCloseable {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    private static final int FARES_PER_LOCK = 18;
    private static final int ROUND_SECONDS = 30;
    private static final int LOCKS_PER_SETTLEMENT = 1_024;

    private final ProductionEnvironment environment;
    private final LockStore store;
    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] spendCounts;
    private long closedCount;

    private CapacityBenchmark(Path directory, int walletCount) {
        environment = ProductionEnvironment.builder("store", NETWORK_ID)
                .openDataDirectory(directory)
                .build();
        store = environment.callOnLoop(() -> LockStore.open(environment, NETWORK_ID));
        spendCounts = new byte[walletCount];
    }

    public static void main(String[] arguments) {
        Path directory = Path.of(arguments[0]);
        try (var environment = ProductionEnvironment.builder("store", NETWORK_ID)
                .createDataDirectory(directory)
                .build()) {
            environment.runOnLoop(() -> LockStore.initialize(environment.getStorage()));
        }
        runLoad(
                directory,
                Integer.parseInt(arguments[1]),
                Integer.parseInt(arguments[2]),
                Integer.parseInt(arguments[3]));
        System.gc();
        long startNanos = System.nanoTime();
        try (var restarted = new CapacityBenchmark(directory, 0)) {
            restarted.printSizes("restart in %d ms".formatted((System.nanoTime() - startNanos) / 1_000_000));
        }
    }

    private static void runLoad(Path directory, int walletCount, int votesPerSecond, int minutes) {
        try (var benchmark = new CapacityBenchmark(directory, walletCount)) {
            benchmark.fillStore();
            for (int second = 0; second <= 60 * minutes; second++) {
                if (second % 300 == 0) {
                    benchmark.printSizes("minute " + second / 60);
                }
                benchmark.runSecond(second, votesPerSecond);
            }
        }
    }

    private void fillStore() {
        for (int wallet = 0; wallet < spendCounts.length; wallet++) {
            spendCounts[wallet] = (byte) random.nextInt(1, FARES_PER_LOCK);
        }
        SyntheticRecords.generateSettledPages(
                NETWORK_ID,
                spendCounts.length,
                wallet -> spendCounts[wallet],
                page -> store.getTable().addLocks((LogEntry.Page) page));
        // The log starts like a checkpoint, with the locks in the order of their segments.
        for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
            LockPage page = store.readPage(KeyRange.ALL, 0, cursor, GuarantorConfig.DEFAULTS.pageBytes());
            environment.<Boolean>await(callback -> {
                store.append(page.locks());
                store.awaitDurable(() -> callback.accept(true));
            });
            cursor = page.next();
        }
        // Virtual time runs about ten times as fast as the checkpoints' clock.
        GuarantorConfig config = Json.applyOverrides(
                "benchmark",
                GuarantorConfig.DEFAULTS,
                Json.getMapper()
                        .createObjectNode()
                        .put("checkpoint_bytes_per_second", 160 << 20)
                        .put("page_bytes", 1 << 20),
                GuarantorConfig.class);
        environment.runOnLoop(() -> new Checkpointer(environment, store, config).start());
    }

    private void runSecond(int second, int voteCount) {
        for (int count = 0; count < voteCount; count += 2_000) {
            List<SpendRecord> spends = new ArrayList<>();
            random.ints(2_000, 0, spendCounts.length).forEach(wallet -> {
                long spendIndex = spendCounts[wallet]++;
                spends.add(SyntheticRecords.createRecord(
                        spendIndex / FARES_PER_LOCK * spendCounts.length + wallet, spendIndex % FARES_PER_LOCK));
            });
            environment.execute(() -> store.write(new LogEntry.Spends(0, second, spends)));
        }
        long step = second % ROUND_SECONDS;
        var keys = new KeyRange(
                PartitionKey.HASH_COUNT * step / ROUND_SECONDS, PartitionKey.HASH_COUNT * (step + 1) / ROUND_SECONDS);
        List<LockKey> dueLocks = new ArrayList<>();
        environment.runOnLoop(() -> store.getTable().sweep(keys, 0, second, Integer.MAX_VALUE, _ -> {}, dueLocks::add));
        dueLocks.stream()
                .map(this::settleLock)
                .gather(Gatherers.windowFixed(LOCKS_PER_SETTLEMENT))
                .forEach(locks -> environment.execute(() -> store.write(new LogEntry.Settlements(second, locks))));
        environment.<Boolean>await(callback -> store.awaitDurable(() -> callback.accept(true)));
    }

    private LockSettlement settleLock(LockKey lock) {
        long spendCount = spendCounts[(int) (lock.idLow() % spendCounts.length)]
                - lock.idLow() / spendCounts.length * FARES_PER_LOCK;
        // Every other number belongs to a second committee.
        return spendCount >= FARES_PER_LOCK
                ? new LockSettlement.Closed(lock, SyntheticRecords.FALLBACK_TIME_MILLIS, List.of(2 * ++closedCount))
                : new LockSettlement.Spent(lock, IntervalSet.ofBounds(0, spendCount * SyntheticRecords.AMOUNT));
    }

    private void printSizes(String label) {
        environment.runOnLoop(() -> {
            System.gc();
            long heapBytes =
                    Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory() - spendCounts.length;
            long lockCount = store.getTable().countLocks(KeyRange.ALL);
            System.out.printf(
                    "%s: %d live and %d closed locks, %d MiB of heap (%.1f bytes for each live lock), %d MiB of log%n",
                    label,
                    lockCount,
                    store.getTable().getClosedLockCount(),
                    heapBytes >> 20,
                    (double) heapBytes / lockCount,
                    store.getLogBytes() >> 20);
        });
    }

    @Override
    public void close() {
        environment.close();
    }
}
