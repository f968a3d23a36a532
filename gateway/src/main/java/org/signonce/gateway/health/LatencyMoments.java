package org.signonce.gateway.health;

/** The count, the sum and the sum of squares of some latencies. */
final class LatencyMoments {
    private double count;
    private double sumMillis;
    private double squareSum;

    void addLatency(double latencyMillis) {
        count++;
        sumMillis += latencyMillis;
        squareSum += latencyMillis * latencyMillis;
    }

    /** Multiplies the importance of the latencies so far by {@code factor}. */
    void applyDecay(double factor) {
        count *= factor;
        sumMillis *= factor;
        squareSum *= factor;
    }

    double computeMeanMillis() {
        return count == 0 ? 0 : sumMillis / count;
    }

    /** Returns the mean plus two standard deviations, or 0 if the count is below {@code minCount}, which must be positive. */
    double computeTailMillis(double minCount) {
        if (count < minCount) {
            return 0;
        }
        double meanMillis = computeMeanMillis();
        return meanMillis + 2 * Math.sqrt(Math.max(0, squareSum / count - meanMillis * meanMillis));
    }
}
