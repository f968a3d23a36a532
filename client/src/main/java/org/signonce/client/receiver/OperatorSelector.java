package org.signonce.client.receiver;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.signonce.protocol.Committee;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;

/** Ranks operators by their recent latency and usefulness, and derives the hedge delay from it. */
final class OperatorSelector {
    /** What a round in which no answer of an operator was usable adds to its latency. */
    private static final double FAILURE_PENALTY_MILLIS = 200;
    /** An operator that has not been asked for this long is added to a round, to renew its estimate. */
    private static final long PROBE_INTERVAL_MILLIS = 1_000;
    /** Bounds the memory that the unanswered requests to a silent operator retain. */
    private static final int MAX_OUTSTANDING_PAYMENTS = 16_384;

    /**
     * An operator outside the last quorum must be this much better to replace one in it. An idle operator always looks
     * faster, and a change costs it the lock proofs and compiled code that the busy one has.
     */
    private static final double NEWCOMER_FACTOR = 2;

    private static final double NEWCOMER_PENALTY_MILLIS = 5;

    private static final double LATENCY_GAIN = 0.125;
    private static final double FAILURE_GAIN = 0.25;
    /**
     * The hedge delay grows by the first factor after a later answer and shrinks by the second after an earlier one. It
     * settles where 2% of the answers are later, and unlike a mean deviation it ignores how late they are.
     */
    private static final double HEDGE_DELAY_GROWTH = 1.16;

    private static final double HEDGE_DELAY_DECAY = 0.997;

    private final Environment environment;
    private final ReceiverOptions options;
    private final Map<PublicKey, Statistics> statisticsByOperator = new HashMap<>();

    /** The moving averages of one operator. */
    final class Statistics {
        private double latencyMillis;
        private double hedgeDelayMillis = options.minHedgeDelayMillis();
        private double failureRatio;
        private long nextProbeMillis = Long.MIN_VALUE;
        private int outstandingPaymentCount;
        private boolean isInLastQuorum;

        void recordAnswer(double sampleMillis) {
            recordLatency(sampleMillis);
            hedgeDelayMillis = Math.clamp(
                    hedgeDelayMillis * (sampleMillis > hedgeDelayMillis ? HEDGE_DELAY_GROWTH : HEDGE_DELAY_DECAY),
                    options.minHedgeDelayMillis(),
                    options.maxHedgeDelayMillis());
        }

        void recordLatency(double sampleMillis) {
            // The cap lets an operator regain its rank soon after an outage.
            double errorMillis = Math.min(sampleMillis, FAILURE_PENALTY_MILLIS * 2) - latencyMillis;
            latencyMillis += LATENCY_GAIN * errorMillis;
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
            return isInLastQuorum ? costMillis : costMillis * NEWCOMER_FACTOR + NEWCOMER_PENALTY_MILLIS;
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

    /** Returns how long to wait for {@code operator} before asking others. */
    long getHedgeDelayMillis(PublicKey operator) {
        return Math.round(getStatistics(operator).hedgeDelayMillis);
    }
}
