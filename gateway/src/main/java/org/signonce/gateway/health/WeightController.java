package org.signonce.gateway.health;

import org.signonce.protocol.api.gateway.GatewayWeight;

/**
 * Sets this gateway's weight from the latency of its taps. The weight falls while they are near the deadline and a peer would be faster,
 * and otherwise rises slowly. A delay that the whole lane shares, such as that of its shards, therefore moves no payment.
 */
final class WeightController {
    static final long UPDATE_INTERVAL_MILLIS = 100;

    /** The tail latency of a gateway that is warming up or takes no payments. */
    static final int UNREADY_MILLIS = 1_000_000;

    /** The tail latency of a gateway that has no spare capacity. */
    static final int OVERLOADED_MILLIS = UNREADY_MILLIS / 2;

    /** These payments show when the gateway has recovered. */
    static final int MIN_PERCENT = 3;

    /** Starvation lowers the weight to this. Other gateways then ask this one last about payment IDs. */
    private static final int STARVED_PERCENT = 35;

    /** Applies instead while a peer is silent, because every payment of the third gateway then needs this one's outbox. */
    private static final int INDISPENSABLE_PERCENT = 10;

    /** After starvation has lowered the weight that far, it rises by 1 in each of this many updates. */
    private static final int SLOW_UPDATE_COUNT = 20;

    private static final int INCREASE_PERCENT = 3;

    /** Applies while no other gateway has capacity. */
    private static final int FAST_INCREASE_PERCENT = 10;

    private static final double MIN_DECREASE_FACTOR = 0.5;
    private static final double MAX_DECREASE_FACTOR = 0.9;

    /** The share of its importance that a sample keeps at each update. */
    private static final double DECAY_FACTOR = 0.8;

    private static final double MIN_SAMPLE_COUNT = 1.5;

    /** Below this share of the deadline, a tail latency fails no tap. */
    private static final double SAFE_SHARE = 0.55;

    /** Above this share of the deadline, a peer would fail the taps too, and forwarding them would add to an overload. */
    private static final double HOPELESS_SHARE = 0.9;

    private final int deadlineMillis;
    private final LatencyMoments recent = new LatencyMoments();
    private final LatencyMoments sinceUpdate = new LatencyMoments();
    private int remainingSlowUpdateCount;
    private int percent = GatewayWeight.FULL_PERCENT;

    WeightController(int deadlineMillis) {
        this.deadlineMillis = deadlineMillis;
    }

    void recordLatency(long latencyMillis) {
        double cappedMillis = Math.min(latencyMillis, deadlineMillis);
        recent.addLatency(cappedMillis);
        sinceUpdate.addLatency(cappedMillis);
    }

    /** Returns the recent mean plus two standard deviations, or 0 without recent taps. */
    int getTailLatencyMillis() {
        return (int) recent.computeTailMillis(MIN_SAMPLE_COUNT);
    }

    double getMeanLatencyMillis() {
        return recent.computeMeanMillis();
    }

    int getPercent() {
        return percent;
    }

    /** Makes the weight rise by 1 in each update until it is full, so that a cold gateway compiles its code before it needs it. */
    void beginSlowStart() {
        remainingSlowUpdateCount = GatewayWeight.FULL_PERCENT;
    }

    /** {@code excessFactor} is that of {@link LoopDelayMonitor#computeExcessFactor}. */
    void reduceStarvedWeight(double excessFactor, boolean hasSilentPeer) {
        int minPercent = Math.min(percent, hasSilentPeer ? INDISPENSABLE_PERCENT : STARVED_PERCENT);
        percent = Math.max(minPercent, (int) (percent / (excessFactor * excessFactor)));
        // A shorter delay may be the start of one that the peers share.
        if (percent <= STARVED_PERCENT) {
            remainingSlowUpdateCount = Math.max(remainingSlowUpdateCount, SLOW_UPDATE_COUNT);
        }
    }

    /**
     * Call this once in each {@link #UPDATE_INTERVAL_MILLIS}.
     *
     * @param alternativeMillis the tail latency at the best gateway that could take the payments
     */
    void updateWeight(boolean isReady, long alternativeMillis) {
        int previousPercent = percent;
        double tailMillis = getTailLatencyMillis();
        double targetMillis = Math.max(SAFE_SHARE * deadlineMillis, (double) alternativeMillis);
        if (!isReady && alternativeMillis < UNREADY_MILLIS) {
            // A higher weight would not relieve overloaded peers. It would make all terminals connect at once.
            percent = MIN_PERCENT;
        } else if (alternativeMillis >= HOPELESS_SHARE * deadlineMillis) {
            percent = Math.min(GatewayWeight.FULL_PERCENT, percent + FAST_INCREASE_PERCENT);
        } else if (tailMillis <= targetMillis) {
            percent = Math.min(GatewayWeight.FULL_PERCENT, percent + INCREASE_PERCENT);
        } else if (sinceUpdate.computeTailMillis(1) > targetMillis) {
            // Only new late taps lower the weight, or one short stall would do so in each update that remembers it.
            double factor = Math.clamp(targetMillis / tailMillis, MIN_DECREASE_FACTOR, MAX_DECREASE_FACTOR);
            percent = Math.max(MIN_PERCENT, (int) (factor * percent));
        }
        if (remainingSlowUpdateCount > 0) {
            remainingSlowUpdateCount--;
            percent = Math.min(percent, previousPercent + 1);
        }
        recent.applyDecay(DECAY_FACTOR);
        sinceUpdate.applyDecay(0);
    }
}
