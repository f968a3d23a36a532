package org.signonce.gateway.admission;

/**
 * Predicts the latency of some stages from the number of payments in them, by Little's law. The means cover about the last round trip, so
 * the first payments after a stall replace those that it delayed.
 *
 * <p>A lack of capacity delays every payment, whereas a stall, a slow operator or a host that withholds CPU time lets some pass. As in CoDel
 * (RFC 8289), the fastest recent payment therefore decides whether there is a queue.
 */
final class LatencyModel {
    /** A delay that no sample has avoided for one to two of these periods is a standing queue. */
    private static final long STANDING_PERIOD_MILLIS = 100;

    private static final long LASTING_PERIOD_MILLIS = 700;

    /** Keeps a few payments at a low rate from deciding the means. */
    private static final double MAX_GAIN = 0.25;

    /** While payments are in time, a lower throughput replaces a higher one over this time. A short stall then limits nothing. */
    private static final double THROUGHPUT_DECAY_MILLIS = 1_000;

    /** A payment that takes at most this long proves that those before it formed no queue, whatever delays the others. */
    private static final double PROMPT_LATENCY_MILLIS = 120;

    private final LatencyFloor floor = new LatencyFloor();
    private final RecentMinimum standingLatency = new RecentMinimum(STANDING_PERIOD_MILLIS);
    private final RecentMinimum lastingLatency = new RecentMinimum(LASTING_PERIOD_MILLIS);
    private double meanLatencyMillis;
    private double meanRunningCount;
    private double paymentsPerMillisecond;
    private long lastSampleMillis;

    /**
     * @param runningCount includes the payment's own batch, as of its start
     * @param lateLatencyMillis the mean latency above which the predicted throughput falls at once
     */
    void recordPayment(long nowMillis, long latencyMillis, int runningCount, double lateLatencyMillis) {
        floor.recordLatency(nowMillis, latencyMillis);
        standingLatency.recordSample(nowMillis, latencyMillis);
        lastingLatency.recordSample(nowMillis, latencyMillis);
        double gain = meanRunningCount == 0 ? 1 : Math.min(MAX_GAIN, 2.0 / runningCount);
        meanLatencyMillis += gain * (latencyMillis - meanLatencyMillis);
        meanRunningCount += gain * (runningCount - meanRunningCount);
        double retainedShare = meanLatencyMillis > lateLatencyMillis
                ? 0
                : 1 - Math.min(1, (nowMillis - lastSampleMillis) / THROUGHPUT_DECAY_MILLIS);
        double sample = Math.max(
                meanRunningCount / Math.max(1, meanLatencyMillis),
                latencyMillis <= PROMPT_LATENCY_MILLIS ? runningCount / PROMPT_LATENCY_MILLIS : 0);
        paymentsPerMillisecond = Math.max(sample, retainedShare * paymentsPerMillisecond);
        lastSampleMillis = nowMillis;
    }

    /**
     * Makes the lowest latency of the last second the floor, unless it exceeds {@code maxMillis}. A queue that nothing limits grows or
     * drains, so a latency that stays is that of a longer distance, as after the loss of a site.
     */
    void raiseFloor(long nowMillis, long maxMillis) {
        long latencyMillis = lastingLatency.getMillis(nowMillis, Long.MAX_VALUE);
        if (latencyMillis > floor.getMillis() && latencyMillis <= maxMillis) {
            floor.resetLatency(nowMillis, latencyMillis);
        }
    }

    double getMeanLatencyMillis() {
        return meanLatencyMillis;
    }

    /** Returns the number of running payments at which the predicted latency is {@code latencyMillis}. */
    int predictRunningCount(double latencyMillis) {
        return (int) (paymentsPerMillisecond * latencyMillis);
    }

    /** Returns the latency that even the fastest recent payment had, or else the last mean. */
    long getStandingLatencyMillis(long nowMillis) {
        return standingLatency.getMillis(nowMillis, (long) meanLatencyMillis);
    }

    /** Returns the latency without queues, which distance sets, or {@link Long#MAX_VALUE} before the first sample. */
    long getMinLatencyMillis() {
        return floor.getMillis();
    }
}
