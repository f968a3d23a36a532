package org.signonce.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SignatureSupport;
import org.signonce.testkit.run.WorkerShare;

class WalletKeysTest {
    private static final NetworkId NETWORK_ID = new NetworkId(new Hash(1, 2, 3, 4));

    @Test
    void workersDivideTheWalletsWithoutGaps() {
        int walletCount = 0;
        for (int index = 0; index < 7; index++) {
            var share = new WorkerShare(index, 7);
            assertThat(share.findFirstIndex(100)).isEqualTo(walletCount);
            walletCount += share.divideCount(100);
        }

        assertThat(walletCount).isEqualTo(100);
    }

    @Test
    void theWalletsOfEachLoadThreadCoverEveryKeyRange() {
        var keys = new WalletKeys(NETWORK_ID, Hash.ZERO, 2, 3_000);

        assertThat(keys.divideEvenly(6))
                .allSatisfy(group -> assertThat(Arrays.stream(group)
                                .mapToLong(index -> PartitionKey.compute(
                                                NETWORK_ID, keys.getCommitteeId(index), keys.getPublicKey(index))
                                        / (PartitionKey.HASH_COUNT / 8))
                                .distinct())
                        .hasSize(16));
    }

    @Test
    void derivesTheStandardPublicKeysBetweenSignatures() {
        SignatureSupport.warmUp();
        for (int count : List.of(1, 63, 64, 65, 1_024, 1_025)) {
            var keys = new WalletKeys(NETWORK_ID, new Hash(count, 0, 0, 0), 1, count);
            for (int index = 0; index < count; index++) {
                assertThat(keys.getPublicKey(index))
                        .isEqualTo(keys.deriveSigningKey(index).getPublicKey());
            }
            assertThat(keys.getPublicKey(0).verify(Hash.ZERO, keys.signDigest(0, Hash.ZERO)))
                    .isTrue();
        }
    }

    @Test
    void eachWalletSignsWithItsOwnKeyBeforeAndAfterTheWarmUp() {
        var keys = new WalletKeys(NETWORK_ID, Hash.ZERO, 2, 90);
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
    void groupsHaveAscendingKeysAcrossTwoCommittees() {
        var keys = new WalletKeys(NETWORK_ID, Hash.ZERO, 2, 90);

        List<int[]> groups = keys.divideByPartitionKey(3);

        long previousMax = -1;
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
        assertThat(previousMax).isLessThan(2 * PartitionKey.HASH_COUNT);
    }
}
