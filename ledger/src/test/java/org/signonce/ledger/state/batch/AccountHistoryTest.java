package org.signonce.ledger.state.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.ledger.store.HistoryFixture;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

class AccountHistoryTest {
    /** Exceeds the interval of the highest checkpoint level. */
    private static final int MOVEMENT_COUNT = 270_000;

    private static final int MOVEMENTS_PER_BATCH = 100;

    @Test
    void seeksByHeightAndByIndexAcrossAllCheckpointLevels() {
        Random random = new Random(1);
        NetworkId networkId = new NetworkId(Hash.ZERO);
        PublicKey account = SigningKey.generate(random).getPublicKey();

        var accounts = new AccountHistory(networkId, new HistoryFixture().history, 7);
        for (int index = 1; index <= MOVEMENT_COUNT; index++) {
            accounts.add(
                    account, Math.ceilDiv(index, MOVEMENTS_PER_BATCH), new StoredMovement.Payment(index, 1, 0, false));
        }

        IntStream boundaries =
                IntStream.of(0, 1, 63, 64, 65, 4095, 4096, 4097, 262_143, 262_144, 262_145, MOVEMENT_COUNT);
        IntStream.concat(boundaries, random.ints(200, 1, MOVEMENT_COUNT))
                .asLongStream()
                .forEach(index -> {
                    assertPage(
                            accounts.getMovements(new MovementQuery(account, 0, Long.MAX_VALUE, index, 3)),
                            index,
                            Math.min(3, index));
                    long height = Math.ceilDiv(index, MOVEMENTS_PER_BATCH);
                    assertPage(
                            accounts.getMovements(new MovementQuery(
                                    account, height, height, Long.MAX_VALUE, MovementQuery.MAX_LIMIT)),
                            height * MOVEMENTS_PER_BATCH,
                            height == 0 ? 0 : MOVEMENTS_PER_BATCH);
                });
    }

    /** The amount of each movement equals its index. */
    private static void assertPage(StoredMovementPage page, long expectedIndex, long expectedCount) {
        assertThat(page.newestIndex()).isEqualTo(expectedIndex);
        assertThat(page.netAmount()).isEqualTo(expectedIndex * (expectedIndex + 1) / 2);
        assertThat(page.entries())
                .map(entry -> entry.movement().getSignedAmount())
                .isEqualTo(Stream.iterate(expectedIndex, index -> index - 1)
                        .limit(expectedCount)
                        .toList());
    }
}
