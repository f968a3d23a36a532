package org.signonce.ed25519;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.ed25519.VectorField.LANES;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tests each method of summation alone, because the verifier would hide a wrongly failed equation behind the next method. */
class EquationsTest {
    private static final int COUNT = VectorBatchVerifier.MAX_BATCH_SIZE;
    private static final int ALL_LANES = (1 << LANES) - 1;

    private final Random random = new Random(8);
    private final Terms terms = new Terms(COUNT);
    private final int[] indexes = IntStream.range(0, COUNT).toArray();

    /** Signature i has R = n * B and A = (n + 1) * B, where n = i / LANES + 1. */
    EquationsTest() {
        VectorPoint.Addend base = PointDecoder.createBasePoint().prepareAddend();
        VectorPoint commitment = PointDecoder.createBasePoint();
        VectorPoint key = PointDecoder.createBasePoint();
        for (int first = 0; first < COUNT; first += LANES) {
            addAndNormalize(key, base);
            terms.setPoints(first, commitment, key);
            addAndNormalize(commitment, base);
        }
        for (int index : indexes) {
            setScalars(index, 0);
        }
    }

    private static void addAndNormalize(VectorPoint point, VectorPoint.Addend addend) {
        point.addPoint(addend);
        double[] inverse = VectorField.allocate();
        new FieldPowers().invert(inverse, point.z);
        VectorField.multiply(point.x, point.x, inverse);
        VectorField.multiply(point.y, point.y, inverse);
        point.completeAffine();
    }

    private void setScalars(int index, long error) {
        long multiple = index / LANES + 1L;
        long[] challenge = Scalars.fromWords(random.longs(8).toArray());
        long[] scalar =
                Scalars.multiplyAdd(challenge, Scalars.fromWords(multiple + 1, 0), Scalars.fromWords(multiple + error));
        terms.setScalars(
                index,
                index / LANES % 3 == 0 ? -1 - index / LANES : index,
                random.nextLong(),
                random.nextLong(),
                challenge,
                Scalars.encode(Scalars.reduce(scalar)));
    }

    @Test
    void theBucketEquationHoldsExactlyIfAllSignaturesAreValid() {
        BucketSum sum = new BucketSum(terms, COUNT);
        for (int count = COUNT; count > 0; count -= 1 + count / 8) {
            assertThat(sum.checkEquation(indexes, count)).as("count %d", count).isTrue();
            int invalidIndex = random.nextInt(count);
            setScalars(invalidIndex, 1);
            assertThat(sum.checkEquation(indexes, count)).as("count %d", count).isFalse();
            setScalars(invalidIndex, 0);
        }
    }

    @Test
    void onlyTheLaneWithTheInvalidSignatureFails() {
        LaneSums sums = new LaneSums(terms);
        for (int count = 1; count <= LaneSums.MAX_GROUP_SIZE * LANES; count++) {
            int groupSize = Math.ceilDiv(count, LANES);
            int start = random.nextInt(COUNT - count);
            int invalidOffset = random.nextInt(count);
            assertThat(sums.checkEquations(indexes, start, start + count, groupSize))
                    .isEqualTo(ALL_LANES);
            setScalars(start + invalidOffset, 1);
            assertThat(sums.checkEquations(indexes, start, start + count, groupSize))
                    .isEqualTo(ALL_LANES ^ (1 << (invalidOffset / groupSize)));
            setScalars(start + invalidOffset, 0);
        }
    }
}
