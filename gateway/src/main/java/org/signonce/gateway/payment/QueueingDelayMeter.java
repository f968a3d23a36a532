package org.signonce.gateway.payment;

/** As in LEDBAT (RFC 6817), the queueing delay is a latency minus the lowest recent one, so a constant delay is no queue. */
public final class QueueingDelayMeter {
    /** The lowest latency is taken over the current and the previous period of this length. */
    private static final long BASE_PERIOD_MILLIS = 2_000;

    private long periodIndex;
    private long minLatencyMillis = Long.MAX_VALUE;
    private long previousMinLatencyMillis = Long.MAX_VALUE;

    /** Returns the part of {@code latencyMillis} that exceeds the lowest recent latency. */
    public long measureDelayMillis(long nowMillis, long latencyMillis) {
        long index = Math.floorDiv(nowMillis, BASE_PERIOD_MILLIS);
        if (index != periodIndex) {
            previousMinLatencyMillis = index == periodIndex + 1 ? minLatencyMillis : Long.MAX_VALUE;
            minLatencyMillis = Long.MAX_VALUE;
            periodIndex = index;
        }
        minLatencyMillis = Math.min(minLatencyMillis, latencyMillis);
        return latencyMillis - Math.min(minLatencyMillis, previousMinLatencyMillis);
    }
}
