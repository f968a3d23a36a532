package org.signonce.ed25519;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.ed25519.VectorField.LANES;
import static org.signonce.ed25519.VectorField.LIMBS;
import static org.signonce.ed25519.VectorField.getExponent;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the field arithmetic with BigInteger, with limbs at the bounds on which its error analysis relies. */
class VectorFieldTest {
    private static final BigInteger MODULUS = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    private final Random random = new Random(51);

    private static long getBound(int limb) {
        return (1L << (getExponent(limb + 1) - getExponent(limb) - 1)) + (1L << 16);
    }

    private double[] createElement(int magnitude) {
        double[] element = VectorField.allocate();
        int pattern = random.nextInt(5);
        Arrays.setAll(element, index -> {
            long bound = magnitude * getBound(index / LANES);
            long value = switch (pattern) {
                case 0 -> bound - random.nextInt(1000);
                case 1 -> random.nextInt(1000) - bound;
                case 2 -> random.nextBoolean() ? bound : -bound;
                case 3 -> random.nextInt(41) - 20;
                default -> random.nextLong(-bound, bound);
            };
            return Math.scalb((double) value, getExponent(index / LANES));
        });
        return element;
    }

    private static BigInteger evaluate(double[] element, int lane) {
        return IntStream.range(0, LIMBS)
                .mapToObj(limb -> new BigDecimal(element[limb * LANES + lane]).toBigIntegerExact())
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    private static BigInteger evaluateCanonical(double[] element, int lane) {
        long[] limbs = FieldLanes.getCanonicalLimbs(element, lane);
        return IntStream.range(0, LIMBS)
                .mapToObj(limb -> BigInteger.valueOf(limbs[limb]).shiftLeft(getExponent(limb)))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    @Test
    void multipliesExactlyAndReturnsMagnitudeOne() {
        double[] product = VectorField.allocate();
        for (int trial = 0; trial < 30_000; trial++) {
            boolean squaring = trial % 2 == 0;
            int magnitude = squaring ? 4 : 1 << random.nextInt(5);
            double[] left = createElement(magnitude);
            double[] right = squaring ? left : createElement(16 / magnitude);
            VectorField.multiply(product, left, right);
            for (int lane = 0; lane < LANES; lane++) {
                BigInteger expected =
                        evaluate(left, lane).multiply(evaluate(right, lane)).mod(MODULUS);
                assertThat(evaluateCanonical(product, lane)).isEqualTo(expected);
            }
            assertThat(IntStream.range(0, product.length)
                            .allMatch(index -> Math.abs(product[index])
                                    <= Math.scalb((double) getBound(index / LANES), getExponent(index / LANES))))
                    .isTrue();
        }
    }

    @Test
    void readsLanesOfMagnitudeOneWhoseUpperLimbsAreSmall() {
        for (int trial = 0; trial < 10_000; trial++) {
            double[] element = createElement(1);
            for (int limb = random.nextInt(LIMBS + 1); limb < LIMBS; limb++) {
                element[limb * LANES] = -Math.scalb((double) random.nextInt(-1, 2), getExponent(limb));
            }
            BigInteger expected = evaluate(element, 0).mod(MODULUS);
            assertThat(evaluateCanonical(element, 0)).isEqualTo(expected);
            assertThat(FieldLanes.isZero(element, 0)).isEqualTo(expected.signum() == 0);
            assertThat(FieldLanes.isOdd(element, 0)).isEqualTo(expected.testBit(0));
        }
    }

    @Test
    void reducesValuesAroundTheModulus() {
        for (int excess = -20; excess < 40; excess++) {
            double[] element = VectorField.allocate();
            element[(LIMBS - 1) * LANES] = 0x1p255;
            element[0] = excess - 19;
            VectorField.multiply(element, element, VectorPoint.ONE);
            assertThat(evaluateCanonical(element, 0))
                    .isEqualTo(BigInteger.valueOf(excess).mod(MODULUS));
            assertThat(FieldLanes.isZero(element, 0)).isEqualTo(excess == 0);
        }
    }
}
