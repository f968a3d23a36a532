package org.signonce.ed25519;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Variable-time arithmetic on scalars. An integer is an array of signed 28-bit limbs, least significant first. After
 * {@link #carry}, every limb but the last is in {@code [0, 2^28)}.
 */
final class Scalars {
    /** The length of a scalar in the form that {@link #getDigit} reads: a zero word, then 256 bits of two's complement. */
    static final int WORD_COUNT = 5;

    static final int BITS = 256;
    static final int SHORT_BITS = 128;

    private static final int LIMB_BITS = 28;
    private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
    private static final int SHORT_LIMBS = 5;
    private static final int LOW_LIMBS = 252 / LIMB_BITS;

    /** The group order, 2^252 + 27742317777372353535851937790883648493, least significant word first. */
    private static final long[] ORDER_WORDS = {0x5812631a5cf5d3edL, 0x14def9dea2f79cd6L, 0, 1L << 60};

    /** Congruent to 2^252 modulo the group order. */
    private static final long[] FOLD_FACTOR = createShort(-ORDER_WORDS[0], ~ORDER_WORDS[1]);

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Scalars() {}

    static long[] parseWords(byte[] littleEndian) {
        long[] words = new long[littleEndian.length / Long.BYTES];
        for (int index = 0; index < words.length; index++) {
            words[index] = (long) WORD.get(littleEndian, index * Long.BYTES);
        }
        return words;
    }

    /** Returns the unsigned integer with the 64-bit {@code words}, least significant first. */
    static long[] fromWords(long... words) {
        long[] limbs = new long[Math.ceilDiv(words.length * Long.SIZE, LIMB_BITS)];
        for (int index = 0; index < limbs.length; index++) {
            limbs[index] = getBits(words, (index * LIMB_BITS) >> 6, index * LIMB_BITS) & LIMB_MASK;
        }
        return limbs;
    }

    /** Returns the 64 bits from bit {@code shift % 64} of {@code words[index]} on. */
    private static long getBits(long[] words, int index, int shift) {
        long next = index + 1 < words.length ? words[index + 1] : 0;
        return (words[index] >>> shift) | ((next << 1) << ~shift);
    }

    static long[] parse(Encoding littleEndian) {
        return fromWords(getWords(littleEndian));
    }

    private static long[] getWords(Encoding littleEndian) {
        return new long[] {
            Long.reverseBytes(littleEndian.word0()),
            Long.reverseBytes(littleEndian.word1()),
            Long.reverseBytes(littleEndian.word2()),
            Long.reverseBytes(littleEndian.word3())
        };
    }

    /** Returns the integer with 128 bits of two's complement. */
    static long[] createShort(long lowWord, long highWord) {
        return new long[] {
            lowWord & LIMB_MASK,
            lowWord >>> 28 & LIMB_MASK,
            (lowWord >>> 56 | highWord << 8) & LIMB_MASK,
            highWord >>> 20 & LIMB_MASK,
            highWord >> 48
        };
    }

    /** Returns whether {@code littleEndian} is below the group order. */
    static boolean isCanonical(Encoding littleEndian) {
        long[] words = getWords(littleEndian);
        for (int index = words.length - 1; index >= 0; index--) {
            if (words[index] != ORDER_WORDS[index]) {
                return Long.compareUnsigned(words[index], ORDER_WORDS[index]) < 0;
            }
        }
        return false;
    }

    /** Multiplies the carried {@code value} by a result of {@link #createShort}. */
    static long[] multiplyShort(long[] value, long[] factor) {
        return addProduct(new long[value.length + SHORT_LIMBS], 0, value, 0, factor);
    }

    /** Returns {@code left * right + addend}. All are carried; {@code right} and {@code addend} have at most 10 limbs. */
    static long[] multiplyAdd(long[] left, long[] right, long[] addend) {
        long[] sum = Arrays.copyOf(addend, left.length + 2 * SHORT_LIMBS);
        addProduct(sum, 0, left, 0, right);
        return addProduct(sum, SHORT_LIMBS, left, 0, Arrays.copyOfRange(right, SHORT_LIMBS, 2 * SHORT_LIMBS));
    }

    /**
     * Returns an integer in {@code (-2^237, 2^252 + 2^237)} that is congruent to {@code value} modulo the group order.
     * {@code value} is carried and has more than 10 limbs, of which the last has a magnitude below 2^28.
     */
    static long[] reduce(long[] value) {
        long[] limbs = value;
        while (limbs.length > LOW_LIMBS + 1) {
            int productLength = limbs.length - LOW_LIMBS + SHORT_LIMBS;
            long[] folded =
                    new long[productLength > LOW_LIMBS ? Math.max(LOW_LIMBS + 2, productLength) : LOW_LIMBS + 1];
            System.arraycopy(limbs, 0, folded, 0, LOW_LIMBS);
            limbs = addProduct(folded, 0, limbs, LOW_LIMBS, FOLD_FACTOR);
        }
        return limbs;
    }

    /** Adds the limbs of {@code value} from {@code firstLimb} on, times 5 limbs of {@code factor}, at {@code sumOffset}, and carries. */
    private static long[] addProduct(long[] sum, int sumOffset, long[] value, int firstLimb, long[] factor) {
        long factor0 = factor[0];
        long factor1 = factor[1];
        long factor2 = factor[2];
        long factor3 = factor[3];
        long factor4 = factor[4];
        long column0 = 0;
        long column1 = 0;
        long column2 = 0;
        long column3 = 0;
        for (int index = sumOffset; index < sum.length; index++) {
            int valueIndex = index - sumOffset + firstLimb;
            long limb = valueIndex < value.length ? value[valueIndex] : 0;
            long column = sum[index] + limb * factor0 + column0;
            sum[index] = column & LIMB_MASK;
            column0 = column1 + limb * factor1 + (column >> LIMB_BITS);
            column1 = column2 + limb * factor2;
            column2 = column3 + limb * factor3;
            column3 = limb * factor4;
        }
        sum[sum.length - 1] += column0 << LIMB_BITS;
        return sum;
    }

    /** Normalizes {@code limbs} in place and returns them. */
    static long[] carry(long[] limbs) {
        for (int index = 0; index < limbs.length - 1; index++) {
            limbs[index + 1] += limbs[index] >> LIMB_BITS;
            limbs[index] &= LIMB_MASK;
        }
        return limbs;
    }

    /** Writes a result of {@link #reduce} as scalar number {@code index} of {@code words}. */
    static void writeWords(long[] reduced, long[] words, int index) {
        int offset = index * WORD_COUNT;
        words[offset + 1] = reduced[0] | reduced[1] << 28 | reduced[2] << 56;
        words[offset + 2] = reduced[2] >>> 8 | reduced[3] << 20 | reduced[4] << 48;
        words[offset + 3] = reduced[4] >>> 16 | reduced[5] << 12 | reduced[6] << 40;
        words[offset + 4] = reduced[6] >>> 24 | reduced[7] << 4 | reduced[8] << 32 | reduced[9] << 60;
    }

    /** Writes 128 bits of two's complement as scalar number {@code index} of {@code words}. */
    static void writeShortWords(long lowWord, long highWord, long[] words, int index) {
        int offset = index * WORD_COUNT;
        words[offset + 1] = lowWord;
        words[offset + 2] = highWord;
        words[offset + 3] = highWord >> 63;
        words[offset + 4] = highWord >> 63;
    }

    /**
     * Returns the Booth digit of the {@code bitCount} bits from {@code firstBit} on of scalar number {@code index}. Its
     * magnitude is at most 2^(bitCount - 1). The digits of any windows that partition a scalar's bits add up to it.
     */
    static int getDigit(long[] words, int index, int firstBit, int bitCount) {
        int previousBit = firstBit + Long.SIZE - 1;
        int bits = (int) getBits(words, index * WORD_COUNT + (previousBit >> 6), previousBit);
        return ((bits << ~bitCount >> ~bitCount) + 1) >> 1;
    }

    /** Returns the canonical little-endian encoding of a result of {@link #reduce}. */
    static Encoding encode(long[] reduced) {
        long[] limbs = addOrder(reduced, -1);
        while (limbs[LOW_LIMBS] < 0) {
            limbs = addOrder(limbs, 1);
        }
        long[] words = new long[WORD_COUNT];
        writeWords(limbs, words, 0);
        return Encoding.ofWords(
                Long.reverseBytes(words[1]),
                Long.reverseBytes(words[2]),
                Long.reverseBytes(words[3]),
                Long.reverseBytes(words[4]));
    }

    private static long[] addOrder(long[] reduced, int sign) {
        long[] sum = reduced.clone();
        for (int index = 0; index < SHORT_LIMBS; index++) {
            sum[index] -= sign * FOLD_FACTOR[index];
        }
        sum[LOW_LIMBS] += sign;
        return carry(sum);
    }
}
