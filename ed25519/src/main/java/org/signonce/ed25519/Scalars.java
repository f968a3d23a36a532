package org.signonce.ed25519;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * Variable-time arithmetic on the public scalars of a signature batch. An integer is an array of signed 28-bit limbs, least
 * significant first. After {@link #carry}, every limb but the last is in {@code [-2^27, 2^27)}.
 */
final class Scalars {
    /** The result of {@link #reduce} has a magnitude below 2 to the power of one less than this. */
    static final int REDUCED_BITS = 253;

    private static final int LIMB_BITS = 28;
    private static final int LOW_LIMBS = 252 / LIMB_BITS;

    /** The group order, 2^252 + 27742317777372353535851937790883648493, little-endian. */
    private static final byte[] ORDER_BYTES =
            HexFormat.of().parseHex("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");

    /** Congruent to 2^252 modulo the group order. */
    private static final long[] FOLD_FACTOR = negate(parse(ORDER_BYTES, 0, 16));

    private Scalars() {}

    /** Parses {@code length} bytes as an unsigned little-endian integer. */
    static long[] parse(byte[] bytes, int offset, int length) {
        long[] limbs = new long[length * Byte.SIZE / LIMB_BITS + 1];
        for (int index = 0; index < length; index++) {
            limbs[index * Byte.SIZE / LIMB_BITS] += (bytes[offset + index] & 0xffL) << (index * Byte.SIZE % LIMB_BITS);
        }
        return carry(limbs);
    }

    /** Parses {@code length} bytes as a little-endian integer in two's complement. */
    static long[] parseSigned(byte[] bytes, int offset, int length) {
        long[] limbs = parse(bytes, offset, length);
        limbs[limbs.length - 1] += (long) (bytes[offset + length - 1] >> 7) << (length * Byte.SIZE % LIMB_BITS);
        return limbs;
    }

    /** Returns whether 32 little-endian bytes are below the group order. */
    static boolean isCanonical(byte[] bytes) {
        for (int index = Encoding.BYTES - 1; index >= 0; index--) {
            if (bytes[index] != ORDER_BYTES[index]) {
                return (bytes[index] & 0xff) < (ORDER_BYTES[index] & 0xff);
            }
        }
        return false;
    }

    static long[] negate(long[] value) {
        return Arrays.stream(value).map(limb -> -limb).toArray();
    }

    /** Multiplies two results of {@link #parse} or {@link #parseSigned}. */
    static long[] multiply(long[] left, long[] right) {
        long[] product = new long[left.length + right.length];
        addProduct(product, left, 0, right);
        return carry(product);
    }

    /** Returns an integer that is congruent to the carried {@code value} modulo the group order and below 2^252 in magnitude. */
    static long[] reduce(long[] value) {
        long[] limbs = value;
        while (limbs.length > LOW_LIMBS + 1) {
            long[] folded = new long[Math.max(LOW_LIMBS + 1, limbs.length - LOW_LIMBS + FOLD_FACTOR.length)];
            System.arraycopy(limbs, 0, folded, 0, LOW_LIMBS);
            addProduct(folded, limbs, LOW_LIMBS, FOLD_FACTOR);
            limbs = carry(folded);
        }
        return limbs;
    }

    private static void addProduct(long[] sum, long[] left, int firstLeftLimb, long[] right) {
        for (int rightIndex = 0; rightIndex < right.length; rightIndex++) {
            for (int leftIndex = firstLeftLimb; leftIndex < left.length; leftIndex++) {
                sum[leftIndex - firstLeftLimb + rightIndex] += left[leftIndex] * right[rightIndex];
            }
        }
    }

    /** Normalizes {@code limbs} in place and returns them. */
    static long[] carry(long[] limbs) {
        for (int index = 0; index < limbs.length - 1; index++) {
            long overflow = (limbs[index] + (1L << (LIMB_BITS - 1))) >> LIMB_BITS;
            limbs[index] -= overflow << LIMB_BITS;
            limbs[index + 1] += overflow;
        }
        return limbs;
    }

    /**
     * Writes {@code digitCount} digits of {@code value} in base 2^{@code digitBits}, least significant first, to every
     * {@code stride}-th element of {@code digits} from {@code offset} on. Each has a magnitude of at most half the base.
     *
     * @throws IllegalArgumentException if {@code value} does not fit
     */
    static void writeDigits(long[] value, int digitBits, int digitCount, short[] digits, int offset, int stride) {
        long half = 1L << (digitBits - 1);
        long pending = 0;
        int pendingBits = 0;
        int limbIndex = 0;
        for (int digitIndex = 0; digitIndex < digitCount - 1; digitIndex++) {
            if (pendingBits < digitBits && limbIndex < value.length) {
                pending += value[limbIndex++] << pendingBits;
                pendingBits += LIMB_BITS;
            }
            long digit = ((pending + half) & (2 * half - 1)) - half;
            digits[offset + digitIndex * stride] = (short) digit;
            pending = (pending - digit) >> digitBits;
            pendingBits -= digitBits;
        }
        for (; limbIndex < value.length; pendingBits += LIMB_BITS) {
            pending += value[limbIndex++] << pendingBits;
        }
        if (Math.abs(pending) > half) {
            throw new IllegalArgumentException(
                    "value does not fit in %d digits of %d bits".formatted(digitCount, digitBits));
        }
        digits[offset + (digitCount - 1) * stride] = (short) pending;
    }
}
