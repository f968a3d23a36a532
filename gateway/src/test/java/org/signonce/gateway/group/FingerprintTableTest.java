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
            table.putIfAbsent(keys[index], index + 1);
        }

        for (int index = 0; index < keys.length; index++) {
            assertThat(table.get(keys[index])).isEqualTo(index < 512 ? FingerprintTable.ABSENT : index + 1);
        }
        assertThat(table.putIfAbsent(keys[600], 1)).isEqualTo(601);
        assertThat(table.readPage(FingerprintTable.Cursor.START, false, 1).keysAndValues())
                .containsExactly(keys[512], 513);
    }

    @Test
    void distinguishesKeysWithEqualSlotAndTag() {
        table.putIfAbsent(7L, 1);
        table.putIfAbsent(1L << 40 | 7L, 2);

        assertThat(table.get(7L)).isEqualTo(1);
        assertThat(table.get(1L << 40 | 7L)).isEqualTo(2);
        assertThat(table.get(1L << 41 | 7L)).isEqualTo(FingerprintTable.ABSENT);
    }

    @Test
    void localPageOmitsTheEntriesOfPeers() {
        table.mergePage(1, new long[] {keys[0], 1}, FingerprintTable.Source.STREAM);
        table.putIfAbsent(keys[1], 3);
        table.mergePage(1, new long[] {keys[2], 5}, FingerprintTable.Source.COPY);

        FingerprintTable.Page page = table.readPage(FingerprintTable.Cursor.START, true, 10);

        assertThat(page.keysAndValues()).containsExactly(keys[1], 3);
        assertThat(page.endCursor()).isEqualTo(table.getEndCursor());
        assertThat(table.readPage(FingerprintTable.Cursor.START, false, 10).keysAndValues())
                .containsExactly(keys[0], 1, keys[1], 3, keys[2], 5);
    }
}
