package org.signonce.protocol.api.ledger;

import java.time.Duration;

/**
 * The intervals with which terminals, gateways and the ledger return the money of failed taps. A round of votes costs a request and a commit at each
 * operator however few spends it has, so the intervals grow with the deadline of two batches. See journal/decisions/cost-of-a-failed-tap.md.
 */
public record ReturnTiming(long batchIntervalMillis) {
    /** The deadline is 15 s for this batch interval and all shorter ones. */
    private static final long SHORT_BATCH_MILLIS = 7_500;

    /** Longer batches do not delay returns further, because a wallet may be waiting for the coins. */
    private static final long LONG_BATCH_MILLIS = 30_000;

    /** Returns the most time between two requests of a terminal whose taps keep failing. A message costs more than a reversal in it. */
    public Duration getReversalInterval() {
        return Duration.ofMillis(interpolateMillis(2_500, 5_000));
    }

    /** Returns the time between two rounds of one gateway that are not full, and for which no caller waits. */
    public Duration getRoundInterval() {
        return Duration.ofMillis(interpolateMillis(600, 3_000));
    }

    /** Returns how long the first release of a round's spends waits for the others. */
    public Duration getReleaseDelay() {
        return Duration.ofMillis(interpolateMillis(0, 500));
    }

    /** Returns the time between two queries of one gateway at a partition of its lane that has no backlog. */
    public Duration getPollInterval() {
        return Duration.ofMillis(interpolateMillis(200, 1_000));
    }

    /** Returns for how long a new voided spend is left to the gateway that has voided it, which has the proofs of its locks. */
    public long getFirstLeaseMillis() {
        return interpolateMillis(1_200, 35_000);
    }

    /** Returns the time within which that gateway must start its round, so that the round ends within the first lease. */
    public long getMaxDeferralMillis() {
        return interpolateMillis(800, 33_000);
    }

    /** Returns the duration of each further lease. It outlasts a round of votes with a silent operator. */
    public long getLeaseMillis() {
        return interpolateMillis(3_000, 10_000);
    }

    /** Returns the time in which spare capacity returns a large backlog. A faster pace could bring back the overload that caused it. */
    public long getMinDrainMillis() {
        return interpolateMillis(200, 5_000);
    }

    /** Returns the age of a backlog up to which returns leave nearly all capacity to payments that are short of it. */
    public long getUrgentMillis() {
        return interpolateMillis(3_500, 24_000);
    }

    /** Returns the age of a backlog from which returns go before payments. */
    public long getOverdueMillis() {
        return interpolateMillis(15_000, 30_000);
    }

    /** Returns the same for a gateway that accepts hardly any payments. */
    public long getEarlyOverdueMillis() {
        return interpolateMillis(4_500, 30_000);
    }

    /** Returns the age by which a voided spend should be back. The rest of the deadline is for its reversal. */
    public long getTargetAgeMillis() {
        return interpolateMillis(10_000, 48_000);
    }

    private long interpolateMillis(long shortBatchValue, long longBatchValue) {
        long excessMillis = Math.clamp(batchIntervalMillis, SHORT_BATCH_MILLIS, LONG_BATCH_MILLIS) - SHORT_BATCH_MILLIS;
        return shortBatchValue
                + (longBatchValue - shortBatchValue) * excessMillis / (LONG_BATCH_MILLIS - SHORT_BATCH_MILLIS);
    }
}
