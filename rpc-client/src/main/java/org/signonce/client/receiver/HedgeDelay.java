package org.signonce.client.receiver;

import java.time.Duration;

/**
 * How long the rounds of one committee wait for their last operators before they ask others. The delay grows after a needless hedge,
 * which the operators that were asked first outran, and shrinks after any other round. It settles where about 2% of the rounds
 * hedge needlessly. An overload, in which all latencies vary, therefore raises it, and an operator that stalls does not.
 */
final class HedgeDelay {
    private static final double GROWTH = 1.25;
    private static final double DECAY = 0.995;

    private final double minMillis;
    private final double maxMillis;
    private double delayMillis;

    HedgeDelay(int minMillis, int maxMillis) {
        this.minMillis = minMillis;
        this.maxMillis = maxMillis;
        this.delayMillis = minMillis;
    }

    Duration getDelay() {
        return Duration.ofNanos(Math.round(delayMillis * 1e6));
    }

    /**
     * Records a round that was certified {@code latencyMillis} after its delay started.
     *
     * @param usedDelay the delay with which the round started, so that concurrent rounds raise the delay only once
     */
    void recordRound(Duration usedDelay, double latencyMillis, boolean hedgedNeedlessly) {
        double nextMillis =
                hedgedNeedlessly ? Math.max(delayMillis, usedDelay.toNanos() / 1e6 * GROWTH) : delayMillis * DECAY;
        // A limit below the usual latency would hedge every round.
        delayMillis = Math.clamp(nextMillis, minMillis, Math.clamp(2 * latencyMillis, maxMillis, 2 * maxMillis));
    }
}
