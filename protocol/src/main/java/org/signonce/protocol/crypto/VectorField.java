package org.signonce.protocol.crypto;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Arithmetic modulo 2^255 - 19 on one independent element per vector lane. It is variable-time, for public values only.
 *
 * <p>An element is a {@code long[5 * LANES]} of signed radix-2^51 limbs, limb {@code i} of lane {@code j} at {@code i *
 * LANES + j}. An element has magnitude m if no limb exceeds m * (2^50 + 2^17) in absolute value. Products have magnitude 1,
 * sums add magnitudes, and the magnitudes of two factors must multiply to at most 16.
 *
 * <p>Java has no widening vector multiplication, so each column sum S of a product is computed twice: exactly modulo
 * 2^64, and approximately in doubles. |S| is at most 77 * 16.01 * 2^100 < 2^111, so a sum that starts at 1.5 * 2^112 keeps
 * its exponent and has the unit 2^60: its mantissa is a quotient q. Five roundings of 2^59 and the rounding of the
 * factors by 19 (below 2^58 in all) give |S - q * 2^60| < 2^62, so that remainder follows exactly from S modulo 2^64.
 *
 * <p>The methods are straight-line and pass only arrays, because a vector that crosses a call which is not inlined is
 * allocated on the heap. Results may alias operands.
 */
final class VectorField {
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

    static final int LANES = LONGS.length();
    static final int LIMBS = 5;
    static final int LIMB_BITS = 51;
    static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
    static final long HALF_LIMB = 1L << (LIMB_BITS - 1);

    private static final int QUOTIENT_SHIFT = 60;
    private static final double BIAS_VALUE = 0x1.8p112;
    private static final long SHIFTED_BIAS_BITS = Double.doubleToLongBits(BIAS_VALUE) << (QUOTIENT_SHIFT - LIMB_BITS);
    private static final DoubleVector BIAS = DoubleVector.broadcast(DOUBLES, BIAS_VALUE);

    // 2^255 = 19 in this field, so a term past the top limb wraps around with this factor.
    private static final LongVector WRAP = LongVector.broadcast(LONGS, 19);
    private static final DoubleVector WRAP_DOUBLE = DoubleVector.broadcast(DOUBLES, 19);

    private VectorField() {}

    /** Returns an element that is zero in every lane. */
    static long[] allocate() {
        return new long[LIMBS * LANES];
    }

    static void copy(long[] result, long[] value) {
        System.arraycopy(value, 0, result, 0, LIMBS * LANES);
    }

    static void add(long[] result, long[] left, long[] right) {
        for (int index = 0; index < LIMBS * LANES; index += LANES) {
            LongVector.fromArray(LONGS, left, index)
                    .add(LongVector.fromArray(LONGS, right, index))
                    .intoArray(result, index);
        }
    }

    static void subtract(long[] result, long[] left, long[] right) {
        for (int index = 0; index < LIMBS * LANES; index += LANES) {
            LongVector.fromArray(LONGS, left, index)
                    .sub(LongVector.fromArray(LONGS, right, index))
                    .intoArray(result, index);
        }
    }

    static void square(long[] result, long[] value) {
        multiply(result, value, value);
    }

