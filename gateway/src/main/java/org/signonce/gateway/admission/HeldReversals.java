package org.signonce.gateway.admission;

import org.signonce.protocol.api.ledger.ReturnTiming;

/**
 * Estimates for how long terminals have kept the reversals that arrive now. A reversal does not state the age of its tap, but that is at most
 * the time for which this gateway has refused reversals or had no ledger.
 */
final class HeldReversals {
    /** Terminals need longer to hand over a backlog than it took to build up. */
    private static final double MEMORY_FACTOR = 1.5;

    private final long maxGapMillis;
    private final long maxAgeMillis;
    private long firstDelayMillis;
    private long gapEndMillis = Long.MIN_VALUE;
    private long ageMillis;
    private long expiryMillis = Long.MIN_VALUE;

    HeldReversals(ReturnTiming timing) {
        maxGapMillis = 2 * timing.getReversalInterval().toMillis();
        // A backlog that is at its target age on arrival would be returned in bursts.
        maxAgeMillis = Math.max(timing.getOverdueMillis(), timing.getTargetAgeMillis() * 5 / 6);
    }

    /** Returns the time within which a terminal repeats a reversal. Delays that are further apart belong to different backlogs. */
    long getMaxGapMillis() {
        return maxGapMillis;
    }

    long getAgeMillis(long nowMillis) {
        return nowMillis < expiryMillis ? ageMillis : 0;
    }

    /** Notes that reversals could not be voided from {@code startMillis} to {@code nowMillis}. */
    void recordDelay(long startMillis, long nowMillis) {
        firstDelayMillis = startMillis > gapEndMillis ? startMillis : Math.min(firstDelayMillis, startMillis);
        gapEndMillis = nowMillis + maxGapMillis;
        long delayMillis = Math.min(maxAgeMillis, nowMillis - firstDelayMillis);
        ageMillis = Math.max(getAgeMillis(nowMillis), delayMillis);
        expiryMillis = Math.max(expiryMillis, nowMillis + (long) (MEMORY_FACTOR * delayMillis));
    }
}
