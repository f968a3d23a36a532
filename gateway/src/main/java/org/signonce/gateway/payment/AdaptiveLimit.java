package org.signonce.gateway.payment;

/**
 * A limit on concurrent payments that keeps their latency near a target, wherever the bottleneck is.
 *
 * <p>The signal is the lowest latency of each window: it rises only when every payment waits in a queue, and not when a
 * burst arrives or one shard is slow. That takes several windows, in which a sudden overload would build a long queue.
 * So while the latest payment was slow, the limit is also capped at what the recent throughput completes in twice the
 * target. See journal/gateway-overload.md.
 */
final class AdaptiveLimit {
    private static final long WINDOW_MILLIS = 100;
    private static final int MIN_LIMIT = 64;
    /** One pause, such as a garbage collection, makes at most this many windows slow. */
    private static final int TOLERATED_SLOW_WINDOWS = 2;
    /** The target is at least this part of the clients' timeouts, so clients that wait long are not refused early. */
    private static final int TIMEOUT_DIVISOR = 20;

    private static final double MAX_GROWTH_WHILE_LIMITING = 1.2;
    private static final double MAX_DECREASE = 0.5;
    private static final double THROUGHPUT_DECAY = 0.9;

    private final int maxLimit;
    private final long minTargetMillis;
    private double limit;
    private double peakSamplesPerWindow;
    private int slowWindowCount;
    private boolean isLatestSampleSlow;
    private long windowEndMillis = Long.MIN_VALUE;
    private int sampleCount;
    private long minLatencyMillis;
    private long targetMillis;
    private boolean isLimiting;

    AdaptiveLimit(int maxLimit, long minTargetMillis) {
        this.maxLimit = maxLimit;
        this.minTargetMillis = minTargetMillis;
        this.limit = maxLimit;
    }

    int getLimit() {
        if (!isLatestSampleSlow) {
            return (int) limit;
        }
        double queueLimit = Math.max(peakSamplesPerWindow, sampleCount) * 2 * targetMillis / WINDOW_MILLIS;
        return (int) Math.min(limit, Math.max(MIN_LIMIT, queueLimit));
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
            if (sampleCount > 0) {
                adjustLimit(inFlightCount);
            }
            peakSamplesPerWindow = Math.max(sampleCount, peakSamplesPerWindow * THROUGHPUT_DECAY);
            windowEndMillis = nowMillis + WINDOW_MILLIS;
            sampleCount = 0;
            minLatencyMillis = Long.MAX_VALUE;
            targetMillis = Long.MAX_VALUE;
            isLimiting = false;
        }
        sampleCount++;
        minLatencyMillis = Math.min(minLatencyMillis, latencyMillis);
        targetMillis = Math.min(targetMillis, Math.max(minTargetMillis, timeoutMillis / TIMEOUT_DIVISOR));
        isLatestSampleSlow = latencyMillis > targetMillis;
    }

    private void adjustLimit(int inFlightCount) {
        // The square root damps the feedback, which arrives about one window late.
        double factor = Math.sqrt((double) targetMillis / Math.max(1, minLatencyMillis));
        if (factor >= 1) {
            slowWindowCount = 0;
            limit *= isLimiting ? Math.min(factor, MAX_GROWTH_WHILE_LIMITING) : 2;
        } else if (++slowWindowCount > TOLERATED_SLOW_WINDOWS) {
            // Fair sharing leaves a part of the limit unused, so only a limit far above the load is cut to it.
            limit = Math.min(limit, 1.5 * inFlightCount) * Math.max(factor, MAX_DECREASE);
        }
        limit = Math.clamp(limit, Math.min(MIN_LIMIT, maxLimit), maxLimit);
    }
}
