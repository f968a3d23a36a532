package org.signonce.runtime.access;

/**
 * Numbers the changes of the access policy and of an operator's announcement. The high bits of a serial count the changes, so
 * a node can refuse one that has not seen the last. The low bits are the time: an interrupted change can reach other nodes
 * and then be lost with the only ledger disk that had it, and the next one must replace it there too.
 */
public final class Serials {
    private static final int TIME_BITS = 33;

    /** An operator's nodes can hold this many announcements that the ledger has not stored. */
    private static final long MAX_SKIPPED_CHANGES = 64;

    private Serials() {}

    public static long computeNextSerial(long currentSerial, long wallMillis) {
        long evenTime = Math.clamp(wallMillis / 1_000, 0, (1L << (TIME_BITS - 1)) - 1) << 1;
        return Math.multiplyExact(countChanges(currentSerial) + 1, 1L << TIME_BITS) | evenTime;
    }

    /** Returns a serial that is above those that only the operator's nodes may hold. */
    public static long skipUnstoredSerials(long ledgerSerial) {
        return ledgerSerial + (MAX_SKIPPED_CHANGES << TIME_BITS);
    }

    /** Returns whether the writer of {@code nextSerial} has not read {@code currentSerial}. Commands of 0.3.0 count from 0 in steps of 1. */
    public static boolean isConcurrent(long currentSerial, long nextSerial) {
        return countChanges(nextSerial) > 0
                && countChanges(nextSerial) <= countChanges(currentSerial)
                && nextSerial > currentSerial + 1;
    }

    /** Keeps whoever steals an administrator's keys from using up the serials. */
    static boolean isTooFarAhead(long currentSerial, long nextSerial) {
        return countChanges(nextSerial) > countChanges(currentSerial) + MAX_SKIPPED_CHANGES + 1;
    }

    private static long countChanges(long serial) {
        return serial >>> TIME_BITS;
    }
}
