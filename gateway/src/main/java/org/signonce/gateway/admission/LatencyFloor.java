package org.signonce.gateway.admission;

/** The lowest recent latency, which distance sets. As in LEDBAT (RFC 6817), only the excess over it is a queueing delay. */
final class LatencyFloor {
    /** Outlasts most overloads. */
    private static final long PERIOD_MILLIS = 30_000;

    private RecentMinimum minimum = new RecentMinimum(PERIOD_MILLIS);
    private long minMillis = Long.MAX_VALUE;

    void recordLatency(long nowMillis, long latencyMillis) {
        minimum.recordSample(nowMillis, latencyMillis);
        minMillis = minimum.getMillis(nowMillis, latencyMillis);
    }

    /** Forgets all samples before {@code latencyMillis}. */
    void resetLatency(long nowMillis, long latencyMillis) {
        minimum = new RecentMinimum(PERIOD_MILLIS);
        recordLatency(nowMillis, latencyMillis);
    }

    /** Returns {@link Long#MAX_VALUE} before the first sample. */
    long getMillis() {
        return minMillis;
    }
}
