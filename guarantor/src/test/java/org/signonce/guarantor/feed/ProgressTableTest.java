package org.signonce.guarantor.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.api.ledger.SpendFeedPosition;

class ProgressTableTest {
    private static final int KEY_COUNT = 12;

    @Test
    void reportsForARangeOnlyWhatHoldsForEachOfItsKeys() {
        RandomGenerator random = new SplittableRandom(1);
        ProgressTable table = new ProgressTable();
        long[] expectedHeights = new long[KEY_COUNT];
        for (int round = 0; round < 500; round++) {
            KeyRange merged = drawRange(random);
            long height = random.nextLong(round + 1);
            table.merge(new FeedProgress(0, merged, new SpendFeedPosition(height, 0), 0));
            for (int key = (int) merged.start(); key < merged.end(); key++) {
                expectedHeights[key] = Math.max(expectedHeights[key], height);
            }
            ProgressTable peer = new ProgressTable();
            table.list().forEach(peer::merge);

            KeyRange queried = drawRange(random);
            assertThat(peer.get(0, queried).position().height())
                    .isEqualTo(Arrays.stream(expectedHeights, (int) queried.start(), (int) queried.end())
                            .min()
                            .orElseThrow());
            assertThat(peer.get(1, queried).position()).isEqualTo(SpendFeedPosition.START);
        }
        table.merge(new FeedProgress(0, KeyRange.ALL, new SpendFeedPosition(500, 0), 0));
        assertThat(table.list()).hasSize(1);
    }

    private static KeyRange drawRange(RandomGenerator random) {
        long start = random.nextLong(KEY_COUNT);
        return new KeyRange(start, random.nextLong(start + 1, KEY_COUNT + 1));
    }
}
