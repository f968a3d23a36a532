package org.signonce.guarantor.control.ratis;

/**
 * Times the leader's probe entries in ticks. The timeout doubles after each stalled probe, so that the leadership does not
 * rotate for ever among voters whose disks are all slow. A fast probe resets it.
 */
final class LogStallDetector {
    private static final int MIN_TIMEOUT_TICKS = 1;

    /** Below the timeout of a proposal. */
    private static final int MAX_TIMEOUT_TICKS = 8;

    private int timeoutTicks = MIN_TIMEOUT_TICKS;
    private int pendingTickCount;

    /** Counts a tick, and returns whether a probe must start. */
    boolean countTick() {
        return pendingTickCount++ == 0;
    }

    boolean isStalled() {
        return pendingTickCount > timeoutTicks;
    }

    void finishProbe(boolean isCommitted) {
        if (isStalled()) {
            timeoutTicks = Math.min(2 * timeoutTicks, MAX_TIMEOUT_TICKS);
        } else if (isCommitted && pendingTickCount <= MIN_TIMEOUT_TICKS) {
            timeoutTicks = MIN_TIMEOUT_TICKS;
        }
        pendingTickCount = 0;
    }
}
