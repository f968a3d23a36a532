package org.signonce.guarantor.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.store.Checkpointer;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.production.ProductionEnvironment;

/**
 * Times one node's store: the CPU and disk cost of a checked, durable record, the memory for each lock, and a restart.
 *
 * <p>Arguments: {@code DATA_DIRECTORY LOCK_COUNT RECORDS_PER_LOCK}. The directory must not exist.
 */
public final class StoreBenchmark {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    private static final int FILL_BATCHES_PER_FSYNC = 64;
    private static final int MEASURED_BATCH_COUNT = 4_000;

    private StoreBenchmark() {}

    /** The operations that are timed. */
    public interface Store extends AutoCloseable {
        /** Checks {@code spends} for conflicts and records them. */
        void addSpends(List<SpendRecord> spends, boolean awaitsFsync);

        @Override
        void close();
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        try (ProductionEnvironment environment = ProductionEnvironment.builder("store", NETWORK_ID)
                .createDataDirectory(directory)
                .build()) {
            environment.runOnLoop(() -> LockStore.initialize(environment.getStorage()));
        }
        run(() -> new LogStore(directory), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
    }

    public static void run(Supplier<Store> opener, int lockCount, int recordsPerLock) throws IOException {
        try (Store store = opener.get()) {
            int[] batchCount = {0};
            SyntheticRecords.generateBatches(
                    lockCount,
                    recordsPerLock,
                    spends -> store.addSpends(spends, ++batchCount[0] % FILL_BATCHES_PER_FSYNC == 0));
            measureUpdates(store, lockCount, recordsPerLock);
            System.gc();
            long heapBytes =
                    Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
            System.out.printf(
                    "memory: %d MiB of heap (%d bytes for each lock), %d MiB resident%n",
                    heapBytes >> 20, heapBytes / lockCount, readProcessCounter("status", "VmRSS") >> 10);
        }
        System.gc();
        long startNanos = System.nanoTime();
        try (Store _ = opener.get()) {
            System.out.printf("restart: %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
        }
    }

    private static void measureUpdates(Store store, int lockCount, int recordsPerLock) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        byte[] addedCounts = new byte[lockCount];
        long[] latenciesNanos = new long[MEASURED_BATCH_COUNT];
        Duration startCpu = ShardBenchmark.getProcessCpuTime();
        long startBytes = readProcessCounter("io", "wchar");
        for (int batch = 0; batch < MEASURED_BATCH_COUNT; batch++) {
            List<SpendRecord> spends = random.ints(SyntheticRecords.BATCH_SIZE, 0, lockCount)
                    .mapToObj(lock -> SyntheticRecords.createRecord(lock, (long) recordsPerLock + addedCounts[lock]++))
                    .toList();
            long startNanos = System.nanoTime();
            store.addSpends(spends, true);
            latenciesNanos[batch] = System.nanoTime() - startNanos;
        }
        Arrays.sort(latenciesNanos);
        double recordCount = MEASURED_BATCH_COUNT * (double) SyntheticRecords.BATCH_SIZE;
        System.out.printf(
                "record: %.2f us of CPU, %.0f bytes written; batch latency p50 %.1f, p99 %.1f, max %.1f ms%n",
                ShardBenchmark.getProcessCpuTime().minus(startCpu).toNanos() / 1e3 / recordCount,
                (readProcessCounter("io", "wchar") - startBytes) / recordCount,
                latenciesNanos[MEASURED_BATCH_COUNT / 2] / 1e6,
                latenciesNanos[MEASURED_BATCH_COUNT * 99 / 100] / 1e6,
                latenciesNanos[MEASURED_BATCH_COUNT - 1] / 1e6);
    }

    private static long readProcessCounter(String fileName, String key) throws IOException {
        return Files.readAllLines(Path.of("/proc/self", fileName)).stream()
                .filter(line -> line.startsWith(key))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    private static final class LogStore implements Store {
        private final ProductionEnvironment environment;
        private final LockStore store;

        LogStore(Path directory) {
            environment = ProductionEnvironment.builder("store", NETWORK_ID)
                    .openDataDirectory(directory)
                    .build();
            store = environment.callOnLoop(() -> LockStore.open(environment, NETWORK_ID));
            environment.runOnLoop(() -> new Checkpointer(environment, store, GuarantorConfig.DEFAULTS).start());
        }

        @Override
        public void addSpends(List<SpendRecord> spends, boolean awaitsFsync) {
            environment.<Boolean>await(callback -> {
                store.getTable().prefetchLocks(spends);
                for (SpendRecord spend : spends) {
                    if (store.getTable().findConflictingLock(spend.ranges().getFirst(), spend.spendId()) != null) {
                        throw new IllegalStateException("unexpected conflict for " + spend);
                    }
                    store.getTable().addSpend(spend, 0);
                }
                store.append(new LogEntry.Spends(0, 0, spends));
                if (awaitsFsync) {
                    store.awaitDurable(() -> callback.accept(true));
                } else {
                    callback.accept(true);
                }
            });
        }

        @Override
        public void close() {
            environment.close();
        }
    }
}
