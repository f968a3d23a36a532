package org.signonce.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LongTableTest {
    @Test
    void frozenChunksIgnoreLaterWrites() {
        LongTable table = new LongTable(2);
        table.set(5000, 1, 7);
        List<long[]> frozen = table.freezeChunks();
        table.set(5000, 1, 8);
        table.set(0, 0, 9);

        LongTable restored = new LongTable(2);
        frozen.forEach(restored::restoreChunk);

        assertThat(List.of(restored.get(5000, 1), restored.get(0, 0))).containsExactly(7L, 0L);
        assertThat(List.of(table.get(5000, 1), table.get(0, 0))).containsExactly(8L, 9L);
    }
}
