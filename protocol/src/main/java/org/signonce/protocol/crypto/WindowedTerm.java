package org.signonce.protocol.crypto;

import static org.signonce.protocol.crypto.VectorField.LANES;
import static org.signonce.protocol.crypto.VectorField.LIMBS;

import java.math.BigInteger;

/** One term, scalar times point, per lane: a table of the point's small multiples and the scalar's signed digits. */
final class WindowedTerm {
    static final int WINDOW_BITS = 5;
    /** The digits of a scalar below 2^254. */
    static final int MAX_DIGITS = 51;

    private static final int MAX_DIGIT = 1 << (WINDOW_BITS - 1);
    private static final int ENTRY_LENGTH = 4 * LIMBS;
    private static final int LANE_LENGTH = (MAX_DIGIT + 1) * ENTRY_LENGTH;

    /** Each lane's entries are contiguous, so a lookup reads 3 or 4 cache lines per lane instead of 24. */
    private final double[] table = new double[LANES * LANE_LENGTH];

    private final byte[] digits = new byte[MAX_DIGITS * LANES];

    WindowedTerm() {
        for (int lane = 0; lane < LANES; lane++) {
            // Entry 0 is the identity: Y + X = 1, Y - X = 1, 2Z = 2, 2dT = 0.
            table[lane * LANE_LENGTH] = 1;
            table[lane * LANE_LENGTH + LIMBS] = 1;
            table[lane * LANE_LENGTH + 2 * LIMBS] = 2;
        }
    }

    /** Fills the table from {@code point}. It overwrites all three arguments. */
    void setPoint(VectorPoint point, VectorPoint.Addend step, VectorPoint.Addend multiple) {
        point.prepareAddend(step);
        storeEntry(1, step);
        for (int factor = 2; factor <= MAX_DIGIT; factor++) {
            point.addPoint(step);
            point.prepareAddend(multiple);
            storeEntry(factor, multiple);
        }
    }

    private void storeEntry(int factor, VectorPoint.Addend entry) {
        for (int lane = 0; lane < LANES; lane++) {
            int offset = lane * LANE_LENGTH + factor * ENTRY_LENGTH;
            for (int limb = 0; limb < LIMBS; limb++) {
                table[offset + limb] = entry.sum()[limb * LANES + lane];
                table[offset + LIMBS + limb] = entry.difference()[limb * LANES + lane];
                table[offset + 2 * LIMBS + limb] = entry.twiceZ()[limb * LANES + lane];
                table[offset + 3 * LIMBS + limb] = entry.scaledT()[limb * LANES + lane];
            }
        }
    }

    /** Sets a lane's scalar, which is in {@code [0, 2^254)}, as digits in {@code [-15, 16]}. */
    void setScalar(int lane, BigInteger scalar) {
        byte[] bigEndian = scalar.toByteArray();
        int byteIndex = bigEndian.length;
        int pendingBits = 0;
        int pendingCount = 0;
        for (int digitIndex = 0; digitIndex < MAX_DIGITS; digitIndex++) {
            if (pendingCount < WINDOW_BITS) {
                pendingBits += byteIndex > 0 ? (bigEndian[--byteIndex] & 0xff) << pendingCount : 0;
                pendingCount += Byte.SIZE;
            }
            int digit = ((pendingBits + MAX_DIGIT - 1) & (2 * MAX_DIGIT - 1)) - (MAX_DIGIT - 1);
            digits[digitIndex * LANES + lane] = (byte) digit;
            pendingBits = (pendingBits - digit) >> WINDOW_BITS;
            pendingCount -= WINDOW_BITS;
        }
    }

    /** Sets each lane of {@code result} to the point times the digit at {@code digitIndex}. */
    void selectMultiple(int digitIndex, VectorPoint.Addend result) {
        for (int lane = 0; lane < LANES; lane++) {
            int digit = digits[digitIndex * LANES + lane];
            int offset = lane * LANE_LENGTH + Math.abs(digit) * ENTRY_LENGTH;
            // Negation swaps Y + X with Y - X and negates T. Masks avoid a branch that mispredicts half the time.
            int negative = digit >> 31;
            int sumOffset = offset + (negative & LIMBS);
            int differenceOffset = offset + (~negative & LIMBS);
            for (int limb = 0; limb < LIMBS; limb++) {
                result.sum()[limb * LANES + lane] = table[sumOffset + limb];
                result.difference()[limb * LANES + lane] = table[differenceOffset + limb];
                result.twiceZ()[limb * LANES + lane] = table[offset + 2 * LIMBS + limb];
                result.scaledT()[limb * LANES + lane] = table[offset + 3 * LIMBS + limb] * (negative | 1);
            }
        }
    }
}
