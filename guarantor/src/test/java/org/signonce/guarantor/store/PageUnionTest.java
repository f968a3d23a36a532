package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.crypto.Hash;

/** A copied lock may replace the stored one only if it contains it. The two share a history here, and may then diverge. */
class PageUnionTest {
    private static final LockKey KEY = new LockKey(1, 2, 3);
    private static final int COIN_COUNT = 40;

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsTheCoinsAndMarksOfBothLocks(long seed) {
        var random = new SplittableRandom(seed);
        for (int round = 0; round < 200; round++) {
            var target = new RecordTable(LoggedTable.NETWORK_ID, 1);
            var source = new RecordTable(LoggedTable.NETWORK_ID, 2);
            Set<Long> expectedCoins = new HashSet<>();
            int sharedCount = random.nextInt(1, 5);
            for (int step = 0; step < sharedCount + random.nextInt(5); step++) {
                List<RecordTable> tables = step < sharedCount
                        ? List.of(source, target)
                        : List.of(random.nextInt(4) == 0 ? target : source);
                long coin = random.nextInt(4) == 0 ? random.nextInt(COIN_COUNT) : step;
                Hash spendId = new Hash(1, coin, random.nextInt(8) / 7, 0);
                var spend = new SpendRecord(
                        spendId, List.of(new SpendRecord.Range(KEY, 1L << 40, coin, coin + 1)), random.nextInt(8) == 0);
                tables.forEach(table -> table.addSpend(spend, 0));
                expectedCoins.add(coin);
                if (random.nextInt(8) == 0) {
                    int keptCount = random.nextInt(3);
                    tables.forEach(table -> table.coalesceLock(KEY, IntervalSet.EMPTY, 1_000, keptCount));
                }
            }
            LogEntry.Page previousPage = readPage(target);
            target.addLocks(readPage(source));
            assertThat(target.containsPage(previousPage)).isTrue();
            assertThat(target.containsPage(readPage(source))).isTrue();
            LockState state = target.findLock(KEY);
            assertThat(LongStream.range(0, COIN_COUNT).filter(coin -> state.conflictsWith(coin, coin + 1, Hash.ZERO)))
                    .containsExactlyInAnyOrderElementsOf(expectedCoins);
            assertThat(target.summarize(KeyRange.ALL, 0).coveredAmount()).isEqualTo(expectedCoins.size());
        }
    }

    private static LogEntry.Page readPage(RecordTable table) {
        return table.readPage(KeyRange.ALL, 0, ScanCursor.START, 1 << 16, 0).locks();
    }
}
