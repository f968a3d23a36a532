package org.signonce.ledger.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.PartitionKey;

class MigrationPacerTest {
    private static final long LOCK_COUNT = 40_000_000;

    private final MigrationPacer pacer = new MigrationPacer();

    @Test
    void smallNetworkMovesAtOnce() {
        assertThat(countDueLocks(500, 0)).isEqualTo(500);
    }

    @Test
    void largeNetworkMovesAtAConstantRateFromTheRetirement() {
        assertThat(pacer.advanceMigrations(List.of(), LOCK_COUNT, 0)).isEmpty();

        assertThat(countDueLocks(LOCK_COUNT, 1_000)).isEqualTo(500);
        assertThat(countDueLocks(LOCK_COUNT, 1_099)).isEqualTo(50_000);
        assertThat(countDueLocks(LOCK_COUNT, 90_000)).isEqualTo(LOCK_COUNT);
    }

    @Test
    void reopenedCommitteeStartsAgain() {
        countDueLocks(LOCK_COUNT, 0);
        pacer.advanceMigrations(List.of(), LOCK_COUNT, 3_600_000);

        assertThat(countDueLocks(LOCK_COUNT, 7_200)).isEqualTo(500);
    }

    private long countDueLocks(long lockCount, long nowSeconds) {
        long endKeyHash = pacer.advanceMigrations(List.of(3), lockCount, nowSeconds * 1_000)
                .getFirst()
                .endKeyHash();
        return Math.round((double) endKeyHash / PartitionKey.HASH_COUNT * lockCount);
    }
}
