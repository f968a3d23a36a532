package org.signonce.client.dispatch;

import java.util.function.LongSupplier;
import org.signonce.protocol.api.gateway.GatewayWeight;

/**
 * Decides whether and when a client sends a payment to a second gateway. A hedge adds load, so it starts as late as still lets it finish,
 * and is postponed or omitted while the second gateway would be no faster. The TypeScript SDK has the same rules, and
 * docs/protocol/hedge-vectors.txt tests both. See journal/decisions/single-stalls.md.
 */
final class HedgePolicy {
    /** Up to this share of the default delay, a latency does not postpone the hedge. */
    private static final double USUAL_SHARE_OF_DELAY = 0.8;

    /** The 99th percentile of a payment's latency is about this multiple of its average. */
    private static final double TAIL_FACTOR = 1.6;

    /** A slow hedge postpones the following ones for this long, so a slow network gets one hedge from each client in this time. */
    private static final long SLOW_HEDGE_VALIDITY_MILLIS = 4_000;

    /**
     * A hedge is wasted if the first gateway answers before any other has accepted. Hedges that save a payment are free, so this budget
     * does not limit the reaction to a gateway that has failed.
     */
    private static final double WASTED_SHARE = 0.01;

    private static final double MIN_WASTED_COUNT = 2;

    /** The budget's counts decay with this time constant. */
    private static final double BUDGET_MEMORY_MILLIS = 10_000;

    private final LongSupplier clock;
    private final long defaultDelayMillis;
    private long lastLatencyMillis;
    private double averageLatencyMillis;
    private boolean isLatencyFromOverload;

    /** The time from which the hedges count as slow, unless one is accepted quickly. It may lie in the future. */
    private long slowHedgeStartMillis = Long.MIN_VALUE;

    private boolean hasWeights;
    private long forbiddenUntilMillis = Long.MIN_VALUE;
    private double paymentCount;
    private double wastedCount;
    private long lastDecayMillis;

    /** The round trips to the gateway that is asked first and to the most distant kept one, or 0 where unknown. */
    record RoundTrips(long firstMillis, long maxMillis) {}

    /** {@code clock} returns monotonic milliseconds. */
    HedgePolicy(LongSupplier clock, long defaultDelayMillis) {
        this.clock = clock;
        this.defaultDelayMillis = defaultDelayMillis;
        this.lastDecayMillis = clock.getAsLong();
    }

    /** Without weights, only second attempts show which gateway is slow. A reduced weight shows that another gateway has capacity. */
    boolean allowsSecondAttempt(int firstWeightPercent) {
        if (!hasWeights) {
            return true;
        }
        if (clock.getAsLong() < forbiddenUntilMillis && firstWeightPercent == GatewayWeight.FULL_PERCENT) {
            return false;
        }
        decayCounts();
        return wastedCount < MIN_WASTED_COUNT + WASTED_SHARE * paymentCount;
    }

    /** Returns the delay for a payment that is sent now, {@code remainingMillis} before its deadline. */
    long computeDelayMillis(RoundTrips roundTrips, long remainingMillis, boolean isOverloaded) {
        if (isLatencyFromOverload && !isOverloaded) {
            lastLatencyMillis = 0;
        }
        // A high latency alone may be the fault of this gateway, which is what the hedge is for.
        boolean isEveryGatewaySlow = lastLatencyMillis > USUAL_SHARE_OF_DELAY * defaultDelayMillis
                && ((clock.getAsLong() >= slowHedgeStartMillis && !hasSlowHedgeExpired())
                        || roundTrips.firstMillis > defaultDelayMillis / 3);
        if (isOverloaded || isEveryGatewaySlow) {
            return Math.max(defaultDelayMillis, 2 * lastLatencyMillis);
        }
        long tailMillis = Math.round(TAIL_FACTOR * averageLatencyMillis);
        // One round trip reaches the second gateway, and each of its two writes may need a more distant peer than
        // usual.
        long latestMillis = remainingMillis - tailMillis - 3 * roundTrips.maxMillis;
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
            slowHedgeStartMillis = clock.getAsLong() + defaultDelayMillis;
        }
    }

    /** Call this also if the first gateway has answered sooner. */
    void recordHedgeAcceptance(long latencyMillis) {
        if (latencyMillis <= defaultDelayMillis) {
            slowHedgeStartMillis = Long.MIN_VALUE;
        }
    }

    /** Records the {@code allowsHedges} of a reply with weights. */
    void recordPermission(boolean allowsHedges) {
        hasWeights = true;
        forbiddenUntilMillis = allowsHedges ? Long.MIN_VALUE : clock.getAsLong() + GatewayLink.WEIGHT_VALIDITY_MILLIS;
    }

    /** Records a payment whose first attempt has ended. */
    void recordPayment(boolean hasWastedHedge) {
        decayCounts();
        paymentCount++;
        wastedCount += hasWastedHedge ? 1 : 0;
    }

    /** Takes a wasted hedge back if it took at most half as long as the first attempt, which shows one slow gateway and no slow network. */
    void recordWastedHedgeLatency(long hedgeLatencyMillis, long firstLatencyMillis) {
        if (2 * hedgeLatencyMillis <= firstLatencyMillis) {
            decayCounts();
            wastedCount = Math.max(0, wastedCount - 1);
        }
    }

    private boolean hasSlowHedgeExpired() {
        return clock.getAsLong() >= slowHedgeStartMillis + SLOW_HEDGE_VALIDITY_MILLIS;
    }

    private void decayCounts() {
        long nowMillis = clock.getAsLong();
        double factor = StrictMath.exp((lastDecayMillis - nowMillis) / BUDGET_MEMORY_MILLIS);
        lastDecayMillis = nowMillis;
        paymentCount *= factor;
        wastedCount *= factor;
    }
}
