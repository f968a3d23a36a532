package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;
import static org.signonce.ed25519.VectorField.allocate;
import static org.signonce.ed25519.VectorField.multiply;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Signs with the disposable keys of a load generator. Its timing and memory accesses depend on secrets, so it must never get a
 * key that protects anything. Each signature has its own random nonce instead of the derived one of RFC 8032, so the
 * commitments of many signatures can be computed together. Not thread-safe.
 */
public final class VariableTimeSigner {
    /** The R and S of a signature. */
    public record Result(Encoding commitment, Encoding scalar) {}

    /** The number of commitments that share one inversion. */
    private static final int NONCE_COUNT = 64;

    private static final FixedPointTable BASE_TABLE = new FixedPointTable(PointDecoder.createBasePoint(), 8);

    private final RandomWords random = new RandomWords();
    private final ScalarHasher hasher = new ScalarHasher();
    private final FieldPowers powers = new FieldPowers();
    private final VectorPoint[] points = new VectorPoint[NONCE_COUNT / LANES];
    private final int[] references = new int[BASE_TABLE.windowCount * LANES];
    private final long[] scalarWords = new long[Scalars.WORD_COUNT];
    private final long[][] scalars = new long[NONCE_COUNT][];
    private int nextNonceIndex = NONCE_COUNT;

    public VariableTimeSigner() {
        Arrays.setAll(points, _ -> new VectorPoint());
    }

    /** {@code key} must be the public key of {@code seed}. */
    public Result sign(Encoding seed, Encoding key, Encoding message) {
        if (nextNonceIndex == NONCE_COUNT) {
            drawNonces();
            computePoints();
            nextNonceIndex = 0;
        }
        int index = nextNonceIndex++;
        Encoding commitment = encodePoint(points[index / LANES], index % LANES);
        long[] challenge = Scalars.reduce(hasher.computeChallenge(commitment, key, message));
        long[] scalar = Scalars.multiplyAdd(challenge, hasher.computeSecretScalar(seed), scalars[index]);
        return new Result(commitment, Scalars.encode(Scalars.reduce(scalar)));
    }

    /** Returns the public key of each of {@code seeds}. */
    public List<Encoding> derivePublicKeys(List<? extends Encoding> seeds) {
        // This overwrites the unused commitments.
        nextNonceIndex = NONCE_COUNT;
        List<Encoding> keys = new ArrayList<>(seeds.size());
        while (keys.size() < seeds.size()) {
            for (int index = 0; index < NONCE_COUNT; index++) {
                scalars[index] = Scalars.reduce(
                        hasher.computeSecretScalar(seeds.get(Math.min(keys.size() + index, seeds.size() - 1))));
            }
            computePoints();
            for (int index = 0; index < NONCE_COUNT && keys.size() < seeds.size(); index++) {
                keys.add(encodePoint(points[index / LANES], index % LANES));
            }
        }
        return keys;
    }

    private void drawNonces() {
        long[] randomWords = random.drawWords(4 * NONCE_COUNT);
        for (int index = 0; index < NONCE_COUNT; index++) {
            long[] words = Arrays.copyOfRange(randomWords, 4 * index, 4 * index + 4);
            // 252 bits miss a share of 2^-127 of the scalars.
            words[3] >>>= 4;
            scalars[index] = Scalars.fromWords(words);
        }
    }

    /** Sets {@link #points} to the base point times each of {@link #scalars}, in affine coordinates. */
    private void computePoints() {
        for (int pointIndex = 0; pointIndex < points.length; pointIndex++) {
            multiplyBasePoint(pointIndex);
        }
        normalizePoints();
    }

    private void multiplyBasePoint(int pointIndex) {
        for (int lane = 0; lane < LANES; lane++) {
            Scalars.writeWords(scalars[pointIndex * LANES + lane], scalarWords, 0);
            for (int window = 0; window < BASE_TABLE.windowCount; window++) {
                references[window * LANES + lane] = BASE_TABLE.getReference(scalarWords, window);
            }
        }
        points[pointIndex].setIdentity();
        for (int start = 0; start < references.length; start += LANES) {
            BASE_TABLE.points.addPoints(points[pointIndex], references, start);
        }
    }

    /** Divides each x and y by z with one inversion. Meanwhile t holds the product of the z of all earlier points. */
    private void normalizePoints() {
        double[] product = VectorPoint.ONE.clone();
        for (VectorPoint point : points) {
            VectorField.copy(point.t, product);
            multiply(product, product, point.z);
        }
        double[] inverse = allocate();
        powers.invert(inverse, product);
        for (int index = points.length - 1; index >= 0; index--) {
            VectorPoint point = points[index];
            multiply(point.t, point.t, inverse);
            multiply(inverse, inverse, point.z);
            multiply(point.x, point.x, point.t);
            multiply(point.y, point.y, point.t);
        }
    }

    private static Encoding encodePoint(VectorPoint point, int lane) {
        Encoding y = FieldLanes.encode(point.y, lane);
        return Encoding.ofWords(
                y.word0(), y.word1(), y.word2(), y.word3() | (FieldLanes.isOdd(point.x, lane) ? 0x80 : 0));
    }
}
