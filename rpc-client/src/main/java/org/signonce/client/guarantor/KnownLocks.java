package org.signonce.client.guarantor;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.crypto.Hash;

/**
 * The holders of each lock: the operators that have voted for it, and therefore do not need its proof again. It is a bounded,
 * set-associative cache of fingerprints: a miss costs a proof, and a false hit costs one round trip. Each operator has one
 * bit of a mask; beyond 64 operators some share a bit, which can only cause false hits.
 */
final class KnownLocks {
    private static final int WAYS = 4;
    private static final int INITIAL_CAPACITY = 256;
    /** 48 MiB. */
    private static final int MAX_CAPACITY = 1 << 22;

    /** Two steps reach the maximum: a wallet's cache stays small, and a gateway's stops growing after 16,384 locks. */
    private static final int GROWTH_FACTOR = 128;

    private final long multiplier;
    private int[] fingerprints = new int[INITIAL_CAPACITY];
    private long[] holderMasks = new long[INITIAL_CAPACITY];
    private int insertCount;

    KnownLocks(RandomGenerator random) {
        this.multiplier = random.nextLong() | 1;
    }

    /** Returns the bits of the operators that hold every lock of {@code payment}. */
    long findHolderMask(Payment payment) {
        long mask = -1;
        for (Input input : payment.spend().inputs()) {
            int slot = findSlot(input.lockId());
            mask &= slot < 0 ? 0 : holderMasks[slot];
        }
        return mask;
    }

    void addHolders(Payment votedPayment, long holderBits) {
        for (Input input : votedPayment.spend().inputs()) {
            int slot = findSlot(input.lockId());
            if (slot < 0) {
                slot = insertLock(input.lockId());
            }
            holderMasks[slot] |= holderBits;
        }
    }

    private int findSlot(Hash lockId) {
        int start = getBucketStart(lockId);
        int fingerprint = computeFingerprint(lockId);
        for (int slot = start; slot < start + WAYS; slot++) {
            if (fingerprints[slot] == fingerprint) {
                return slot;
            }
        }
        return -1;
    }

    private int insertLock(Hash lockId) {
        growIfHalfFull();
        int start = getBucketStart(lockId);
        System.arraycopy(fingerprints, start, fingerprints, start + 1, WAYS - 1);
        System.arraycopy(holderMasks, start, holderMasks, start + 1, WAYS - 1);
        fingerprints[start] = computeFingerprint(lockId);
        holderMasks[start] = 0;
        return start;
    }

    /** Each bucket is copied {@link #GROWTH_FACTOR} times; the entries in the wrong copies age out. */
    private void growIfHalfFull() {
        int capacity = fingerprints.length;
        if (capacity < MAX_CAPACITY && ++insertCount > capacity / 2) {
            fingerprints = Arrays.copyOf(fingerprints, GROWTH_FACTOR * capacity);
            holderMasks = Arrays.copyOf(holderMasks, GROWTH_FACTOR * capacity);
            for (int start = capacity; start < fingerprints.length; start += capacity) {
                System.arraycopy(fingerprints, 0, fingerprints, start, capacity);
                System.arraycopy(holderMasks, 0, holderMasks, start, capacity);
            }
        }
    }

    private int getBucketStart(Hash lockId) {
        return (int) lockId.word0() & (fingerprints.length - WAYS);
    }

    private int computeFingerprint(Hash lockId) {
        return (int) ((lockId.word1() * multiplier) >>> 32) | 1;
    }
}
