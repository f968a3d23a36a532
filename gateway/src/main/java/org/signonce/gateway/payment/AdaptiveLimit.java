package org.signonce.gateway.payment;

/**
 * A limit on concurrent payments that keeps their latency near a target, wherever the bottleneck is.
 *
 * <p>The signal is the lowest latency of each window: it rises only when every payment waits in a queue, and not when a
 * burst arrives or one shard is slow. See journal/gateway-overload.md.
 */
final class AdaptiveLimit {
    private static final long WINDOW_MILLIS = 100;
    private static final int MIN_LIMIT = 64;
    /** One pause, such as a garbage collection, makes at most this many windows slow. */
    private static final int TOLERATED_SLOW_WINDOWS = 2;
    /** The target is at least this part of the clients' timeouts, so clients that wait long are not refused early. */
    private static final int TIMEOUT_DIVISOR = 3;

    private static final double MAX_GROWTH_WHILE_LIMITING = 1.2;
    private static final double MAX_DECREASE = 0.5;

    private final int maxLimit;
    private final long targetLatencyMillis;
    private double limit;
    private long windowEndMillis = Long.MIN_VALUE;
    private long minLatencyMillis = Long.MAX_VALUE;
    private long minTimeoutMillis = Long.MAX_VALUE;
    private boolean isLimiting;
    private int slowWindowCount;

    AdaptiveLimit(int maxLimit, long targetLatencyMillis) {
        this.maxLimit = maxLimit;
        this.targetLatencyMillis = targetLatencyMillis;
        this.limit = maxLimit;
    }

    int getLimit() {
        return (int) limit;
    }

    /** Returns whether the last window with a sample was above the target. */
    boolean isSlow() {
        return slowWindowCount > 0;
    }

    /** Notes that a payment was refused because of the limit. */
    void recordRefusal() {
        isLimiting = true;
    }

    /** Records the latency of a payment that was accepted or ran out of time. */
    void recordLatency(long nowMillis, long latencyMillis, long timeoutMillis, int inFlightCount) {
        if (nowMillis >= windowEndMillis) {
            if (minLatencyMillis != Long.MAX_VALUE) {
                adjustLimit(inFlightCount);
            }
            windowEndMillis = nowMillis + WINDOW_MILLIS;
            minLatencyMillis = Long.MAX_VALUE;
            minTimeoutMillis = Long.MAX_VALUE;
            isLimiting = false;
        }
        minLatencyMillis = Math.min(minLatencyMillis, latencyMillis);
        minTimeoutMillis = Math.min(minTimeoutMillis, timeoutMillis);
    }

    private void adjustLimit(int inFlightCount) {
        double targetMillis = Math.max(targetLatencyMillis, minTimeoutMillis / TIMEOUT_DIVISOR);
        // The square root damps the feedback, which arrives about one window late.
        double factor = Math.sqrt(targetMillis / Math.max(1, minLatencyMillis));
        if (factor >= 1) {
            slowWindowCount = 0;
            limit *= isLimiting ? Math.min(factor, MAX_GROWTH_WHILE_LIMITING) : 2;
        } else if (++slowWindowCount > TOLERATED_SLOW_WINDOWS || isLimiting) {
            limit = (isLimiting ? limit : Math.min(limit, inFlightCount)) * Math.max(factor, MAX_DECREASE);
        }
        limit = Math.clamp(limit, Math.min(MIN_LIMIT, maxLimit), maxLimit);
    }
}
