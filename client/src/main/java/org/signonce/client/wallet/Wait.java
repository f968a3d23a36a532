package org.signonce.client.wallet;

import org.jspecify.annotations.Nullable;

/**
 * Funds that cannot pay now, and what they wait for.
 *
 * @param expectedTimeMillis the ledger time at which they can pay, or null if no time is known
 * @param remainingMillis the estimated time until then, or null
 */
public record Wait(
        Reason reason,
        long amount,
        @Nullable Long expectedTimeMillis,
        @Nullable Long remainingMillis) {
    /** The names are stable. */
    public enum Reason {
        NEW_LOCK("is moving into a new lock, which takes about a second online"),
        CONFIRMATION("waits for the ledger's confirmation"),
        OFFSETS("waits until enough operators report how much of it is spent"),
        FALLBACK_TIME("is in an expired lock, and returns after its fallback time"),
        SETTLEMENT("is signed and not settled yet; it returns if its payment has failed"),
        DEFERRED_TAP("is kept for an offline terminal; it returns after the consent unless that terminal collects it"),
        /** Only a {@link Sweep} lists it, because a debt is not part of a {@link Balance}'s funds. */
        MERCHANT_DEBT("is owed on reversed payments, and arrives once their merchants have the funds"),
        /** Only a {@link Sweep} lists it, because the merchant may capture all of it. */
        OPEN_HOLD("is on hold; what the merchant does not capture returns to this key");

        private final String description;

        Reason(String description) {
            this.description = description;
        }
    }

    /** Returns a sentence for the user, without a final period. */
    public String describe() {
        String text = amount + " " + reason.description;
        return remainingMillis == null ? text : text + " (about " + formatDuration(remainingMillis) + " left)";
    }

    private static String formatDuration(long durationMillis) {
        long seconds = Math.max(1, Math.ceilDiv(durationMillis, 1_000));
        if (seconds < 120) {
            return seconds + " s";
        }
        return seconds < 7_200 ? Math.ceilDiv(seconds, 60) + " min" : Math.ceilDiv(seconds, 3_600) + " h";
    }
}
