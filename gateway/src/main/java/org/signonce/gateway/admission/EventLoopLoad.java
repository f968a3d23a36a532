package org.signonce.gateway.admission;

/**
 * How long requests wait for this process. A mean wait does not show a lack of capacity, because a host that withholds CPU time causes one
 * too. Between its slices, however, requests find the event loop free.
 */
final class EventLoopLoad {
    private static final double WAIT_GAIN = 0.05;

    /** The mean wait lapses after this time without a request. */
    private static final long VALIDITY_MILLIS = 100;

    /** A free event loop takes a request within this time. */
    private static final long MAX_PROMPT_WAIT_MILLIS = 2;

    /** The loop is saturated if less than this share of the recent requests found it free. */
    private static final double MIN_PROMPT_SHARE = 0.3;

    /** The time constant of that share. */
    private static final double AVERAGING_MILLIS = 100;

    /** Work that yields, such as returns, saturates the loop only at intervals. */
    private static final long BUSY_MEMORY_MILLIS = 1_000;

    private double meanWaitMillis;
    private double promptShare = 1;
    private long lastRequestMillis;
    private long busyUntilMillis = Long.MIN_VALUE;

    EventLoopLoad(long nowMillis) {
        this.lastRequestMillis = nowMillis;
    }

    void recordWait(long nowMillis, long waitMillis) {
        meanWaitMillis += WAIT_GAIN * (waitMillis - meanWaitMillis);
        // Samples are weighted by time, so the backlog of a stall counts once however long it is.
        double gain = Math.min(0.25, (nowMillis - lastRequestMillis) / AVERAGING_MILLIS);
        promptShare += gain * ((waitMillis <= MAX_PROMPT_WAIT_MILLIS ? 1 : 0) - promptShare);
        lastRequestMillis = nowMillis;
        if (promptShare < MIN_PROMPT_SHARE) {
            busyUntilMillis = nowMillis + BUSY_MEMORY_MILLIS;
        }
    }

    /** Returns whether the loop has recently been saturated. */
    boolean isBusy(long nowMillis) {
        return nowMillis < busyUntilMillis;
    }

    double getMeanWaitMillis(long nowMillis) {
        return isCurrent(nowMillis) ? meanWaitMillis : 0;
    }

    boolean isSaturated(long nowMillis) {
        return isCurrent(nowMillis) && promptShare < MIN_PROMPT_SHARE;
    }

    private boolean isCurrent(long nowMillis) {
        return nowMillis - lastRequestMillis < VALIDITY_MILLIS;
    }
}
