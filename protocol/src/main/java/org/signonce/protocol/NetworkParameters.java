package org.signonce.protocol;

import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The constants on which all participants of one network agree. All times are ledger time.
 *
 * @param confirmationDepth batch {@code h} is confirmed once batch {@code h + confirmationDepth - 1} is sealed
 * @param acceptMarginMillis how long before a lock's fallback time receivers stop accepting spends of it
 * @param lockLifetimeMillis the lifetime that wallets give to new locks
 */
public record NetworkParameters(
        NetworkId networkId,
        PublicKey ledgerKey,
        PublicKey issuerKey,
        long genesisTimeMillis,
        long batchIntervalMillis,
        int confirmationDepth,
        long acceptMarginMillis,
        long lockLifetimeMillis) {
    public static final long DEFAULT_BATCH_INTERVAL_MILLIS = 30_000;
    public static final int DEFAULT_CONFIRMATION_DEPTH = 1;
    public static final long DEFAULT_ACCEPT_MARGIN_MILLIS = 24 * 3_600_000L;
    public static final long DEFAULT_LOCK_LIFETIME_MILLIS = 30 * 24 * 3_600_000L;

    public NetworkParameters {
        Arguments.requireNonNegative("genesisTimeMillis", genesisTimeMillis);
        Arguments.requirePositive("batchIntervalMillis", batchIntervalMillis);
        Arguments.requirePositive("confirmationDepth", confirmationDepth);
        long settlementMarginMillis = computeSettlementMarginMillis(confirmationDepth, batchIntervalMillis);
        if (acceptMarginMillis <= settlementMarginMillis) {
            throw new IllegalArgumentException(
                    "acceptMarginMillis must exceed (confirmationDepth + 1) * batchIntervalMillis = %d, got %d"
                            .formatted(settlementMarginMillis, acceptMarginMillis));
        }
        // A new lock is unusable until it is confirmed, and again within the accept margin.
        long unusableMillis = Math.addExact(acceptMarginMillis, settlementMarginMillis);
        if (lockLifetimeMillis <= unusableMillis) {
            throw new IllegalArgumentException(
                    "lockLifetimeMillis must exceed acceptMarginMillis plus the settlement margin = %d, got %d"
                            .formatted(unusableMillis, lockLifetimeMillis));
        }
    }

    private static long computeSettlementMarginMillis(int confirmationDepth, long batchIntervalMillis) {
        return Math.multiplyExact(confirmationDepth + 1L, batchIntervalMillis);
    }

    /** Returns how long before the fallback time a certificate must reach the ledger to be confirmed by then. */
    public long getSettlementMarginMillis() {
        return computeSettlementMarginMillis(confirmationDepth, batchIntervalMillis);
    }

    public long getBatchTimeMillis(long height) {
        return Math.addExact(genesisTimeMillis, Math.multiplyExact(height, batchIntervalMillis));
    }

    /** Returns the height of the first batch whose time is at or past {@code timeMillis}. */
    public long getFirstHeightAtOrAfter(long timeMillis) {
        return Math.max(0, Math.ceilDiv(timeMillis - genesisTimeMillis, batchIntervalMillis));
    }
}
