package org.signonce.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.crypto.VectorField.LANES;
import static org.signonce.protocol.crypto.VectorField.LIMBS;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the field arithmetic with BigInteger, with limbs at the bounds on which its error analysis relies. */
class VectorFieldTest {
    private static final long LIMB_BOUND = (1L << 50) + (1L << 17);

    private final Random random = new Random(51);

    private long[] createElement(int magnitude) {
        long bound = magnitude * LIMB_BOUND;
        long[] element = VectorField.allocate();
        int pattern = random.nextInt(5);
        Arrays.setAll(element, index -> switch (pattern) {
            case 0 -> bound - random.nextInt(1000);
            case 1 -> random.nextInt(1000) - bound;
            case 2 -> random.nextBoolean() ? bound : -bound;
            case 3 -> random.nextInt(41) - 20;
            default -> random.nextLong(-bound, bound);
        });
        return element;
    }

    private static BigInteger evaluate(long[] limbs, int offset, int stride) {
        BigInteger value = BigInteger.ZERO;
        for (int limb = 0; limb < LIMBS; limb++) {
            value = value.add(BigInteger.valueOf(limbs[offset + limb * stride]).shiftLeft(51 * limb));
        }
        return value;
    }

    @Test
    void multipliesExactlyAndReturnsMagnitudeOne() {
        long[] product = VectorField.allocate();
        for (int trial = 0; trial < 30_000; trial++) {
            boolean squaring = trial % 2 == 0;
            int magnitude = squaring ? 4 : 1 << random.nextInt(5);
            long[] left = createElement(magnitude);
            long[] right = squaring ? left : createElement(16 / magnitude);
            VectorField.multiply(product, left, right);
            for (int lane = 0; lane < LANES; lane++) {
                BigInteger expected = evaluate(left, lane, LANES)
                        .multiply(evaluate(right, lane, LANES))
                        .mod(ReferenceCurve.P);
                assertThat(evaluate(FieldLanes.getCanonicalLimbs(product, lane), 0, 1))
                        .isEqualTo(expected);
            }
            assertThat(Arrays.stream(product).map(Math::abs).max().orElseThrow())
                    .isLessThanOrEqualTo(LIMB_BOUND);
        }
    }

    @Test
    void reducesValuesAroundTheModulus() {
        for (int excess = -20; excess < 40; excess++) {
            long[] element = VectorField.allocate();
            Arrays.fill(element, VectorField.LIMB_MASK);
            element[0] += excess - 18;
            assertThat(evaluate(FieldLanes.getCanonicalLimbs(element, 0), 0, 1))
                    .isEqualTo(BigInteger.valueOf(excess).mod(ReferenceCurve.P));
        }
    }
}
