package org.signonce.ed25519;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the limb arithmetic with {@link BigInteger} on random values and on runs of extreme bytes. */
class ScalarsTest {
    private static final BigInteger ORDER =
            BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final byte[] EXTREME_BYTES = {0, -1, 0x7f, -0x80, 0x08, 0x77};

    private final Random random = new Random(252);

    private byte[] drawBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        if (random.nextBoolean()) {
            Arrays.fill(bytes, EXTREME_BYTES[random.nextInt(EXTREME_BYTES.length)]);
            bytes[length - 1] = EXTREME_BYTES[random.nextInt(EXTREME_BYTES.length)];
        }
        return bytes;
    }

    private static byte[] reverseBytes(byte[] bytes) {
        byte[] reversed = new byte[bytes.length];
        for (int index = 0; index < bytes.length; index++) {
            reversed[index] = bytes[bytes.length - 1 - index];
        }
        return reversed;
    }

    private static Encoding encodeLittleEndian(BigInteger value) {
        return Encoding.parseHex(
                HexFormat.of().formatHex(Arrays.copyOf(reverseBytes(value.toByteArray()), Encoding.BYTES)));
    }

    private static long[] parseLimbs(byte[] bytes) {
        return Scalars.fromWords(Scalars.parseWords(bytes));
    }

    private static BigInteger parseUnsigned(byte[] bytes) {
        return new BigInteger(1, reverseBytes(bytes));
    }

    /** Adds up the digits of windows of random widths. */
    private BigInteger sumDigits(long[] words, int bitCount) {
        BigInteger sum = BigInteger.ZERO;
        for (int firstBit = 0, digitBits; firstBit < bitCount; firstBit += digitBits) {
            digitBits = Math.min(random.nextInt(1, 9), bitCount - firstBit);
            int digit = Scalars.getDigit(words, 0, firstBit, digitBits);
            assertThat(Math.abs(digit)).isLessThanOrEqualTo(1 << (digitBits - 1));
            sum = sum.add(BigInteger.valueOf(digit).shiftLeft(firstBit));
        }
        return sum;
    }

    @Test
    void digitsOfWeightsAndReducedProductsHaveTheExpectedValue() {
        long[] words = new long[Scalars.WORD_COUNT];
        for (int round = 0; round < 10_000; round++) {
            byte[] value = drawBytes(Long.BYTES * random.nextInt(4, 9));
            byte[] weight = drawBytes(16);
            BigInteger expectedWeight = new BigInteger(reverseBytes(weight));
            long[] weightWords = Scalars.parseWords(weight);

            Scalars.writeShortWords(weightWords[0], weightWords[1], words, 0);
            assertThat(sumDigits(words, Scalars.SHORT_BITS)).isEqualTo(expectedWeight);

            long[] product =
                    Scalars.multiplyShort(parseLimbs(value), Scalars.createShort(weightWords[0], weightWords[1]));
            Scalars.writeWords(Scalars.reduce(product), words, 0);
            assertThat(sumDigits(words, Scalars.BITS).mod(ORDER))
                    .isEqualTo(parseUnsigned(value).multiply(expectedWeight).mod(ORDER));
        }
    }

    @Test
    void encodesTheCanonicalResultOfMultiplyAdd() {
        for (int round = 0; round < 10_000; round++) {
            byte[] left = drawBytes(64);
            byte[] right = drawBytes(32);
            byte[] addend = drawBytes(32);
            long[] sum = Scalars.multiplyAdd(Scalars.reduce(parseLimbs(left)), parseLimbs(right), parseLimbs(addend));
            BigInteger expected =
                    parseUnsigned(left).multiply(parseUnsigned(right)).add(parseUnsigned(addend));
            assertThat(Scalars.encode(Scalars.reduce(sum))).isEqualTo(encodeLittleEndian(expected.mod(ORDER)));
        }
    }

    @Test
    void onlyScalarsBelowTheGroupOrderAreCanonical() {
        assertThat(Scalars.isCanonical(encodeLittleEndian(ORDER))).isFalse();
        for (int bit = 0; bit < 256; bit++) {
            assertThat(Scalars.isCanonical(encodeLittleEndian(ORDER.flipBit(bit))))
                    .isEqualTo(ORDER.testBit(bit));
        }
    }
}
