package org.signonce.gateway.payment;

import org.signonce.gateway.config.GatewayConfig;

/**
 * A limit on concurrent payments that refuses those that would miss their deadline, wherever the bottleneck is.
 *
 * <p>By Little's law, a payment misses its deadline if the number in flight exceeds the throughput times that deadline.
 * Recent throughput equals capacity only while a queue exists, so the limit applies only after a window in which most
 * payments were slow, and for as long as it refuses. A burst, a slow link or a short stall therefore refuses nothing.
 * In a sustained overload the limit shrinks until most payments have a margin to their deadline. See
 * journal/gateway-overload.md.
 */
final class AdaptiveLimit {
    private static final long WINDOW_MILLIS = 50;
    private static final long REFUSAL_MEMORY_MILLIS = 500;

    /** The deadline is at least this share of the clients' timeouts, so clients that wait long are not refused early. */
    private static final double TIMEOUT_SHARE = 0.15;

    /** A shorter timeout shortens the deadline to at least this share, which bounds what one client can impose. */
    private static final double MIN_DEADLINE_SHARE = 0.33;

    /** A payment is slow or late if its latency exceeds this share of the deadline. */
    private static final double SLOW_SHARE = 0.5;

    private static final double LATE_SHARE = 0.65;

    /** While it refuses, the limit shrinks after each window with a larger ratio of late payments, and else grows. */
    private static final double MAX_LATE_RATIO = 0.1;

    private static final double SCALE_DECREASE = 0.95;
    private static final double SCALE_INCREASE = 1.01;

    /** A lower limit cannot cure a slow link or a starved machine, and makes batches less efficient. */
    private static final double MIN_SCALE = 0.4;

    private static final double THROUGHPUT_GAIN = 0.3;

    /** The peak throughput halves in 3.4 s. */
    private static final double PEAK_DECAY = 0.99;

    private final GatewayConfig config;
    private Window window;
    private double meanDeadlineMillis;
    private long minLatencyMillis;
    private boolean wasWindowSlow;
    private long refusingUntilMillis = Long.MIN_VALUE;
    private double meanPerMilli;
    private double peakPerMilli;
    private double scale = 1;

    private static final class Window {
        final long startMillis;
        long maxDeadlineMillis = Long.MAX_VALUE;
        double deadlineSumMillis;
        long minLatencyMillis = Long.MAX_VALUE;
        int completionCount;
        int sampleCount;
        int slowCount;
        int lateCount;

        Window(long startMillis) {
            this.startMillis = startMillis;
        }
    }

    AdaptiveLimit(GatewayConfig config, long nowMillis) {
        this.config = config;
        this.meanDeadlineMillis = config.deadlineMillis();
        this.window = new Window(nowMillis);
    }

    int getLimit(long nowMillis) {
        if (!wasWindowSlow && nowMillis >= refusingUntilMillis) {
            return config.maxPaymentsInFlight();
        }
        double limit = scale * Math.max(config.minPaymentsInFlight(), peakPerMilli * meanDeadlineMillis);
        return (int) Math.clamp(limit, 1, config.maxPaymentsInFlight());
    }

    /** Returns whether most payments of the last window were slow. */
    boolean isCongested() {
        return wasWindowSlow;
    }

    /** Notes that a payment was refused because of the limit. */
    void recordRefusal(long nowMillis) {
        refusingUntilMillis = nowMillis + REFUSAL_MEMORY_MILLIS;
    }

    /** Returns whether a payment has lost most of its time already, and has less than recent payments took. */
    boolean isTimeoutTooShort(long nowMillis, long timeoutMillis) {
        return timeoutMillis < Math.min(minLatencyMillis, (long) (SLOW_SHARE * config.deadlineMillis()))
                && nowMillis - window.startMillis < 2 * WINDOW_MILLIS;
    }

    /** Records a payment that got its certificate, in time or not. */
    void recordCompletion(long nowMillis, long latencyMillis, long timeoutMillis) {
        recordLatency(nowMillis, latencyMillis, timeoutMillis);
        window.completionCount++;
    }

    /** Records a payment that is unfinished after {@code timeoutMillis}. */
    void recordTimeout(long nowMillis, long timeoutMillis) {
        // A client's short timeout must not pass for a fast payment.
        if (timeoutMillis > MIN_DEADLINE_SHARE * config.deadlineMillis()) {
            recordLatency(nowMillis, timeoutMillis, timeoutMillis);
        }
    }

    private void recordLatency(long nowMillis, long latencyMillis, long timeoutMillis) {
        if (nowMillis - window.startMillis >= WINDOW_MILLIS) {
            closeWindow(nowMillis);
        }
        window.maxDeadlineMillis = Math.min(
                window.maxDeadlineMillis, Math.max(config.deadlineMillis(), (long) (TIMEOUT_SHARE * timeoutMillis)));
        long deadlineMillis = Math.clamp(
                timeoutMillis, (long) (MIN_DEADLINE_SHARE * config.deadlineMillis()), window.maxDeadlineMillis);
        window.deadlineSumMillis += deadlineMillis;
        window.minLatencyMillis = Math.min(window.minLatencyMillis, latencyMillis);
        window.sampleCount++;
        window.slowCount += latencyMillis > SLOW_SHARE * deadlineMillis ? 1 : 0;
        window.lateCount += latencyMillis > LATE_SHARE * deadlineMillis ? 1 : 0;
    }

    private void closeWindow(long nowMillis) {
        double perMilli = (double) window.completionCount / (nowMillis - window.startMillis);
        meanPerMilli += THROUGHPUT_GAIN * (perMilli - meanPerMilli);
        peakPerMilli = Math.max(meanPerMilli, peakPerMilli * PEAK_DECAY);
        if (window.sampleCount > 0) {
            minLatencyMillis = window.minLatencyMillis;
            meanDeadlineMillis = window.deadlineSumMillis / window.sampleCount;
        }
        wasWindowSlow = 2 * window.slowCount > window.sampleCount;
        boolean isLate = nowMillis < refusingUntilMillis && window.lateCount > MAX_LATE_RATIO * window.sampleCount;
        scale = Math.clamp(scale * (isLate ? SCALE_DECREASE : SCALE_INCREASE), MIN_SCALE, 1);
        window = new Window(nowMillis);
    }
}
