package org.signonce.client.receiver;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.signonce.protocol.Committee;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;

/** Ranks operators by their recent latency and usefulness, and derives the hedge delays from it. */
final class OperatorSelector {
    /** What a round in which no answer of an operator was usable adds to its latency. */
    private static final double FAILURE_PENALTY_MILLIS = 200;
    /** An operator that has not been asked for this long is added to a round, to renew its estimate. */
    private static final long PROBE_INTERVAL_MILLIS = 1_000;
    /** Bounds the memory that the unanswered requests to a silent operator retain. */
    private static final int MAX_OUTSTANDING_PAYMENTS = 16_384;

    /**
     * The part of its latency above its minimum counts this many times for an operator outside the last quorum. An idle
     * operator has no queue and so always looks faster, and a change costs it the lock proofs and compiled code that the
     * busy one has. Its distance does not depend on its load.
     */
    private static final double STANDBY_QUEUEING_FACTOR = 2;

    private static final double STANDBY_PENALTY_MILLIS = 5;

    private static final double LATENCY_GAIN = 0.125;

    /** An operator outside the last quorum gives only one sample per probe interval. */
    private static final double STANDBY_LATENCY_GAIN = 0.3;

    private static final double MIN_LATENCY_DRIFT_MILLIS = 0.02;
    private static final double FAILURE_GAIN = 0.25;
    /**
     * The late hedge delay grows by the first factor after a later answer and shrinks by the second after an earlier one. It
     * settles where 2% of the answers are later, and unlike a mean deviation it ignores how late they are.
     */
    private static final double HEDGE_DELAY_GROWTH = 1.16;

    private static final double HEDGE_DELAY_DECAY = 0.997;

    /**
     * The early hedge delay follows the median, which an operator's pauses do not raise. Where latency varies widely it
     * would hedge many rounds, so it applies only within a budget.
     */
    private static final double MEDIAN_STEP = 1.02;

    private static final double EARLY_HEDGE_FACTOR = 1.5;
    private static final double LATE_HEDGE_FACTOR = 3;
    private static final double EARLY_HEDGE_MARGIN_MILLIS = 5;
    private static final double EARLY_HEDGES_PER_ROUND = 0.05;
    private static final double MAX_EARLY_HEDGES = 30;

    private final Environment environment;
    private final ReceiverOptions options;
    private final Map<PublicKey, Statistics> statisticsByOperator = new HashMap<>();
    private double earlyHedgeBudget = MAX_EARLY_HEDGES;

    /** How long a round waits for its first quorum, with and without budget for an early hedge. */
    record HedgeDelays(long earlyMillis, long lateMillis) {}

    /** The moving averages of one operator. */
    final class Statistics {
        private double latencyMillis;
        private double minLatencyMillis = Double.MAX_VALUE;
        private double medianLatencyMillis;
        private double hedgeDelayMillis = options.minHedgeDelayMillis();
        private double failureRatio;
        private long nextProbeMillis = Long.MIN_VALUE;
        private int outstandingPaymentCount;
        private boolean isInLastQuorum;

        void recordAnswer(double sampleMillis) {
            recordLatency(sampleMillis);
            minLatencyMillis = Math.min(sampleMillis, minLatencyMillis + MIN_LATENCY_DRIFT_MILLIS);
            medianLatencyMillis = sampleMillis > medianLatencyMillis
                    ? Math.max(minLatencyMillis, medianLatencyMillis * MEDIAN_STEP)
                    : medianLatencyMillis / MEDIAN_STEP;
            hedgeDelayMillis = Math.clamp(
                    hedgeDelayMillis * (sampleMillis > hedgeDelayMillis ? HEDGE_DELAY_GROWTH : HEDGE_DELAY_DECAY),
                    options.minHedgeDelayMillis(),
                    options.maxHedgeDelayMillis());
        }

