package org.signonce.protocol;

import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** The key by which every tier is partitioned: {@code committeeId << 32 | keyHash}, a non-negative long. */
public final class PartitionKey {
    /** The number of key hashes, which is the width of one committee's key range. */
    public static final long HASH_COUNT = 1L << 32;
    /** The exclusive upper bound of all partition keys. */
    public static final long LIMIT = (Committee.MAX_ID + 1L) * HASH_COUNT;

    private static final Domain DOMAIN = new Domain("partition");

    private PartitionKey() {}

    public static long compute(NetworkId networkId, int committeeId, PublicKey owner) {
        return of(committeeId, hashKey(networkId, owner));
    }

    public static long of(int committeeId, long keyHash) {
        return committeeId * HASH_COUNT + keyHash;
    }

    /** Returns the 32-bit hash of an owner or account key. */
    public static long hashKey(NetworkId networkId, PublicKey key) {
        return networkId.hash(DOMAIN, key.point()).word0() >>> 32;
    }

    public static int getCommitteeId(long partitionKey) {
        return (int) (partitionKey >>> 32);
    }

    public static long getKeyHash(long partitionKey) {
        return partitionKey & (HASH_COUNT - 1);
    }
}
