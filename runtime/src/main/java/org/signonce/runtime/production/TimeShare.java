package org.signonce.runtime.production;

/** The CPU time that one organization's requests may take for their framing, decoding and handlers. Thread-safe. */
final class TimeShare {
    static final int SHARE_DIVISOR = 8;
    static final long BURST_NANOS = 100_000_000;
    /** Covers the loading and interpretation of the code of each method, which the first caller pays for. */
    static final long WARM_UP_NANOS = 1_000_000_000;

    /** When the time that has been used is earned back. */
    private long repaidNanos;

    private long remainingWarmUpNanos = WARM_UP_NANOS;

    TimeShare(long nowNanos) {
        repaidNanos = nowNanos;
    }

    synchronized void recordStep(long cpuNanos, long nowNanos) {
        long freeNanos = Math.min(cpuNanos, remainingWarmUpNanos);
        remainingWarmUpNanos -= freeNanos;
        repaidNanos = nowNanos + Math.max(0, repaidNanos - nowNanos) + (cpuNanos - freeNanos) * SHARE_DIVISOR;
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
