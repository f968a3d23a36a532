package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;
import static org.signonce.ed25519.VectorField.LIMBS;
import static org.signonce.ed25519.VectorField.getExponent;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Reads and writes single lanes of {@link VectorField} elements. */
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
        long[] limbs = {word0, word0 >>> 43 | word1 << 21, word1 >>> 21, word2, word2 >>> 42 | word3 << 22, word3 >>> 21
        };
        long carry = 0;
        for (int limb = 0; limb < LIMBS; limb++) {
            int width = getWidth(limb);
            long value = (limbs[limb] & getMask(limb)) + carry;
            carry = (value + (1L << (width - 1))) >> width;
            element[limb * LANES + lane] = (double) (value - (carry << width)) * UNITS[limb];
        }
        element[lane] += (double) (19 * carry);
    }

    private static int getWidth(int limb) {
        return 43 - (limb & 1);
    }

    private static long getMask(int limb) {
        return (1L << getWidth(limb)) - 1;
    }

    static void copy(double[] result, double[] value, int lane) {
        for (int index = lane; index < result.length; index += LANES) {
            result[index] = value[index];
        }
    }

    static void negate(double[] element, int lane) {
        for (int index = lane; index < element.length; index += LANES) {
            element[index] = -element[index];
        }
    }

    static boolean isZero(double[] element, int lane) {
        long[] limbs = getCanonicalLimbs(element, lane);
        return (limbs[0] | limbs[1] | limbs[2] | limbs[3] | limbs[4] | limbs[5]) == 0;
    }

    static boolean isOdd(double[] element, int lane) {
        return (getCanonicalLimbs(element, lane)[0] & 1) == 1;
    }

    /** Returns the unsigned, unscaled limbs of the representative in {@code [0, MODULUS)}. */
    static long[] getCanonicalLimbs(double[] element, int lane) {
        long[] limbs = new long[LIMBS];
        for (int limb = 0; limb < LIMBS; limb++) {
            limbs[limb] = (long) (element[limb * LANES + lane] * INVERSE_UNITS[limb]);
        }
        for (long overflow = propagateCarries(limbs); overflow != 0; overflow = propagateCarries(limbs)) {
            limbs[0] += 19 * overflow;
        }
        // The value is now below 2^255. It is at least MODULUS exactly if adding 19 overflows.
        long[] reduced = limbs.clone();
        reduced[0] += 19;
        return propagateCarries(reduced) == 0 ? limbs : reduced;
    }

    private static long propagateCarries(long[] limbs) {
        long carry = 0;
        for (int limb = 0; limb < LIMBS; limb++) {
            long value = limbs[limb] + carry;
            limbs[limb] = value & getMask(limb);
            carry = value >> getWidth(limb);
        }
        return carry;
    }
}
