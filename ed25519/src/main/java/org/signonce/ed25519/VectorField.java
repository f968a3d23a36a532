package org.signonce.ed25519;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Arithmetic modulo 2^255 - 19 on one independent element per vector lane. It is variable-time.
 * It uses doubles because fused multiply-add is the only wide multiplication that AVX2, AVX-512 and NEON all offer to Java.
 *
 * <p>An element is the sum of six signed limbs; limb i of lane j is at index {@code i * LANES + j}. Limb i is a multiple of
 * 2^e(i), where e(i) = ceil(42.5 * i). An element has magnitude m if |limb i| <= m * (2^(e(i+1) - 1) + 2^(e(i) + 16)).
 * Products have magnitude 1, sums add magnitudes, and the magnitudes of two factors must multiply to at most 16.
 *
 * <p>Every step is exact. Column k of a product, in units of 2^e(k+1), is below 78 * 2^41 * 16.01 < 2^52. So a sum that starts
 * at 1.5 * 2^54 units keeps its exponent and rounds each term to 4 units, and a second fused multiply-add recovers that
 * rounding error. In units of 2^e(k), a column's errors (below 2^47) and the previous column's rounded sum (below 114 * 2^41 *
 * 16.01) add up to an integer below 2^53.
 *
 * <p>{@link #multiply} is straight-line and passes only arrays, because a vector that crosses a call which is not inlined is
 * allocated on the heap. Results may alias operands.
 */
final class VectorField {
    static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;

    static final int LANES = SPECIES.length();
    static final int LIMBS = 6;
    static final int MIXED_LANES = 4;

    /** 2^255 = 19 in this field, so a term past the top limb wraps around with this factor. */
    private static final DoubleVector WRAP = DoubleVector.broadcast(SPECIES, 19 * 0x1p-255);

    // Adding and subtracting one of these rounds to a multiple of 2^e(k+1), or of 4 times that.
    private static final DoubleVector CARRY_BIAS_0 = createBias(getExponent(1));
    private static final DoubleVector CARRY_BIAS_1 = createBias(getExponent(2));
    private static final DoubleVector CARRY_BIAS_2 = createBias(getExponent(3));
    private static final DoubleVector CARRY_BIAS_3 = createBias(getExponent(4));
    private static final DoubleVector CARRY_BIAS_4 = createBias(getExponent(5));
    private static final DoubleVector CARRY_BIAS_5 = createBias(getExponent(6));
    private static final DoubleVector SUM_BIAS_0 = createBias(getExponent(1) + 2);
    private static final DoubleVector SUM_BIAS_1 = createBias(getExponent(2) + 2);
    private static final DoubleVector SUM_BIAS_2 = createBias(getExponent(3) + 2);
    private static final DoubleVector SUM_BIAS_3 = createBias(getExponent(4) + 2);
    private static final DoubleVector SUM_BIAS_4 = createBias(getExponent(5) + 2);
    private static final DoubleVector SUM_BIAS_5 = createBias(getExponent(6) + 2);

    private VectorField() {}

    static int getExponent(int limb) {
        return (85 * limb + 1) / 2;
    }

    private static DoubleVector createBias(int unitExponent) {
        return DoubleVector.broadcast(SPECIES, Math.scalb(1.5, 52 + unitExponent));
    }

    /** Returns an element that is zero in every lane. */
    static double[] allocate() {
        return new double[LIMBS * LANES];
    }

    static void copy(double[] result, double[] value) {
        System.arraycopy(value, 0, result, 0, LIMBS * LANES);
    }

    static void add(double[] result, double[] left, double[] right) {
        for (int index = 0; index < LIMBS * LANES; index += LANES) {
            DoubleVector.fromArray(SPECIES, left, index)
                    .add(DoubleVector.fromArray(SPECIES, right, index))
                    .intoArray(result, index);
        }
    }

    static void subtract(double[] result, double[] left, double[] right) {
        for (int index = 0; index < LIMBS * LANES; index += LANES) {
            DoubleVector.fromArray(SPECIES, left, index)
                    .sub(DoubleVector.fromArray(SPECIES, right, index))
                    .intoArray(result, index);
        }
    }

    static void addAndSubtract(double[] sum, double[] difference, double[] left, double[] right) {
        for (int index = 0; index < LIMBS * LANES; index += LANES) {
            DoubleVector leftLimb = DoubleVector.fromArray(SPECIES, left, index);
            DoubleVector rightLimb = DoubleVector.fromArray(SPECIES, right, index);
            leftLimb.add(rightLimb).intoArray(sum, index);
            leftLimb.sub(rightLimb).intoArray(difference, index);
        }
    }

    /**
     * Sets lane j of {@code result} to the sum of lane i of {@code value} times {@code matrix[i * LANES + j]}, over the first
     * {@link #MIXED_LANES} lanes i. The coefficients are small integers.
     */
    static void mixLanes(double[] result, double[] value, double[] matrix) {
        DoubleVector row0 = DoubleVector.fromArray(SPECIES, matrix, 0);
        DoubleVector row1 = DoubleVector.fromArray(SPECIES, matrix, LANES);
        DoubleVector row2 = DoubleVector.fromArray(SPECIES, matrix, 2 * LANES);
        DoubleVector row3 = DoubleVector.fromArray(SPECIES, matrix, 3 * LANES);
        for (int index = 0; index < LIMBS * LANES; index += LANES) {
            DoubleVector lower = row0.fma(DoubleVector.broadcast(SPECIES, value[index]), row1.mul(value[index + 1]));
            DoubleVector upper =
                    row2.fma(DoubleVector.broadcast(SPECIES, value[index + 2]), row3.mul(value[index + 3]));
            lower.add(upper).intoArray(result, index);
        }
    }

    static void square(double[] result, double[] value) {
        multiply(result, value, value);
    }

    /**
     * The limbs are a and b; w is a wrapped limb and t is twice a limb. Column k has the rounded sum sk, whose partial sums
     * alternate between p and q, and the sum of rounding errors ek.
     */
    @SuppressWarnings("ReferenceEquality") // One array as both factors selects the cheaper squaring.
    static void multiply(double[] result, double[] left, double[] right) {
        DoubleVector a0 = DoubleVector.fromArray(SPECIES, left, 0);
        DoubleVector a1 = DoubleVector.fromArray(SPECIES, left, LANES);
        DoubleVector a2 = DoubleVector.fromArray(SPECIES, left, 2 * LANES);
        DoubleVector a3 = DoubleVector.fromArray(SPECIES, left, 3 * LANES);
        DoubleVector a4 = DoubleVector.fromArray(SPECIES, left, 4 * LANES);
        DoubleVector a5 = DoubleVector.fromArray(SPECIES, left, 5 * LANES);
        DoubleVector p, q, s0, s1, s2, s3, s4, s5, e0, e1, e2, e3, e4, e5;
        if (left == right) {
            DoubleVector w3 = a3.mul(WRAP);
            DoubleVector w4 = a4.mul(WRAP);
            DoubleVector w5 = a5.mul(WRAP);
            DoubleVector t0 = a0.add(a0);
            DoubleVector t1 = a1.add(a1);
            DoubleVector t2 = a2.add(a2);
            DoubleVector t3 = a3.add(a3);
            DoubleVector t4 = a4.add(a4);
            p = a0.fma(a0, SUM_BIAS_0);
            e0 = a0.fma(a0, SUM_BIAS_0.sub(p));
            q = t1.fma(w5, p);
            e0 = e0.add(t1.fma(w5, p.sub(q)));
            p = t2.fma(w4, q);
            e0 = e0.add(t2.fma(w4, q.sub(p)));
            s0 = a3.fma(w3, p);
            e0 = e0.add(a3.fma(w3, p.sub(s0)));
            p = t0.fma(a1, SUM_BIAS_1);
            e1 = t0.fma(a1, SUM_BIAS_1.sub(p));
            q = t2.fma(w5, p);
            e1 = e1.add(t2.fma(w5, p.sub(q)));
            s1 = t3.fma(w4, q);
            e1 = e1.add(t3.fma(w4, q.sub(s1)));
            p = t0.fma(a2, SUM_BIAS_2);
            e2 = t0.fma(a2, SUM_BIAS_2.sub(p));
            q = a1.fma(a1, p);
            e2 = e2.add(a1.fma(a1, p.sub(q)));
            p = t3.fma(w5, q);
            e2 = e2.add(t3.fma(w5, q.sub(p)));
            s2 = a4.fma(w4, p);
            e2 = e2.add(a4.fma(w4, p.sub(s2)));
            p = t0.fma(a3, SUM_BIAS_3);
            e3 = t0.fma(a3, SUM_BIAS_3.sub(p));
            q = t1.fma(a2, p);
            e3 = e3.add(t1.fma(a2, p.sub(q)));
            s3 = t4.fma(w5, q);
            e3 = e3.add(t4.fma(w5, q.sub(s3)));
            p = t0.fma(a4, SUM_BIAS_4);
            e4 = t0.fma(a4, SUM_BIAS_4.sub(p));
            q = t1.fma(a3, p);
            e4 = e4.add(t1.fma(a3, p.sub(q)));
            p = a2.fma(a2, q);
            e4 = e4.add(a2.fma(a2, q.sub(p)));
            s4 = a5.fma(w5, p);
            e4 = e4.add(a5.fma(w5, p.sub(s4)));
            p = t0.fma(a5, SUM_BIAS_5);
            e5 = t0.fma(a5, SUM_BIAS_5.sub(p));
            q = t1.fma(a4, p);
            e5 = e5.add(t1.fma(a4, p.sub(q)));
            s5 = t2.fma(a3, q);
            e5 = e5.add(t2.fma(a3, q.sub(s5)));
        } else {
            DoubleVector b0 = DoubleVector.fromArray(SPECIES, right, 0);
            DoubleVector b1 = DoubleVector.fromArray(SPECIES, right, LANES);
            DoubleVector b2 = DoubleVector.fromArray(SPECIES, right, 2 * LANES);
            DoubleVector b3 = DoubleVector.fromArray(SPECIES, right, 3 * LANES);
            DoubleVector b4 = DoubleVector.fromArray(SPECIES, right, 4 * LANES);
            DoubleVector b5 = DoubleVector.fromArray(SPECIES, right, 5 * LANES);
            DoubleVector w1 = b1.mul(WRAP);
            DoubleVector w2 = b2.mul(WRAP);
            DoubleVector w3 = b3.mul(WRAP);
            DoubleVector w4 = b4.mul(WRAP);
            DoubleVector w5 = b5.mul(WRAP);
            p = a0.fma(b0, SUM_BIAS_0);
            e0 = a0.fma(b0, SUM_BIAS_0.sub(p));
            q = a1.fma(w5, p);
            e0 = e0.add(a1.fma(w5, p.sub(q)));
            p = a2.fma(w4, q);
            e0 = e0.add(a2.fma(w4, q.sub(p)));
            q = a3.fma(w3, p);
            e0 = e0.add(a3.fma(w3, p.sub(q)));
            p = a4.fma(w2, q);
            e0 = e0.add(a4.fma(w2, q.sub(p)));
            s0 = a5.fma(w1, p);
            e0 = e0.add(a5.fma(w1, p.sub(s0)));
            p = a0.fma(b1, SUM_BIAS_1);
            e1 = a0.fma(b1, SUM_BIAS_1.sub(p));
            q = a1.fma(b0, p);
            e1 = e1.add(a1.fma(b0, p.sub(q)));
            p = a2.fma(w5, q);
            e1 = e1.add(a2.fma(w5, q.sub(p)));
            q = a3.fma(w4, p);
            e1 = e1.add(a3.fma(w4, p.sub(q)));
            p = a4.fma(w3, q);
            e1 = e1.add(a4.fma(w3, q.sub(p)));
            s1 = a5.fma(w2, p);
            e1 = e1.add(a5.fma(w2, p.sub(s1)));
            p = a0.fma(b2, SUM_BIAS_2);
            e2 = a0.fma(b2, SUM_BIAS_2.sub(p));
            q = a1.fma(b1, p);
            e2 = e2.add(a1.fma(b1, p.sub(q)));
            p = a2.fma(b0, q);
            e2 = e2.add(a2.fma(b0, q.sub(p)));
            q = a3.fma(w5, p);
            e2 = e2.add(a3.fma(w5, p.sub(q)));
            p = a4.fma(w4, q);
            e2 = e2.add(a4.fma(w4, q.sub(p)));
            s2 = a5.fma(w3, p);
            e2 = e2.add(a5.fma(w3, p.sub(s2)));
            p = a0.fma(b3, SUM_BIAS_3);
            e3 = a0.fma(b3, SUM_BIAS_3.sub(p));
            q = a1.fma(b2, p);
            e3 = e3.add(a1.fma(b2, p.sub(q)));
            p = a2.fma(b1, q);
            e3 = e3.add(a2.fma(b1, q.sub(p)));
            q = a3.fma(b0, p);
            e3 = e3.add(a3.fma(b0, p.sub(q)));
            p = a4.fma(w5, q);
            e3 = e3.add(a4.fma(w5, q.sub(p)));
            s3 = a5.fma(w4, p);
            e3 = e3.add(a5.fma(w4, p.sub(s3)));
            p = a0.fma(b4, SUM_BIAS_4);
            e4 = a0.fma(b4, SUM_BIAS_4.sub(p));
            q = a1.fma(b3, p);
            e4 = e4.add(a1.fma(b3, p.sub(q)));
            p = a2.fma(b2, q);
            e4 = e4.add(a2.fma(b2, q.sub(p)));
            q = a3.fma(b1, p);
            e4 = e4.add(a3.fma(b1, p.sub(q)));
            p = a4.fma(b0, q);
            e4 = e4.add(a4.fma(b0, q.sub(p)));
            s4 = a5.fma(w5, p);
            e4 = e4.add(a5.fma(w5, p.sub(s4)));
            p = a0.fma(b5, SUM_BIAS_5);
            e5 = a0.fma(b5, SUM_BIAS_5.sub(p));
            q = a1.fma(b4, p);
            e5 = e5.add(a1.fma(b4, p.sub(q)));
            p = a2.fma(b3, q);
            e5 = e5.add(a2.fma(b3, q.sub(p)));
            q = a3.fma(b2, p);
            e5 = e5.add(a3.fma(b2, p.sub(q)));
            p = a4.fma(b1, q);
            e5 = e5.add(a4.fma(b1, q.sub(p)));
            s5 = a5.fma(b0, p);
            e5 = e5.add(a5.fma(b0, p.sub(s5)));
        }
        // Move each rounded sum to the next column, then carry once, rounding to nearest.
        e0 = s5.sub(SUM_BIAS_5).fma(WRAP, e0);
        e1 = s0.sub(SUM_BIAS_0).add(e1);
        e2 = s1.sub(SUM_BIAS_1).add(e2);
        e3 = s2.sub(SUM_BIAS_2).add(e3);
        e4 = s3.sub(SUM_BIAS_3).add(e4);
        e5 = s4.sub(SUM_BIAS_4).add(e5);
        DoubleVector c0 = e0.add(CARRY_BIAS_0).sub(CARRY_BIAS_0);
        DoubleVector c1 = e1.add(CARRY_BIAS_1).sub(CARRY_BIAS_1);
        DoubleVector c2 = e2.add(CARRY_BIAS_2).sub(CARRY_BIAS_2);
        DoubleVector c3 = e3.add(CARRY_BIAS_3).sub(CARRY_BIAS_3);
        DoubleVector c4 = e4.add(CARRY_BIAS_4).sub(CARRY_BIAS_4);
        DoubleVector c5 = e5.add(CARRY_BIAS_5).sub(CARRY_BIAS_5);
        c5.fma(WRAP, e0.sub(c0)).intoArray(result, 0);
        e1.sub(c1).add(c0).intoArray(result, LANES);
        e2.sub(c2).add(c1).intoArray(result, 2 * LANES);
        e3.sub(c3).add(c2).intoArray(result, 3 * LANES);
        e4.sub(c4).add(c3).intoArray(result, 4 * LANES);
        e5.sub(c5).add(c4).intoArray(result, 5 * LANES);
    }
}
