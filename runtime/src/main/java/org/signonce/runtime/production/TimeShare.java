package org.signonce.runtime.production;

/** The time that one organization's requests may take for their framing, decoding and handlers. Thread-safe. */
final class TimeShare {
    static final int SHARE_DIVISOR = 8;
    static final long BURST_NANOS = 100_000_000;
    /** A longer step has probably included a pause of the process, which the caller did not cause. */
    static final long MAX_STEP_NANOS = 25_000_000;

    /** When the time that has been used is earned back. */
    private long repaidNanos;

    TimeShare(long nowNanos) {
        repaidNanos = nowNanos;
    }

    synchronized void recordStep(long startNanos, long endNanos) {
        repaidNanos = startNanos
                + Math.max(0, repaidNanos - startNanos)
                + Math.min(endNanos - startNanos, MAX_STEP_NANOS) * SHARE_DIVISOR;
    }

    /** Returns whether requests must be refused. */
    synchronized boolean isExhausted(long nowNanos) {
        return repaidNanos - nowNanos > BURST_NANOS * SHARE_DIVISOR;
    }

    /** Returns whether the refusals too have exceeded the share, so that connections must be closed. */
    synchronized boolean isOverdrawn(long nowNanos) {
        return repaidNanos - nowNanos > 2 * BURST_NANOS * SHARE_DIVISOR;
    }
}
