package org.signonce.gateway.reversal;

import org.signonce.gateway.payment.AdmissionControl;

/**
 * How many reversals each stage of a gateway may work on at once, however short of capacity payments are. The share is small in a burst,
 * whose backlog the spare capacity afterwards clears. It grows only for as long as the oldest waiting return threatens its deadline.
 */
public final class ReservedShare {
    /** A congested gateway works on at least one reversal for this many payments. */
    private static final int PAYMENTS_PER_REVERSAL = 32;

    /** The largest share, relative to the least window of payments. */
    private static final double MAX_SHARE = 0.375;

    private static final int MIN_MAX_COUNT = 8;

    /** Once a voided spend has been due for this long, the share doubles with every {@link #DOUBLING_MILLIS} of its age. */
    private static final long BACKLOG_GRACE_MILLIS = 5_500;

    private static final long DOUBLING_MILLIS = 500;

    private final AdmissionControl admission;
    private long backlogMillis;

    public ReservedShare(AdmissionControl admission) {
        this.admission = admission;
    }

    /** Takes the largest {@link VoidedSpendPage#backlogMillis} of the ledger's partitions. */
    void setBacklogMillis(long millis) {
        backlogMillis = millis;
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
        return backlogMillis - BACKLOG_GRACE_MILLIS;
    }
}
