package org.signonce.gateway.admission;

/**
 * Predicts a committee's latency from the number of running payments, by Little's law. The means cover about the last round trip, so the
 * first payments after a stall replace those that it delayed.
 */
final class LatencyModel {
    /** Keeps a few payments at a low rate from deciding the means. */
    private static final double MAX_GAIN = 0.25;

    /** While payments are in time, a lower throughput replaces a higher one over this time. A short stall then limits nothing. */
    private static final double THROUGHPUT_DECAY_MILLIS = 1_000;

    private final LatencyFloor floor = new LatencyFloor();
    private double meanLatencyMillis;
    private double meanRunningCount;
    private double paymentsPerMillisecond;
    private long lastSampleMillis;

    /**
     * @param runningCount includes the payment's own batch, as of its start
     * @param lateLatencyMillis the mean latency above which the predicted throughput falls at once
     */
    void recordPayment(long nowMillis, long latencyMillis, int runningCount, double lateLatencyMillis) {
        double gain = meanRunningCount == 0 ? 1 : Math.min(MAX_GAIN, 2.0 / runningCount);
        meanLatencyMillis += gain * (latencyMillis - meanLatencyMillis);
        meanRunningCount += gain * (runningCount - meanRunningCount);
        double retainedShare = meanLatencyMillis > lateLatencyMillis
                ? 0
                : 1 - Math.min(1, (nowMillis - lastSampleMillis) / THROUGHPUT_DECAY_MILLIS);
        paymentsPerMillisecond =
                Math.max(meanRunningCount / Math.max(1, meanLatencyMillis), retainedShare * paymentsPerMillisecond);
        lastSampleMillis = nowMillis;
        floor.recordLatency(nowMillis, latencyMillis);
    }

    /** Returns the number of running payments at which the predicted latency is {@code latencyMillis}. */
    int predictRunningCount(double latencyMillis) {
        return (int) (paymentsPerMillisecond * latencyMillis);
    }

    double getMeanLatencyMillis() {
        return meanLatencyMillis;
    }

    /** Returns the latency without queues, which distance sets, or {@link Long#MAX_VALUE} before the first sample. */
    long getMinLatencyMillis() {
        return floor.getMillis();
    }
}
