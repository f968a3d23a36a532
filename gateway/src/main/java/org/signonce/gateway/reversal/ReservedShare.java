package org.signonce.gateway.reversal;

import org.signonce.gateway.payment.AdmissionControl;
import org.signonce.runtime.Environment;

/**
 * How many reversals each stage of a gateway may work on at once, however short of capacity payments are. The share is small in a burst,
 * whose backlog the spare capacity afterwards clears. Once a backlog threatens the deadline for returns, it grows to a fixed maximum.
 */
public final class ReservedShare {
    /** A congested gateway works on at least one reversal for this many payments. */
    private static final int PAYMENTS_PER_REVERSAL = 32;

    /** The largest share, relative to the least window of payments. */
    private static final double MAX_SHARE = 0.375;

    private static final int MIN_MAX_COUNT = 8;

    /** After a backlog has lasted this long, the share doubles every {@link #DOUBLING_MILLIS}. */
    private static final long BACKLOG_GRACE_MILLIS = 6_000;

    private static final long DOUBLING_MILLIS = 500;

    /** A backlog that returns within this time continues the previous one, so that a lasting overload has only one grace period. */
    private static final long BACKLOG_MEMORY_MILLIS = 2_000;

    private final Environment environment;
    private final AdmissionControl admission;
    private long backlogStartMillis;
    private long backlogEndMillis = Long.MIN_VALUE;

    public ReservedShare(Environment environment, AdmissionControl admission) {
        this.environment = environment;
        this.admission = admission;
    }

    /** Notes that a stage has more work than it may start. */
    void recordBacklog() {
        long nowMillis = environment.getMonotonicMillis();
        backlogStartMillis = nowMillis < backlogEndMillis ? backlogStartMillis : nowMillis;
        backlogEndMillis = nowMillis + BACKLOG_MEMORY_MILLIS;
    }

    int getMinCount() {
        return Math.max(
                1, Math.max(admission.getMinWindowSize(), admission.getInFlightCount()) / PAYMENTS_PER_REVERSAL);
    }

    int getMaxCount() {
        return Math.max(MIN_MAX_COUNT, (int) (MAX_SHARE * admission.getMinWindowSize()));
    }

    boolean isGrowing() {
        return getOverdueMillis() > 0;
    }

    int getCount() {
        double growth = Math.pow(2, (double) getOverdueMillis() / DOUBLING_MILLIS);
        return Math.max(getMinCount(), (int) Math.min(getMinCount() * growth, getMaxCount()));
    }

    private long getOverdueMillis() {
        long nowMillis = environment.getMonotonicMillis();
        return nowMillis < backlogEndMillis ? nowMillis - backlogStartMillis - BACKLOG_GRACE_MILLIS : 0;
    }
}
