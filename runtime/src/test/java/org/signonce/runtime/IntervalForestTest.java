package org.signonce.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IntervalForestTest {
    private record Interval(long key, long start, long end, int node) {}

    @Test
    void findsTheSameOverlapsAsALinearScan() {
        Random random = new Random(1);
        IntervalForest forest = new IntervalForest(random.nextLong(), 0);
        List<Interval> intervals = new ArrayList<>();
        for (int step = 0; step < 5_000; step++) {
            long key = random.nextInt(5);
            long start = random.nextInt(20_000);
            long end = start + 1 + random.nextInt(random.nextInt(20) == 0 ? 2_000 : 10);
            List<Integer> found = new ArrayList<>();
            forest.forEachOverlap(key, start, end, found::add);

            assertThat(found.stream().sorted().toList())
                    .isEqualTo(intervals.stream()
                            .filter(other -> other.key() == key && other.start() < end && start < other.end())
                            .map(Interval::node)
                            .toList());
            intervals.add(new Interval(key, start, end, forest.insert(key, start, end)));
        }
    }

    /** Most intervals follow the previous one of their key, and the ends of some keys pass 32 bits. */
    @Test
    void findsTheSameOverlapsAsALinearScanWhenMostIntervalsAscend() {
        Random random = new Random(2);
        IntervalForest forest = new IntervalForest(random.nextLong(), 0);
        List<Interval> intervals = new ArrayList<>();
        long[] nextStarts = {0, 0, (1L << 31) - 500, (1L << 32) - 500, (1L << 32) - 2, 1L << 40};
        for (int step = 0; step < 6_000; step++) {
            int key = random.nextInt(nextStarts.length);
            long start = Math.max(
                    0,
                    nextStarts[key]
                            - (random.nextInt(key % 2 == 0 ? 12 : 60) == 0
                                    ? random.nextInt(random.nextBoolean() ? 6 : 120)
                                    : 0));
            long end = start + 1 + random.nextInt(3);
            if (random.nextBoolean()) {
                List<Integer> found = new ArrayList<>();
                forest.forEachOverlap(key, start, end, found::add);
                assertThat(found.stream().sorted().toList())
                        .isEqualTo(intervals.stream()
                                .filter(other -> other.key() == key && other.start() < end && start < other.end())
                                .map(Interval::node)
                                .toList());
            } else {
                intervals.add(new Interval(key, start, end, forest.insert(key, start, end)));
                nextStarts[key] = Math.max(nextStarts[key], end + random.nextInt(2));
            }
        }
    }

    @Test
    void findsALowIntervalAmongManyAscendingOnes() {
        IntervalForest forest = new IntervalForest(7, 0);
        for (int offset = 0; offset < 300_000; offset++) {
            forest.insert(1, offset, offset + 1);
        }

        List<Integer> found = new ArrayList<>();
        forest.forEachOverlap(1, 0, 2, found::add);
        assertThat(found).containsExactly(1, 2);
    }

    /** An unbalanced tree would overflow the stack on this order. */
    @Test
    void staysBalancedWhenTheLastCoinIsSpentFirstAndTheRestInOrder() {
        IntervalForest forest = new IntervalForest(7, 0);
        int lastNode = forest.insert(1, 999_999, 1_000_000);
        for (int offset = 0; offset < 300_000; offset++) {
            forest.insert(1, offset, offset + 1);
        }

        List<Integer> found = new ArrayList<>();
        forest.forEachOverlap(1, 299_999, 1_000_000, found::add);
        assertThat(found).containsExactly(forest.getNodeCount(), lastNode);
    }
}
