package org.signonce.runtime.access;

import java.util.Arrays;

/** Limits the calls of each address, with constant memory: addresses with the same slot share a limit. Thread-safe. */
final class AddressLimiter {
    static final int CALLS_PER_SECOND = 2_000;
    static final int BURST_CALLS = 20_000;

    private static final long NANOS_PER_CALL = 1_000_000_000L / CALLS_PER_SECOND;
    private static final int SLOT_BITS = 14;

    /** For each slot, the time at which its bucket is full again. */
    private final long[] refilledNanos = new long[1 << SLOT_BITS];

    private final long hashMultiplier;

    AddressLimiter(long hashSeed, long nowNanos) {
        hashMultiplier = hashSeed | 1;
        Arrays.fill(refilledNanos, nowNanos);
    }

    synchronized boolean tryAcquire(long addressPrefix, long nowNanos) {
        int slot = (int) ((addressPrefix * hashMultiplier) >>> (Long.SIZE - SLOT_BITS));
        long debtNanos = Math.max(0, refilledNanos[slot] - nowNanos) + NANOS_PER_CALL;
        if (debtNanos > BURST_CALLS * NANOS_PER_CALL) {
            return false;
        }
        refilledNanos[slot] = nowNanos + debtNanos;
        return true;
    }
}
