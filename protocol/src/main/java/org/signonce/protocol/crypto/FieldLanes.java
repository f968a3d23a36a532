package org.signonce.protocol.crypto;

import static org.signonce.protocol.crypto.VectorField.HALF_LIMB;
import static org.signonce.protocol.crypto.VectorField.LANES;
import static org.signonce.protocol.crypto.VectorField.LIMBS;
import static org.signonce.protocol.crypto.VectorField.LIMB_BITS;
import static org.signonce.protocol.crypto.VectorField.LIMB_MASK;

import java.math.BigInteger;

/** Reads and writes single lanes of {@link VectorField} elements. */
final class FieldLanes {
    static final BigInteger MODULUS = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));

    private FieldLanes() {}

    /** Returns the element of magnitude 1 that holds {@code value} in every lane. */
    static long[] createConstant(BigInteger value) {
        BigInteger reduced = value.mod(MODULUS);
        long[] element = VectorField.allocate();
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

    /** Sets a lane, with magnitude 1, to the low 255 bits of four words, least significant first. */
    static void set(long[] element, int lane, long word0, long word1, long word2, long word3) {
        long[] limbs = {
            word0, word0 >>> 51 | word1 << 13, word1 >>> 38 | word2 << 26, word2 >>> 25 | word3 << 39, word3 >>> 12
        };
        long carry = 0;
        for (int limb = 0; limb < LIMBS; limb++) {
            long value = (limbs[limb] & LIMB_MASK) + carry;
            carry = (value + HALF_LIMB) >> LIMB_BITS;
            element[limb * LANES + lane] = value - (carry << LIMB_BITS);
        }
        element[lane] += 19 * carry;
    }

    static void copy(long[] result, long[] value, int lane) {
        for (int index = lane; index < result.length; index += LANES) {
            result[index] = value[index];
        }
    }

    static void negate(long[] element, int lane) {
        for (int index = lane; index < element.length; index += LANES) {
            element[index] = -element[index];
        }
    }

    static boolean isZero(long[] element, int lane) {
        long[] limbs = getCanonicalLimbs(element, lane);
        return (limbs[0] | limbs[1] | limbs[2] | limbs[3] | limbs[4]) == 0;
    }

    static boolean isOdd(long[] element, int lane) {
        return (getCanonicalLimbs(element, lane)[0] & 1) == 1;
    }

    /** Returns the unsigned limbs of the representative in {@code [0, MODULUS)}. */
    static long[] getCanonicalLimbs(long[] element, int lane) {
        long[] limbs = new long[LIMBS];
        for (int limb = 0; limb < LIMBS; limb++) {
            limbs[limb] = element[limb * LANES + lane];
        }
        for (long overflow = propagateCarries(limbs); overflow != 0; overflow = propagateCarries(limbs)) {
            limbs[0] += 19 * overflow;
        }
        // The value is now in [0, 2^255); the 19 values from MODULUS up remain to be reduced.
        if (limbs[0] > LIMB_MASK - 19 && (limbs[1] & limbs[2] & limbs[3] & limbs[4]) == LIMB_MASK) {
            return new long[] {limbs[0] - (LIMB_MASK - 18), 0, 0, 0, 0};
        }
        return limbs;
    }

    private static long propagateCarries(long[] limbs) {
        long carry = 0;
        for (int limb = 0; limb < LIMBS; limb++) {
            long value = limbs[limb] + carry;
            limbs[limb] = value & LIMB_MASK;
            carry = value >> LIMB_BITS;
        }
        return carry;
    }
}
