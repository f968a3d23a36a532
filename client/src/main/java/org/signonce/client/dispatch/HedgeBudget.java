package org.signonce.client.dispatch;

import org.signonce.runtime.Environment;

/**
 * Bounds the hedges that turn out to be wasted, because the first gateway answered before any other had accepted. A slow network would otherwise get a tenth more
 * requests. Hedges that save a payment are free, so the budget does not limit the reaction to a gateway that has failed.
 */
final class HedgeBudget {
    private static final double WASTED_SHARE = 0.01;
    private static final double MIN_WASTED_COUNT = 2;

    /** Both counts decay with this time constant. */
    private static final double MEMORY_MILLIS = 10_000;

    private final Environment environment;
    private double paymentCount;
    private double wastedCount;
    private long lastDecayMillis;

    HedgeBudget(Environment environment) {
        this.environment = environment;
        this.lastDecayMillis = environment.getMonotonicMillis();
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

    boolean allowsHedge() {
        decayCounts();
        return wastedCount < MIN_WASTED_COUNT + WASTED_SHARE * paymentCount;
    }

    private void decayCounts() {
        long nowMillis = environment.getMonotonicMillis();
        double factor = StrictMath.exp((lastDecayMillis - nowMillis) / MEMORY_MILLIS);
        lastDecayMillis = nowMillis;
        paymentCount *= factor;
        wastedCount *= factor;
    }
}
