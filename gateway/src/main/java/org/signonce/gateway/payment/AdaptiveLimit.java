package org.signonce.gateway.payment;

import org.signonce.gateway.GatewayConfig;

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

    /** The target is at least this part of the clients' timeouts, so clients that wait long are not refused early. */
    private static final int TIMEOUT_DIVISOR = 20;
    /** The allowed latency, as a multiple of the target. */
    private static final double ALLOWED_FACTOR = 2.1;
    /** Above this multiple of the target, the peak overstates the capacity. */
    private static final double OVERSHOOT_FACTOR = 2.6;
    /** Above this multiple of the target, other work yields to payments. */
    private static final double CONGESTED_FACTOR = 1.5;

    private static final double THROUGHPUT_GAIN = 0.5;

    /** The peak halves in 3.4 s, or in 0.4 s while latency overshoots. */
    private static final double SLOW_DECAY = 0.98;

    private static final double FAST_DECAY = 0.85;

    private final int minLimit;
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

    AdaptiveLimit(GatewayConfig config, long nowMillis) {
        this.minLimit = config.minPaymentsInFlight();
        this.maxLimit = config.maxPaymentsInFlight();
        this.minTargetMillis = config.targetLatencyMillis();
        this.targetMillis = minTargetMillis;
        this.windowStartMillis = nowMillis;
    }

    int getLimit(long nowMillis) {
        if (latestLatencyMillis <= targetMillis && nowMillis >= limitingUntilMillis) {
            return maxLimit;
        }
        double limit = peakPerWindow * ALLOWED_FACTOR * targetMillis / WINDOW_MILLIS;
        return (int) Math.clamp(limit, minLimit, maxLimit);
    }

    /** Returns whether the latest payment was well above the target. */
    boolean isCongested() {
        return latestLatencyMillis > CONGESTED_FACTOR * targetMillis;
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
        double decay = latestLatencyMillis > OVERSHOOT_FACTOR * targetMillis ? FAST_DECAY : SLOW_DECAY;
        peakPerWindow = Math.max(meanPerWindow, peakPerWindow * decay);
        windowStartMillis = nowMillis;
        windowTargetMillis = Long.MAX_VALUE;
        completionCount = 0;
    }
}
