package org.signonce.gateway.store;

/**
 * The size of a {@link PaymentIdTable}.
 *
 * @param retentionMillis how long an entry stays at least
 * @param laterPaymentCount how many later payments an entry stays for at least
 * @param renewalIntervalMillis an entry that is at most three times this old is not appended again to renew it
 * @param blockBits the entries expire in blocks of 2 to this power
 * @param maxEntryCount the size from which the table takes no new payment ID
 */
public record PaymentIdLimits(
        long retentionMillis, long laterPaymentCount, long renewalIntervalMillis, int blockBits, long maxEntryCount) {
    /** Fifteen minutes, plus 15 s for a skipped renewal at each of two members, 10 s from an entry to its acceptance, and clock drift. */
    private static final long RETENTION_MILLIS = 945_000;

    /** The excess over 500,000 covers the payments that members enter in different orders. */
    private static final long LATER_PAYMENT_COUNT = 520_000;

    private static final int BYTES_PER_ENTRY = 24;

    /** Returns the limits of the documented idempotency window, for a table that may take half of {@code heapBytes}. */
    public static PaymentIdLimits forHeap(long heapBytes) {
        return new PaymentIdLimits(
                RETENTION_MILLIS,
                LATER_PAYMENT_COUNT,
                5_000,
                12,
                Math.clamp(heapBytes / 2 / BYTES_PER_ENTRY, 4 * LATER_PAYMENT_COUNT, PaymentIdIndex.MAX_SPAN / 2));
    }

    /** Returns the number of superseded entries from which a repeated payment ID is not renewed, and so not decided. */
    long getMaxSupersededCount() {
        return maxEntryCount / 3;
    }

    /** Returns the size from which even a recovery or a hand-over waits. */
    long getCopyLimit() {
        return maxEntryCount + maxEntryCount / 2;
    }
}
