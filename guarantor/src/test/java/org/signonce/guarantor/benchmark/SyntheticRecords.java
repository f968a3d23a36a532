package org.signonce.guarantor.benchmark;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.crypto.Hash;

/** Reproducible spend records of numbered locks, for filling a store without signatures. */
final class SyntheticRecords {
    static final int BATCH_SIZE = 256;
    private static final long AMOUNT = 280;
    private static final long FALLBACK_TIME_MILLIS = 1_900_000_000_000L;

    private SyntheticRecords() {}

    static SpendRecord createRecord(long lockIndex, long spendIndex) {
        SplittableRandom random = new SplittableRandom(lockIndex);
        LockKey key = new LockKey(random.nextLong() >>> 32, random.nextLong(), random.nextLong());
        return new SpendRecord(
                Hash.createRandom(new SplittableRandom(key.idLow() + spendIndex)),
                List.of(new SpendRecord.Range(
                        key, FALLBACK_TIME_MILLIS, spendIndex * AMOUNT, (spendIndex + 1) * AMOUNT)));
    }

    /** Passes {@code spendsPerLock} records of each of {@code lockCount} locks to {@code consumer}, in batches. */
    static void generateBatches(int lockCount, int spendsPerLock, Consumer<List<SpendRecord>> consumer) {
        for (long start = 0; start < (long) lockCount * spendsPerLock; start += BATCH_SIZE) {
            consumer.accept(LongStream.range(start, Math.min(start + BATCH_SIZE, (long) lockCount * spendsPerLock))
                    .mapToObj(index -> createRecord(index % lockCount, index / lockCount))
                    .toList());
        }
    }
}