    /**
     * Limbs are a and b; the suffix d marks a limb as a double, w is a limb times 19 and t is twice a limb. Column k has
     * the exact sum ck and the estimate ek. Passing the columns through memory to a second method costs 50% more.
     */
    @SuppressWarnings("ReferenceEquality") // One array as both factors selects the cheaper squaring.
    static void multiply(long[] result, long[] left, long[] right) {
        LongVector a0 = LongVector.fromArray(LONGS, left, 0);
        LongVector a1 = LongVector.fromArray(LONGS, left, LANES);
        LongVector a2 = LongVector.fromArray(LONGS, left, 2 * LANES);
        LongVector a3 = LongVector.fromArray(LONGS, left, 3 * LANES);
        LongVector a4 = LongVector.fromArray(LONGS, left, 4 * LANES);
        DoubleVector a0d = (DoubleVector) a0.convert(VectorOperators.L2D, 0);
        DoubleVector a1d = (DoubleVector) a1.convert(VectorOperators.L2D, 0);
        DoubleVector a2d = (DoubleVector) a2.convert(VectorOperators.L2D, 0);
        DoubleVector a3d = (DoubleVector) a3.convert(VectorOperators.L2D, 0);
        DoubleVector a4d = (DoubleVector) a4.convert(VectorOperators.L2D, 0);
        LongVector c0, c1, c2, c3, c4;
        DoubleVector e0, e1, e2, e3, e4;
        if (left == right) {
            LongVector w3 = a3.mul(WRAP);
            DoubleVector w3d = a3d.mul(WRAP_DOUBLE);
            LongVector w4 = a4.mul(WRAP);
            DoubleVector w4d = a4d.mul(WRAP_DOUBLE);
            LongVector t0 = a0.add(a0);
            DoubleVector t0d = a0d.add(a0d);
            LongVector t1 = a1.add(a1);
            DoubleVector t1d = a1d.add(a1d);
            LongVector t2 = a2.add(a2);
            DoubleVector t2d = a2d.add(a2d);
            LongVector t3 = a3.add(a3);
            DoubleVector t3d = a3d.add(a3d);
            c0 = a0.mul(a0).add(t1.mul(w4)).add(t2.mul(w3));
            e0 = t2d.fma(w3d, t1d.fma(w4d, a0d.fma(a0d, BIAS)));
            c1 = t0.mul(a1).add(t2.mul(w4)).add(a3.mul(w3));
            e1 = a3d.fma(w3d, t2d.fma(w4d, t0d.fma(a1d, BIAS)));
            c2 = t0.mul(a2).add(a1.mul(a1)).add(t3.mul(w4));
            e2 = t3d.fma(w4d, a1d.fma(a1d, t0d.fma(a2d, BIAS)));
            c3 = t0.mul(a3).add(t1.mul(a2)).add(a4.mul(w4));
            e3 = a4d.fma(w4d, t1d.fma(a2d, t0d.fma(a3d, BIAS)));
            c4 = t0.mul(a4).add(t1.mul(a3)).add(a2.mul(a2));
            e4 = a2d.fma(a2d, t1d.fma(a3d, t0d.fma(a4d, BIAS)));
        } else {
            LongVector b0 = LongVector.fromArray(LONGS, right, 0);
            LongVector b1 = LongVector.fromArray(LONGS, right, LANES);
            LongVector b2 = LongVector.fromArray(LONGS, right, 2 * LANES);
            LongVector b3 = LongVector.fromArray(LONGS, right, 3 * LANES);
            LongVector b4 = LongVector.fromArray(LONGS, right, 4 * LANES);
            DoubleVector b0d = (DoubleVector) b0.convert(VectorOperators.L2D, 0);
            DoubleVector b1d = (DoubleVector) b1.convert(VectorOperators.L2D, 0);
            DoubleVector b2d = (DoubleVector) b2.convert(VectorOperators.L2D, 0);
            DoubleVector b3d = (DoubleVector) b3.convert(VectorOperators.L2D, 0);
            DoubleVector b4d = (DoubleVector) b4.convert(VectorOperators.L2D, 0);
            LongVector w1 = b1.mul(WRAP);
            DoubleVector w1d = b1d.mul(WRAP_DOUBLE);
            LongVector w2 = b2.mul(WRAP);
            DoubleVector w2d = b2d.mul(WRAP_DOUBLE);
            LongVector w3 = b3.mul(WRAP);
            DoubleVector w3d = b3d.mul(WRAP_DOUBLE);
            LongVector w4 = b4.mul(WRAP);
            DoubleVector w4d = b4d.mul(WRAP_DOUBLE);
            c0 = a0.mul(b0).add(a1.mul(w4)).add(a2.mul(w3)).add(a3.mul(w2)).add(a4.mul(w1));
            e0 = a4d.fma(w1d, a3d.fma(w2d, a2d.fma(w3d, a1d.fma(w4d, a0d.fma(b0d, BIAS)))));
            c1 = a0.mul(b1).add(a1.mul(b0)).add(a2.mul(w4)).add(a3.mul(w3)).add(a4.mul(w2));
            e1 = a4d.fma(w2d, a3d.fma(w3d, a2d.fma(w4d, a1d.fma(b0d, a0d.fma(b1d, BIAS)))));
            c2 = a0.mul(b2).add(a1.mul(b1)).add(a2.mul(b0)).add(a3.mul(w4)).add(a4.mul(w3));
            e2 = a4d.fma(w3d, a3d.fma(w4d, a2d.fma(b0d, a1d.fma(b1d, a0d.fma(b2d, BIAS)))));
            c3 = a0.mul(b3).add(a1.mul(b2)).add(a2.mul(b1)).add(a3.mul(b0)).add(a4.mul(w4));
            e3 = a4d.fma(w4d, a3d.fma(b0d, a2d.fma(b1d, a1d.fma(b2d, a0d.fma(b3d, BIAS)))));
            c4 = a0.mul(b4).add(a1.mul(b3)).add(a2.mul(b2)).add(a3.mul(b1)).add(a4.mul(b0));
            e4 = a4d.fma(b0d, a3d.fma(b1d, a2d.fma(b2d, a1d.fma(b3d, a0d.fma(b4d, BIAS)))));
        }
        // Add each remainder to the previous column's quotient, then carry once, rounding to nearest.
        LongVector h0 = e0.reinterpretAsLongs();
        LongVector h1 = e1.reinterpretAsLongs();
        LongVector h2 = e2.reinterpretAsLongs();
        LongVector h3 = e3.reinterpretAsLongs();
        LongVector h4 = e4.reinterpretAsLongs();
        LongVector r0 = c0.sub(h0.lanewise(LSHL, QUOTIENT_SHIFT))
                .add(h4.lanewise(LSHL, QUOTIENT_SHIFT - LIMB_BITS).mul(WRAP))
                .add(HALF_LIMB - 19 * SHIFTED_BIAS_BITS);
        LongVector r1 = c1.sub(h1.lanewise(LSHL, QUOTIENT_SHIFT))
                .add(h0.lanewise(LSHL, QUOTIENT_SHIFT - LIMB_BITS))
                .add(HALF_LIMB - SHIFTED_BIAS_BITS);
        LongVector r2 = c2.sub(h2.lanewise(LSHL, QUOTIENT_SHIFT))
                .add(h1.lanewise(LSHL, QUOTIENT_SHIFT - LIMB_BITS))
                .add(HALF_LIMB - SHIFTED_BIAS_BITS);
        LongVector r3 = c3.sub(h3.lanewise(LSHL, QUOTIENT_SHIFT))
                .add(h2.lanewise(LSHL, QUOTIENT_SHIFT - LIMB_BITS))
                .add(HALF_LIMB - SHIFTED_BIAS_BITS);
        LongVector r4 = c4.sub(h4.lanewise(LSHL, QUOTIENT_SHIFT))
                .add(h3.lanewise(LSHL, QUOTIENT_SHIFT - LIMB_BITS))
                .add(HALF_LIMB - SHIFTED_BIAS_BITS);
        r0.and(LIMB_MASK)
                .sub(HALF_LIMB)
                .add(r4.lanewise(ASHR, LIMB_BITS).mul(WRAP))
                .intoArray(result, 0);
        r1.and(LIMB_MASK).sub(HALF_LIMB).add(r0.lanewise(ASHR, LIMB_BITS)).intoArray(result, LANES);
        r2.and(LIMB_MASK).sub(HALF_LIMB).add(r1.lanewise(ASHR, LIMB_BITS)).intoArray(result, 2 * LANES);
        r3.and(LIMB_MASK).sub(HALF_LIMB).add(r2.lanewise(ASHR, LIMB_BITS)).intoArray(result, 3 * LANES);
        r4.and(LIMB_MASK).sub(HALF_LIMB).add(r3.lanewise(ASHR, LIMB_BITS)).intoArray(result, 4 * LANES);
    }
}
