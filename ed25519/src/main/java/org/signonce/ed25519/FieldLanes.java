package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;
import static org.signonce.ed25519.VectorField.LIMBS;
import static org.signonce.ed25519.VectorField.getExponent;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Reads and writes single lanes of {@link VectorField} elements of magnitude 1. The sum of such an element's limbs lies
 * strictly between -MODULUS and MODULUS.
 */
final class FieldLanes {
    static final BigInteger MODULUS = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    private static final double[] UNITS = IntStream.range(0, LIMBS)
            .mapToDouble(limb -> Math.scalb(1.0, getExponent(limb)))
            .toArray();

    private static final double[] INVERSE_UNITS =
            Arrays.stream(UNITS).map(unit -> 1 / unit).toArray();

    private FieldLanes() {}

    /** Returns the element of magnitude 1 that holds {@code value} in every lane. */
    static double[] createConstant(BigInteger value) {
        BigInteger reduced = value.mod(MODULUS);
        double[] element = VectorField.allocate();
        for (int lane = 0; lane < LANES; lane++) {
            set(
                    element,
                    lane,
                    reduced.longValue(),
                    reduced.shiftRight(64).longValue(),
                    reduced.shiftRight(128).longValue(),
                    reduced.shiftRight(192).longValue());
        }
        return element;
    }

    /** Sets a lane, with magnitude 1, to the low 255 bits of {@code littleEndian}. */
    static void set(double[] element, int lane, Encoding littleEndian) {
        set(
                element,
                lane,
                Long.reverseBytes(littleEndian.word0()),
                Long.reverseBytes(littleEndian.word1()),
                Long.reverseBytes(littleEndian.word2()),
                Long.reverseBytes(littleEndian.word3()));
    }

    /** Returns a lane's representative in {@code [0, MODULUS)}, little-endian. */
    static Encoding encode(double[] element, int lane) {
        long[] limbs = getCanonicalLimbs(element, lane);
        return Encoding.ofWords(
                Long.reverseBytes(limbs[0] | limbs[1] << 43),
                Long.reverseBytes(limbs[1] >>> 21 | limbs[2] << 21),
                Long.reverseBytes(limbs[3] | limbs[4] << 42),
                Long.reverseBytes(limbs[4] >>> 22 | limbs[5] << 21));
    }

    /** Sets a lane, with magnitude 1, to the low 255 bits of four words, least significant first. */
    static void set(double[] element, int lane, long word0, long word1, long word2, long word3) {
        long carry = setLimb(element, lane, 0, word0, 0);
        carry = setLimb(element, lane, 1, word0 >>> 43 | word1 << 21, carry);
        carry = setLimb(element, lane, 2, word1 >>> 21, carry);
        carry = setLimb(element, lane, 3, word2, carry);
        carry = setLimb(element, lane, 4, word2 >>> 42 | word3 << 22, carry);
        carry = setLimb(element, lane, 5, word3 >>> 21, carry);
        element[lane] += (double) (19 * carry);
    }

    /** Returns the carry into the next limb. */
    private static long setLimb(double[] element, int lane, int limb, long bits, long carry) {
        int width = getWidth(limb);
        long value = (bits & getMask(limb)) + carry;
        long nextCarry = (value + (1L << (width - 1))) >> width;
        element[limb * LANES + lane] = (double) (value - (nextCarry << width)) * UNITS[limb];
        return nextCarry;
    }

    private static int getWidth(int limb) {
        return 43 - (limb & 1);
    }

    private static long getMask(int limb) {
        return (1L << getWidth(limb)) - 1;
    }

    static void copy(double[] result, double[] value, int lane) {
        for (int limb = 0; limb < LIMBS; limb++) {
            result[limb * LANES + lane] = value[limb * LANES + lane];
        }
    }

    static void negate(double[] element, int lane) {
        for (int limb = 0; limb < LIMBS; limb++) {
            element[limb * LANES + lane] *= -1;
        }
    }

    static boolean isZero(double[] element, int lane) {
        return estimateValue(element, lane) == 0;
    }

    /** Returns whether the representative in {@code [0, MODULUS)} is odd. */
    static boolean isOdd(double[] element, int lane) {
        return (((long) element[lane] ^ getSignMask(element, lane)) & 1) == 1;
    }

    /** Returns the unsigned, unscaled limbs of the representative in {@code [0, MODULUS)}. */
    static long[] getCanonicalLimbs(double[] element, int lane) {
        long[] limbs = new long[LIMBS];
        // A negative value needs MODULUS added, whose 2^255 cancels the last carry.
        long carry = -19 & getSignMask(element, lane);
        for (int limb = 0; limb < LIMBS; limb++) {
            long value = (long) (element[limb * LANES + lane] * INVERSE_UNITS[limb]) + carry;
            limbs[limb] = value & getMask(limb);
            carry = value >> getWidth(limb);
        }
        return limbs;
    }

    /** Returns -1 for a negative sum of limbs, and otherwise 0. */
    private static long getSignMask(double[] element, int lane) {
        return Double.doubleToRawLongBits(estimateValue(element, lane)) >> 63;
    }

    /** Returns the rounded sum of the limbs. Its sign is exact, since a nonzero limb exceeds all lower ones; it is never -0. */
    private static double estimateValue(double[] element, int lane) {
        double sum = 0;
        for (int limb = 0; limb < LIMBS; limb++) {
            sum += element[limb * LANES + lane];
        }
        return sum;
    }
}
