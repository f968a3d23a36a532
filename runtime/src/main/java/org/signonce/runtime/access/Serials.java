package org.signonce.runtime.access;

/** Numbers the changes of the access policy and of an operator's announcement. */
public final class Serials {
    public static final long MAX_STEP = 2_000_000;

    /** A time in the year 2109. */
    private static final long MAX_TIME_MILLIS = 1L << 42;

    private Serials() {}

    /** Keeps whoever steals an administrator's keys from using up the serials. */
    static long computeMaxSerial(long currentSerial) {
        return Math.max(currentSerial, MAX_TIME_MILLIS) + MAX_STEP;
    }

    /**
     * An interrupted change can reach other nodes and then be lost with the only ledger disk that had it. With the time in
     * the serial, the next change replaces it there too.
     */
    public static long computeNextSerial(long currentSerial, long wallMillis) {
        return Math.max(Math.incrementExact(currentSerial), Math.min(wallMillis, MAX_TIME_MILLIS));
    }
}
