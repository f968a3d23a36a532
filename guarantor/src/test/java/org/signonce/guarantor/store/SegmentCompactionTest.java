package org.signonce.guarantor.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.crypto.Hash;

/** A compaction is in no log, so a checkpoint that it interrupts must still write every lock. */
class SegmentCompactionTest {
    private static final long FALLBACK_TIME_MILLIS = 1L << 40;

    /** On both sides of the slots in a page and in a batch of a scan. */
    private static final int[] LOCK_COUNTS = {5, 55, 57, 255, 257, 1_500};

    static LongStream listSeeds() {
        return LongStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void checkpointKeepsEveryLiveLock(long seed) {
        var random = new SplittableRandom(seed);
        var node = new LoggedTable(random);
        int lockCount = LOCK_COUNTS[(int) (seed % LOCK_COUNTS.length)];
        List<SpendRecord> expectedSpends = new ArrayList<>();
        for (int index = 0; index < lockCount; index++) {
            var range = new SpendRecord.Range(new LockKey(1, 2, index), FALLBACK_TIME_MILLIS, 0, index + 1L);
            expectedSpends.add(new SpendRecord(Hash.createRandom(random), List.of(range)));
            node.write(new LogEntry.Spends(0, 0, List.of(expectedSpends.getLast())));
        }

        for (int step = 0; step < 60; step++) {
            node.writeCheckpointPage(random.nextInt(1, 30 * lockCount));
            if (random.nextInt(3) == 0 && expectedSpends.size() > 1) {
                SpendRecord closed = expectedSpends.remove(random.nextInt(expectedSpends.size()));
                var closure = new LockSettlement.Closed(
                        closed.ranges().getFirst().lock(), FALLBACK_TIME_MILLIS, List.of(LockNumber.of(1, step)));
                node.write(new LogEntry.Settlements(1_000, List.of(closure)));
                RecordTable table = node.getTable();
                table.compactSegment(table.findSegmentFrom(0));
                assertThat(table.getOccupiedBytes()).isEqualTo(table.getLiveBytes());
            }
            if (random.nextInt(8) == 0) {
                node.restart();
            }
            assertThat(node.getTable().countLocks(KeyRange.ALL)).isEqualTo(expectedSpends.size());
        }

        assertThat(expectedSpends).allMatch(spend -> {
            SpendRecord.Range range = spend.ranges().getFirst();
            return spend.spendId()
                    .equals(node.getTable().findLock(range.lock()).findOverlappingSpend(range.start(), range.end()));
        });
    }
}
