package org.signonce.gateway.admission;

/** The lowest recent latency, which distance sets. As in LEDBAT (RFC 6817), only the excess over it is a queueing delay. */
final class LatencyFloor {
    /** The minimum is taken over the current and the previous period of this length, which outlasts most overloads. */
    private static final long PERIOD_MILLIS = 30_000;

    private long periodIndex;
    private long minMillis = Long.MAX_VALUE;
    private long previousMinMillis = Long.MAX_VALUE;

    void recordLatency(long nowMillis, long latencyMillis) {
        long index = Math.floorDiv(nowMillis, PERIOD_MILLIS);
        if (index != periodIndex) {
            previousMinMillis = index == periodIndex + 1 ? minMillis : Long.MAX_VALUE;
            minMillis = Long.MAX_VALUE;
            periodIndex = index;
        }
        minMillis = Math.min(minMillis, latencyMillis);
    }

    /** Returns {@link Long#MAX_VALUE} before the first sample. */
    long getMillis() {
        return Math.min(minMillis, previousMinMillis);
    }
}
