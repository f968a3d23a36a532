package org.signonce.gateway.reversal;

import java.util.HashSet;
import java.util.Set;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Keeps the reversals of merchants whose share of one ledger partition's list is full from that ledger, apart from a few probes. Terminals
 * repeat each refused reversal, and verifying the repetitions would take the capacity that the ledger needs to empty the list.
 */
final class ListingLimiter {
    private static final int PROBES_PER_INTERVAL = 8;

    private final Set<PublicKey> limitedMerchants = new HashSet<>();
    private long nextRefillMillis = Long.MIN_VALUE;
    private int remainingProbeCount;

    boolean tryAdmit(PublicKey merchant, long nowMillis) {
        if (!limitedMerchants.contains(merchant)) {
            return true;
        }
        if (nowMillis >= nextRefillMillis) {
            nextRefillMillis = nowMillis + ReversalLimits.BATCH_INTERVAL.toMillis();
            remainingProbeCount = Math.max(remainingProbeCount, PROBES_PER_INTERVAL);
        }
        if (remainingProbeCount == 0) {
            return false;
        }
        remainingProbeCount--;
        return true;
    }

    void recordRefusal(PublicKey merchant) {
        limitedMerchants.add(merchant);
    }

    /** A successful probe earns two more, so that thousands of merchants resume within seconds. */
    void recordListing(PublicKey merchant) {
        remainingProbeCount += limitedMerchants.remove(merchant) ? 2 : 0;
    }
}
