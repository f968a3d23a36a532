package org.signonce.protocol;

import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * The salted 64-bit fingerprints of signed lock proofs that have passed verification. It is set-associative and bounded, and
 * a miss costs one verification. Thread-safe: a race can only lose an entry.
 */
final class VerifiedProofCache {
    private static final Domain DOMAIN = new Domain("lock/proof-cache");
    private static final int WAYS = 4;
    private static final int INITIAL_CAPACITY = 256;

    /** 32 MiB, reached after 16,384 proofs. */
    private static final int MAX_CAPACITY = 1 << 22;

    private static final int GROWTH_FACTOR = 128;

    /** Secret, so that nobody can search for a forged proof with the fingerprint of a valid one. It affects no result. */
    private static final long SALT = new SecureRandom().nextLong();

    private final AtomicInteger insertCount = new AtomicInteger();
    private volatile AtomicLongArray fingerprints = new AtomicLongArray(INITIAL_CAPACITY);

    static Hash computeKey(NetworkId networkId, Hash lockId, LockProof.LedgerSignature proof) {
        Encodable body = writer -> writer.writeLong(SALT).write(lockId).write(proof);
        return networkId.hash(DOMAIN, body);
    }

    boolean containsKey(Hash key) {
        AtomicLongArray slots = fingerprints;
        int start = getBucketStart(slots, key);
        for (int slot = start; slot < start + WAYS; slot++) {
            if (slots.getOpaque(slot) == getFingerprint(key)) {
                return true;
            }
        }
        return false;
    }

    void addKey(Hash key) {
        AtomicLongArray slots = fingerprints;
        if (slots.length() < MAX_CAPACITY && insertCount.incrementAndGet() == slots.length() / 2) {
            slots = new AtomicLongArray(slots.length() * GROWTH_FACTOR);
            fingerprints = slots;
        }
        int start = getBucketStart(slots, key);
        for (int slot = start + WAYS - 1; slot > start; slot--) {
            slots.setOpaque(slot, slots.getOpaque(slot - 1));
        }
        slots.setOpaque(start, getFingerprint(key));
    }

    private static int getBucketStart(AtomicLongArray slots, Hash key) {
        return (int) key.word0() & (slots.length() - WAYS);
    }

    private static long getFingerprint(Hash key) {
        return key.word1() | 1;
    }
}
