package org.signonce.gateway.reversal;

import java.util.HashMap;
import java.util.Map;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Keeps the reversals of merchants whose share of one ledger partition's list is full from that ledger, apart from a few probes. Terminals
 * repeat each refused reversal, and verifying the repetitions would take the capacity that the ledger needs to empty the list.
 * The merchants take turns, so one that asks often gets no probe of another.
 */
final class ListingLimiter {
    private static final int PROBES_PER_INTERVAL = 8;

    /** The probes that a merchant has had in one round. */
    private record Usage(long round, int probeCount) {}

    private final Map<PublicKey, Usage> usagesByLimitedMerchant = new HashMap<>();
    private long round;
    /** Whether a merchant has found no probe in this interval, although it has not had its share of the round. */
    private boolean hasWaitingMerchant;

    private long nextRefillMillis = Long.MIN_VALUE;
    private int remainingProbeCount;

    boolean tryAdmit(PublicKey merchant, long nowMillis) {
        Usage usage = usagesByLimitedMerchant.get(merchant);
        if (usage == null) {
            return true;
        }
        if (nowMillis >= nextRefillMillis) {
            nextRefillMillis = nowMillis + ReversalLimits.BATCH_INTERVAL.toMillis();
            remainingProbeCount = Math.max(remainingProbeCount, PROBES_PER_INTERVAL);
            round += hasWaitingMerchant ? 0 : 1;
            hasWaitingMerchant = false;
        }
        int probeCount = usage.round == round ? usage.probeCount : 0;
        if (probeCount >= Math.max(1, PROBES_PER_INTERVAL / usagesByLimitedMerchant.size())) {
            return false;
        }
        if (remainingProbeCount == 0) {
            hasWaitingMerchant = true;
            return false;
        }
        remainingProbeCount--;
        usagesByLimitedMerchant.put(merchant, new Usage(round, probeCount + 1));
        return true;
    }

    void recordRefusal(PublicKey merchant) {
        usagesByLimitedMerchant.putIfAbsent(merchant, new Usage(round, 0));
    }

    /** A successful probe earns two more, so that thousands of merchants resume within seconds. */
    void recordListing(PublicKey merchant) {
        remainingProbeCount += usagesByLimitedMerchant.remove(merchant) != null ? 2 : 0;
    }
}
