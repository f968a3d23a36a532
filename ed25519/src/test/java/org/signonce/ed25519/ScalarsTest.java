package org.signonce.ed25519;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.Arrays;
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

    private static byte[] encodeLittleEndian(BigInteger value) {
        return Arrays.copyOf(reverseBytes(value.toByteArray()), Encoding.BYTES);
    }

    private static BigInteger sumDigits(long[] value, int digitBits, int bitCount) {
        short[] digits = new short[Math.ceilDiv(bitCount, digitBits)];
        Scalars.writeDigits(value, digitBits, digits.length, digits, 0, 1);
        BigInteger sum = BigInteger.ZERO;
        for (int index = digits.length - 1; index >= 0; index--) {
            assertThat(Math.abs(digits[index])).isLessThanOrEqualTo(1 << (digitBits - 1));
            sum = sum.shiftLeft(digitBits).add(BigInteger.valueOf(digits[index]));
        }
        return sum;
    }

    @Test
    void digitsOfWeightsAndReducedProductsHaveTheExpectedValue() {
        for (int round = 0; round < 10_000; round++) {
            byte[] challenge = drawBytes(round % 2 == 0 ? 64 : 32);
            byte[] weight = drawBytes(16);
            int digitBits = random.nextInt(3, 9);
            BigInteger expectedWeight = new BigInteger(reverseBytes(weight));
            long[] weightLimbs = Scalars.parseSigned(weight, 0, weight.length);
            long[] product =
                    Scalars.reduce(Scalars.multiply(Scalars.parse(challenge, 0, challenge.length), weightLimbs));

            assertThat(sumDigits(weightLimbs, digitBits, 128)).isEqualTo(expectedWeight);
            assertThat(sumDigits(product, digitBits, Scalars.REDUCED_BITS).mod(ORDER))
                    .isEqualTo(new BigInteger(1, reverseBytes(challenge))
                            .multiply(expectedWeight)
                            .mod(ORDER));
        }
    }

    @Test
    void refusesTooFewDigits() {
        assertThatThrownBy(() -> sumDigits(new long[] {1 << 20}, 8, 16)).hasMessageContaining("does not fit");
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
