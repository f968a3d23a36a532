package org.signonce.runtime.access;

/** Numbers the changes of the access policy and of an operator's announcement. */
public final class Serials {
    private Serials() {}

    /**
     * An interrupted change can reach other nodes and then be lost with the only ledger disk that had it. With the time in
     * the serial, the next change replaces it there too.
     */
    public static long computeNextSerial(long currentSerial, long wallMillis) {
        return Math.max(Math.incrementExact(currentSerial), wallMillis);
    }
}
