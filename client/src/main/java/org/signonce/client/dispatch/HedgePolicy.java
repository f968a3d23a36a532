package org.signonce.client.dispatch;

import org.signonce.runtime.Environment;

/**
 * Decides how long a client waits for one gateway before it sends the same payment to a second one. A hedge adds load, so it starts as late
 * as still lets it finish, and is postponed while the second gateway would be no faster. See journal/decisions/single-stalls.md.
 */
final class HedgePolicy {
    /** Up to this share of the default delay, a latency does not postpone the hedge. */
    private static final double USUAL_SHARE_OF_DELAY = 0.8;

    /** The 99th percentile of a payment's latency is about this multiple of its average. */
    private static final double TAIL_FACTOR = 1.6;

    /** A slow hedge postpones the following ones for this long, so a slow network gets one hedge from each client in this time. */
    private static final long SLOW_HEDGE_VALIDITY_MILLIS = 4_000;

    private final Environment environment;
    private final GatewayRouter router;
    private final long defaultDelayMillis;
    private long lastLatencyMillis;
    private double averageLatencyMillis;
    private boolean isLatencyFromOverload;

    /** The time from which the hedges count as slow, unless one is accepted quickly. It may lie in the future. */
    private long slowHedgeStartMillis = Long.MIN_VALUE;

    HedgePolicy(Environment environment, GatewayRouter router, long defaultDelayMillis) {
        this.environment = environment;
        this.router = router;
        this.defaultDelayMillis = defaultDelayMillis;
    }

    /** Returns the delay for a payment that goes to {@code link} now, {@code remainingMillis} before its deadline. */
    long computeDelayMillis(GatewayLink link, long remainingMillis, boolean isOverloaded) {
        if (isLatencyFromOverload && !isOverloaded) {
            lastLatencyMillis = 0;
        }
        // A high latency alone may be the fault of this gateway, which is what the hedge is for.
        boolean isEveryGatewaySlow = lastLatencyMillis > USUAL_SHARE_OF_DELAY * defaultDelayMillis
                && ((environment.getMonotonicMillis() >= slowHedgeStartMillis && !hasSlowHedgeExpired())
                        || getKnownRoundTripMillis(link) > defaultDelayMillis / 3);
        if (isOverloaded || isEveryGatewaySlow) {
            return Math.max(defaultDelayMillis, 2 * lastLatencyMillis);
        }
        long maxRoundTripMillis = 0;
        for (GatewayLink keptLink : router.listKeptLinks()) {
            maxRoundTripMillis = Math.max(maxRoundTripMillis, getKnownRoundTripMillis(keptLink));
        }
        long tailMillis = Math.round(TAIL_FACTOR * averageLatencyMillis);
        // One round trip reaches the second gateway, and each of its two writes may need a more distant peer than
        // usual.
        long latestMillis = remainingMillis - tailMillis - 3 * maxRoundTripMillis;
        // A default delay that outlasts the deadline disables the hedge.
        return tailMillis == 0 || defaultDelayMillis >= remainingMillis
                ? defaultDelayMillis
                : Math.min(defaultDelayMillis, Math.max(tailMillis, latestMillis));
    }

    /** Records the latency of an attempt that no other has overtaken. */
    void recordLatency(long latencyMillis, boolean isOverloaded) {
        isLatencyFromOverload = isOverloaded;
        lastLatencyMillis = latencyMillis;
    }

    /** Records the latency of a payment that was accepted without a hedge. */
    void recordUsualLatency(long latencyMillis) {
        averageLatencyMillis += (latencyMillis - averageLatencyMillis) / (averageLatencyMillis == 0 ? 1 : 8);
    }

    /** A timeout measures the deadline. As a latency, it would end hedging past a gateway that always times out. */
    void recordTimeout(boolean isOverloaded) {
        recordLatency(lastLatencyMillis / 2, isOverloaded);
    }

    /** A hedge is slow if it is not accepted within the default delay. */
    void recordHedgeStart() {
        if (hasSlowHedgeExpired()) {
            slowHedgeStartMillis = environment.getMonotonicMillis() + defaultDelayMillis;
        }
    }

    /** Call this also if the first gateway has answered sooner. */
    void recordHedgeAcceptance(long latencyMillis) {
        if (latencyMillis <= defaultDelayMillis) {
            slowHedgeStartMillis = Long.MIN_VALUE;
        }
    }

    private boolean hasSlowHedgeExpired() {
        return environment.getMonotonicMillis() >= slowHedgeStartMillis + SLOW_HEDGE_VALIDITY_MILLIS;
    }

    private static long getKnownRoundTripMillis(GatewayLink link) {
        return link.getRoundTripMillis() == Long.MAX_VALUE ? 0 : link.getRoundTripMillis();
    }
}