        void recordLatency(double sampleMillis) {
            // The cap lets an operator regain its rank soon after an outage.
            double errorMillis = Math.min(sampleMillis, FAILURE_PENALTY_MILLIS * 2) - latencyMillis;
            latencyMillis += (isInLastQuorum ? LATENCY_GAIN : STANDBY_LATENCY_GAIN) * errorMillis;
        }

        /** Records the share of a round's payments for which the operator failed, or refused a certified spend. */
        void recordFailureRatio(double sampleRatio) {
            failureRatio += FAILURE_GAIN * (sampleRatio - failureRatio);
        }

        void addOutstandingPayments(int count) {
            outstandingPaymentCount += count;
        }

        boolean isSaturated() {
            return outstandingPaymentCount >= MAX_OUTSTANDING_PAYMENTS;
        }

        private double getCostMillis() {
            double costMillis = latencyMillis + failureRatio * FAILURE_PENALTY_MILLIS;
            if (isInLastQuorum) {
                return costMillis;
            }
            double distanceMillis = Math.min(minLatencyMillis, latencyMillis);
            return distanceMillis + (costMillis - distanceMillis) * STANDBY_QUEUEING_FACTOR + STANDBY_PENALTY_MILLIS;
        }
    }

    OperatorSelector(Environment environment, ReceiverOptions options) {
        this.environment = environment;
        this.options = options;
    }

    Statistics getStatistics(PublicKey operator) {
        return statisticsByOperator.computeIfAbsent(operator, _ -> new Statistics());
    }

    /** Returns the indexes of the members outside {@code excludedMask}, best first. */
    int[] rankMembers(Committee committee, int excludedMask) {
        return IntStream.range(0, committee.size())
                .filter(member -> (excludedMask & (1 << member)) == 0)
                .boxed()
                .sorted(Comparator.comparingDouble(member ->
                        getStatistics(committee.operators().get(member)).getCostMillis()))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Returns whether {@code operator} joins the first requests of a round, and if so notes that it is asked. */
    boolean selectOperator(PublicKey operator, boolean isInFirstQuorum) {
        Statistics statistics = getStatistics(operator);
        long nowMillis = environment.getMonotonicMillis();
        boolean isSelected = isInFirstQuorum || options.askAllGuarantors() || nowMillis >= statistics.nextProbeMillis;
        statistics.isInLastQuorum = isInFirstQuorum;
        if (isSelected) {
            statistics.nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
        }
        return isSelected;
    }

    /** Returns the delays of a new round that asks {@code firstQuorum}. */
    HedgeDelays beginRound(List<PublicKey> firstQuorum) {
        earlyHedgeBudget = Math.min(MAX_EARLY_HEDGES, earlyHedgeBudget + EARLY_HEDGES_PER_ROUND);
        double medianMillis = 0;
        double lateMillis = options.minHedgeDelayMillis();
        for (PublicKey operator : firstQuorum) {
            Statistics statistics = getStatistics(operator);
            medianMillis = Math.max(medianMillis, statistics.medianLatencyMillis);
            lateMillis = Math.max(lateMillis, statistics.hedgeDelayMillis);
        }
        // In an overload every operator is slower than the maximum, and hedging would only add to their work.
        lateMillis =
                Math.max(lateMillis, Math.min(LATE_HEDGE_FACTOR * medianMillis, 2.0 * options.maxHedgeDelayMillis()));
        double earlyMillis = Math.clamp(
                medianMillis * EARLY_HEDGE_FACTOR + EARLY_HEDGE_MARGIN_MILLIS,
                options.minHedgeDelayMillis(),
                lateMillis);
        return new HedgeDelays(Math.round(earlyMillis), Math.round(lateMillis));
    }

    boolean tryAcquireEarlyHedge() {
        boolean isAvailable = earlyHedgeBudget >= 1;
        earlyHedgeBudget -= isAvailable ? 1 : 0;
        return isAvailable;
    }
}
