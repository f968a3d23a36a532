package org.signonce.gateway.payment;

/**
 * A limit on concurrent payments that bounds their latency, wherever the bottleneck is.
 *
 * <p>By Little's law, the limit is the recent peak throughput times the allowed latency. It applies only while payments
 * are slower than the target or have just been refused, so a burst on an idle system is admitted. It does not shrink
 * merely because latency is high: a smaller limit cannot cure a slow link, and makes batches less efficient. See
 * journal/gateway-overload.md.
 */
final class AdaptiveLimit {
    private static final long WINDOW_MILLIS = 100;
    private static final long LIMITING_MEMORY_MILLIS = 500;
    private static final int MIN_LIMIT = 64;
    /** The target is at least this part of the clients' timeouts, so clients that wait long are not refused early. */
    private static final int TIMEOUT_DIVISOR = 20;
    /** The allowed latency, as a multiple of the target. */
    private static final double ALLOWED_FACTOR = 1.8;

    private static final double THROUGHPUT_GAIN = 0.5;

    /** The peak halves in 3.4 s, or in 0.4 s while it causes a latency of twice the target. */
    private static final double SLOW_DECAY = 0.98;

    private static final double FAST_DECAY = 0.85;

    private final int maxLimit;
    private final long minTargetMillis;
    private long targetMillis;
    private long latestLatencyMillis;

    private long limitingUntilMillis = Long.MIN_VALUE;
    private long windowStartMillis;
    private long windowTargetMillis = Long.MAX_VALUE;
    private int completionCount;
    private double meanPerWindow;
    private double peakPerWindow;

    AdaptiveLimit(int maxLimit, long minTargetMillis, long nowMillis) {
        this.maxLimit = maxLimit;
        this.minTargetMillis = minTargetMillis;
        this.targetMillis = minTargetMillis;
        this.windowStartMillis = nowMillis;
    }

    int getLimit(long nowMillis) {
        if (!isSlow() && nowMillis >= limitingUntilMillis) {
            return maxLimit;
        }
        double limit = peakPerWindow * ALLOWED_FACTOR * targetMillis / WINDOW_MILLIS;
        return (int) Math.min(maxLimit, Math.max(MIN_LIMIT, limit));
    }

    /** Returns whether the latest payment was slower than the target. */
    boolean isSlow() {
        return latestLatencyMillis > targetMillis;
    }

    /** Notes that a payment was refused because of the limit. */
    void recordRefusal(long nowMillis) {
        limitingUntilMillis = nowMillis + LIMITING_MEMORY_MILLIS;
    }

    /** Notes that a payment got its certificate, in time or not. */
    void recordCompletion() {
        completionCount++;
    }

    /** Records the latency of a payment that was accepted or ran out of time. */
    void recordLatency(long nowMillis, long latencyMillis, long timeoutMillis) {
        if (nowMillis - windowStartMillis >= WINDOW_MILLIS) {
            closeWindow(nowMillis);
        }
        windowTargetMillis = Math.min(windowTargetMillis, Math.max(minTargetMillis, timeoutMillis / TIMEOUT_DIVISOR));
        targetMillis = windowTargetMillis;
        latestLatencyMillis = latencyMillis;
    }

    private void closeWindow(long nowMillis) {
        double perWindow = (double) completionCount * WINDOW_MILLIS / (nowMillis - windowStartMillis);
        meanPerWindow += THROUGHPUT_GAIN * (perWindow - meanPerWindow);
        double decay = latestLatencyMillis > 2 * targetMillis ? FAST_DECAY : SLOW_DECAY;
        peakPerWindow = Math.max(meanPerWindow, peakPerWindow * decay);
        windowStartMillis = nowMillis;
        windowTargetMillis = Long.MAX_VALUE;
        completionCount = 0;
    }
}
