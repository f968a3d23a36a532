package org.signonce.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FingerprintTableTest {
    private final FingerprintTable table = new FingerprintTable(256);
    private final long[] keys = new SplittableRandom(1).longs(1_000).toArray();

    @Test
    void keepsTheFirstValueOfTheNewestKeysAndDropsTheOldest() {
        for (int index = 0; index < keys.length; index++) {
            table.putIfAbsent(keys[index], index + 1, true);
        }

        for (int index = 0; index < keys.length; index++) {
            assertThat(table.get(keys[index])).isEqualTo(index < 512 ? FingerprintTable.ABSENT : index + 1);
        }
        assertThat(table.putIfAbsent(keys[600], 1, true)).isEqualTo(601);
        assertThat(table.readPage(0, 0, 1).keysAndValues()).containsExactly(keys[512], 513);
    }

    @Test
    void distinguishesKeysWithEqualSlotAndTag() {
        table.putIfAbsent(7L, 1, true);
        table.putIfAbsent(1L << 40 | 7L, 2, true);

        assertThat(table.get(7L)).isEqualTo(1);
        assertThat(table.get(1L << 40 | 7L)).isEqualTo(2);
        assertThat(table.get(1L << 41 | 7L)).isEqualTo(FingerprintTable.ABSENT);
    }

    @Test
    void pageOmitsTheEntriesOfPeersFromTheGivenSequenceOn() {
        for (int index = 0; index < 4; index++) {
            table.putIfAbsent(keys[index], index + 1, index == 2);
        }

        FingerprintTable.Page page = table.readPage(0, 1, 10);

        assertThat(page.keysAndValues()).containsExactly(keys[0], 1, keys[2], 3);
        assertThat(page.endSequence()).isEqualTo(4);
    }
}
