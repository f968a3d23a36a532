package org.signonce.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SignatureSupport;
import org.signonce.testkit.run.WorkerShare;

class WalletKeysTest {
    private static final NetworkId NETWORK_ID = new NetworkId(new Hash(1, 2, 3, 4));

    @Test
    void workersDivideTheKeySpaceAndTheWalletsWithoutGaps() {
        long nextStart = 0;
        int walletCount = 0;
        for (int index = 0; index < 7; index++) {
            var share = new WorkerShare(index, 7);
            assertThat(share.getKeyRange(3).start()).isEqualTo(nextStart);
            nextStart = share.getKeyRange(3).end();
            walletCount += share.divideCount(100);
        }
        assertThat(nextStart).isEqualTo(3 * PartitionKey.HASH_COUNT);
        assertThat(walletCount).isEqualTo(100);
    }

    @Test
    void eachWalletSignsWithItsOwnKeyBeforeAndAfterTheWarmUp() {
        var keys = new WalletKeys(NETWORK_ID, Hash.ZERO, new WorkerShare(1, 3).getKeyRange(2), 90);
        for (int round = 0; round < 2; round++) {
            for (int index = 0; index < keys.getCount(); index++) {
                Hash digest = new Hash(round, index, 0, 0);
                assertThat(keys.getPublicKey(index).verify(digest, keys.signDigest(index, digest)))
                        .isTrue();
            }
            SignatureSupport.warmUp();
        }
    }

    @Test
    void groupsHaveAscendingKeysInsideARangeThatSpansTwoCommittees() {
        KeyRange range = new WorkerShare(1, 3).getKeyRange(2);
        var keys = new WalletKeys(NETWORK_ID, Hash.ZERO, range, 90);

        List<int[]> groups = keys.divideByPartitionKey(3);

        long previousMax = range.start() - 1;
        for (int[] group : groups) {
            var partitionKeys = Arrays.stream(group)
                    .mapToLong(index -> PartitionKey.compute(
                            NETWORK_ID,
                            keys.getCommitteeId(index),
                            keys.deriveSigningKey(index).getPublicKey()))
                    .summaryStatistics();
            assertThat(partitionKeys.getCount()).isEqualTo(30);
            assertThat(partitionKeys.getMin()).isGreaterThan(previousMax);
            previousMax = partitionKeys.getMax();
        }
        assertThat(previousMax).isLessThan(range.end());
    }
}
