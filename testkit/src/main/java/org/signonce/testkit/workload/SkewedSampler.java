package org.signonce.testkit.workload;

import java.util.random.RandomGenerator;

/**
 * Draws ranks in {@code [0, count)} whose probability falls as {@code rank^-skew}. It inverts the continuous power law
 * on {@code [1, count + 1)}, which needs no table and so suits tens of millions of wallets.
 */
public final class SkewedSampler {
    private final int count;
    private final double exponent;
    private final double span;

    public SkewedSampler(int count, double skew) {
        this.count = count;
        this.exponent = 1 - skew;
        this.span = isLogarithmic() ? Math.log(count + 1.0) : Math.pow(count + 1.0, exponent) - 1;
    }

    /** Draws one of the {@code groupSize} consecutive members that a burst selects among {@code count}. */
    public static int drawInBurst(int burstIndex, int groupSize, int count, RandomGenerator random) {
        return (int) (((long) burstIndex * groupSize + random.nextInt(groupSize)) % count);
    }

    public int drawRank(RandomGenerator random) {
        double position = random.nextDouble() * span;
        double rank = isLogarithmic() ? Math.exp(position) : Math.pow(1 + position, 1 / exponent);
        return Math.clamp((long) rank - 1, 0, count - 1);
    }

    private boolean isLogarithmic() {
        return Math.abs(exponent) < 1e-6;
    }
}
