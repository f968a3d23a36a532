package org.signonce.client.guarantor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Environment;

/**
 * The locks for which one operator has voted, and whose proofs it therefore does not need again. It is a bounded,
 * set-associative cache of fingerprints: a miss costs a proof, and a false hit costs one round trip.
 */
final class KnownLocks {
    private static final int WAYS = 4;
    private static final int INITIAL_CAPACITY = 256;
    /** 16 MiB. */
    private static final int MAX_CAPACITY = 1 << 22;
    /** An operator that asks for a proof again, such as one with a reopened shard, gets all proofs for this long. */
    private static final long SUSPENSION_MILLIS = 10_000;

    private final Environment environment;
    private final long multiplier;
    private int[] fingerprints = new int[INITIAL_CAPACITY];
    private int insertCount;
    private long suspendedUntilMillis = Long.MIN_VALUE;

    KnownLocks(Environment environment) {
        this.environment = environment;
        this.multiplier = environment.getRandom().nextLong() | 1;
    }

    /** Returns the forms in which {@code payments} are sent: without proofs where all locks are known. */
    List<Payment> omitKnownProofs(List<Payment> payments) {
        if (environment.getMonotonicMillis() < suspendedUntilMillis) {
            return payments;
        }
        List<Payment> sentPayments = new ArrayList<>(payments.size());
        for (Payment payment : payments) {
            boolean allKnown = true;
            for (Input input : payment.spend().inputs()) {
                allKnown &= contains(input.lockId());
            }
            sentPayments.add(allKnown ? VoteRequest.withoutProofs(payment) : payment);
        }
        return sentPayments;
    }

    void suspendOmission() {
        suspendedUntilMillis = environment.getMonotonicMillis() + SUSPENSION_MILLIS;
    }

    void addLocks(Payment votedPayment) {
        for (Input input : votedPayment.spend().inputs()) {
            if (!contains(input.lockId())) {
                growIfHalfFull();
                int start = getBucketStart(input.lockId());
                System.arraycopy(fingerprints, start, fingerprints, start + 1, WAYS - 1);
                fingerprints[start] = computeFingerprint(input.lockId());
            }
        }
    }

    private boolean contains(Hash lockId) {
        int start = getBucketStart(lockId);
        int fingerprint = computeFingerprint(lockId);
        for (int index = start; index < start + WAYS; index++) {
            if (fingerprints[index] == fingerprint) {
                return true;
            }
        }
        return false;
    }

    /** Each bucket becomes two copies of itself; the entries in the wrong copy age out. */
    private void growIfHalfFull() {
        int capacity = fingerprints.length;
        if (capacity < MAX_CAPACITY && ++insertCount > capacity / 2) {
            fingerprints = Arrays.copyOf(fingerprints, 2 * capacity);
            System.arraycopy(fingerprints, 0, fingerprints, capacity, capacity);
        }
    }

    private int getBucketStart(Hash lockId) {
        return (int) lockId.word0() & (fingerprints.length - WAYS);
    }

    private int computeFingerprint(Hash lockId) {
        return (int) ((lockId.word1() * multiplier) >>> 32) | 1;
    }
}
