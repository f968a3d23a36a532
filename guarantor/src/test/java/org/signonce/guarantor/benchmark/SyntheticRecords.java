package org.signonce.guarantor.benchmark;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockPage;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.ScanCursor;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** Reproducible spend records of numbered locks, for filling a store without signatures. */
final class SyntheticRecords {
    static final int BATCH_SIZE = 256;
    static final long AMOUNT = 280;
    static final long FALLBACK_TIME_MILLIS = 1_900_000_000_000L;
    private static final int LOCKS_PER_TABLE = 1 << 20;

    private SyntheticRecords() {}

    static SpendRecord createRecord(long lockIndex, long spendIndex) {
        SplittableRandom random = new SplittableRandom(lockIndex);
        LockKey key = new LockKey(random.nextLong() >>> 32, random.nextLong(), lockIndex);
        return new SpendRecord(
                Hash.createRandom(new SplittableRandom(key.idHigh() + spendIndex)),
                List.of(new SpendRecord.Range(
                        key, FALLBACK_TIME_MILLIS, spendIndex * AMOUNT, (spendIndex + 1) * AMOUNT)));
    }

    /** Passes pages of {@code lockCount} locks to {@code consumer}. The spends of each have settled. */
    static void generateSettledPages(
            NetworkId networkId, int lockCount, IntUnaryOperator spendCounts, Consumer<LogEntry> consumer) {
        for (int start = 0; start < lockCount; start += LOCKS_PER_TABLE) {
            RecordTable table = new RecordTable(networkId, 0);
            for (int index = start; index < Math.min(lockCount, start + LOCKS_PER_TABLE); index++) {
                SpendRecord.Range last = createRecord(index, spendCounts.applyAsInt(index) - 1L)
                        .ranges()
                        .getFirst();
                var range = new SpendRecord.Range(last.lock(), FALLBACK_TIME_MILLIS, 0, last.end());
                table.addSpend(new SpendRecord(Hash.ZERO, List.of(range)), 0);
                table.coalesceLock(last.lock(), IntervalSet.ofBounds(0, last.end()), Integer.MAX_VALUE, 0);
            }
            for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
                LockPage page = table.readPage(KeyRange.ALL, 0, cursor, 4 << 20, 0);
                consumer.accept(page.locks());
                cursor = page.next();
            }
        }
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
