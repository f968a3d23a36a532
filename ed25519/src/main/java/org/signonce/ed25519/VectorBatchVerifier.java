package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Proves many Ed25519 signatures valid at once, by checking
 *
 * <pre>[8](sum(z * R) + sum(z * k * A) - sum(z * S) * B) = 0</pre>
 *
 * with secret random 128-bit weights z. A set that holds an invalid signature passes with probability 2^-128. A set that
 * fails is halved, so that few valid signatures stay unproven. Not thread-safe.
 */
public final class VectorBatchVerifier {
    /** A batch of a multiple of this size wastes no vector lane. */
    public static final int LANE_COUNT = LANES;

    /** The points of this many signatures (300 kB) fit in a second-level cache. */
    public static final int MAX_BATCH_SIZE = 1024;

    /** A failed set of at most this size is left to single verification. */
    public static final int MAX_UNPROVEN_SIZE = 12;

    private static final Encoding BASE_POINT =
            Encoding.parseHex("5866666666666666666666666666666666666666666666666666666666666666");
    private static final int BASE_POINT_INDEX = 2 * MAX_BATCH_SIZE;
    private static final int WEIGHT_BYTES = 16;

    /** A well-formed signature's share of the equation; {@code baseScalar} is z * S. */
    private record Equation(int index, BucketSum.Term commitment, BucketSum.Term key, long[] baseScalar) {}

    private final SecureRandom random;
    private final MessageDigest sha512;
    private final PointDecoder decoder = new PointDecoder();
    private final VectorPoint commitments = new VectorPoint();
    private final VectorPoint keys = new VectorPoint();
    private final Encoding[] commitmentEncodings = new Encoding[LANES];
    private final Encoding[] keyEncodings = new Encoding[LANES];
    private final @Nullable Encoding[] commitmentHints = new Encoding[LANES];
    private final @Nullable Encoding[] keyHints = new Encoding[LANES];
    private final PointTable points = new PointTable(BASE_POINT_INDEX + LANES);
    private final BucketSum bucketSum = new BucketSum(points);

    public VectorBatchVerifier() {
        try {
            // The default generator serializes all threads of the process on one lock.
            random = SecureRandom.getInstance("DRBG");
            sha512 = MessageDigest.getInstance("SHA-512", "SUN");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks DRBG or SHA-512", e);
        }
        Arrays.fill(keyEncodings, BASE_POINT);
        decoder.decode(keyEncodings, keyHints, keys);
        points.storePoints(BASE_POINT_INDEX, keys);
    }

    /** Returns true for each signature that is proven valid. False means invalid, or close to an invalid one. */
    public boolean[] proveValid(List<? extends BatchEntry> signatures) {
        return proveValid(signatures, (_, _, _) -> {});
    }

    /** Also passes a hint, with its index, for each well-formed signature that came without one. */
    public boolean[] proveValid(List<? extends BatchEntry> signatures, HintConsumer hintConsumer) {
        if (signatures.isEmpty() || signatures.size() > MAX_BATCH_SIZE) {
            throw new IllegalArgumentException(
                    "signature count must be in [1, %d], got %d".formatted(MAX_BATCH_SIZE, signatures.size()));
        }
        byte[] weights = new byte[signatures.size() * WEIGHT_BYTES];
        random.nextBytes(weights);
        List<Equation> equations = new ArrayList<>(signatures.size());
        for (int first = 0; first < signatures.size(); first += LANES) {
            int invalidLanes = loadPoints(signatures, first);
            for (int lane = 0; lane < Math.min(LANES, signatures.size() - first); lane++) {
                if ((invalidLanes >> lane & 1) == 0) {
                    BatchEntry entry = signatures.get(first + lane);
                    addEquation(entry, first + lane, weights, equations);
                    if (entry.getKeyHint() == null) {
                        hintConsumer.acceptHint(
                                first + lane, FieldLanes.encode(keys.x, lane), FieldLanes.encode(commitments.x, lane));
                    }
                }
            }
        }
        boolean[] proven = new boolean[signatures.size()];
        if (!tryProve(equations, proven)) {
            proveHalves(equations, proven);
        }
        return proven;
    }

    /** Decodes the points of the {@code LANES} signatures from {@code first} on, and returns the mask of those that fail. */
    private int loadPoints(List<? extends BatchEntry> signatures, int first) {
        for (int lane = 0; lane < LANES; lane++) {
            BatchEntry entry = signatures.get(Math.min(first + lane, signatures.size() - 1));
            commitmentEncodings[lane] = entry.getCommitment();
            keyEncodings[lane] = entry.getKeyPoint();
            commitmentHints[lane] = entry.getCommitmentHint();
            keyHints[lane] = entry.getKeyHint();
        }
        int invalidLanes = decoder.decode(commitmentEncodings, commitmentHints, commitments)
                | decoder.decode(keyEncodings, keyHints, keys);
        points.storePoints(first, commitments);
        points.storePoints(MAX_BATCH_SIZE + first, keys);
        return invalidLanes;
    }

    /** Adds nothing if the signature is not canonical. */
    private void addEquation(BatchEntry entry, int index, byte[] weights, List<Equation> equations) {
        byte[] scalar = new byte[Encoding.BYTES];
        entry.getScalar().copyTo(scalar, 0);
        if (PointEncodings.isCanonical(entry.getCommitment()) && Scalars.isCanonical(scalar)) {
            long[] weight = Scalars.parseSigned(weights, index * WEIGHT_BYTES, WEIGHT_BYTES);
            long[] keyScalar = Scalars.reduce(Scalars.multiply(computeChallenge(entry), weight));
            equations.add(new Equation(
                    index,
                    new BucketSum.Term(index, weight, WEIGHT_BYTES * Byte.SIZE),
                    new BucketSum.Term(MAX_BATCH_SIZE + index, keyScalar, Scalars.REDUCED_BITS),
                    Scalars.multiply(Scalars.parse(scalar, 0, Encoding.BYTES), weight)));
        }
    }

    private long[] computeChallenge(BatchEntry entry) {
        byte[] input = new byte[3 * Encoding.BYTES];
        entry.getCommitment().copyTo(input, 0);
        entry.getKeyPoint().copyTo(input, Encoding.BYTES);
        entry.getMessage().copyTo(input, 2 * Encoding.BYTES);
        return Scalars.parse(sha512.digest(input), 0, 2 * Encoding.BYTES);
    }

    private void proveHalves(List<Equation> failed, boolean[] proven) {
        if (failed.size() <= MAX_UNPROVEN_SIZE) {
            return;
        }
        List<Equation> lower = failed.subList(0, failed.size() / 2);
        List<Equation> upper = failed.subList(lower.size(), failed.size());
        boolean isLowerValid = tryProve(lower, proven);
        if (!isLowerValid) {
            proveHalves(lower, proven);
        }
        if (isLowerValid || !tryProve(upper, proven)) {
            proveHalves(upper, proven);
        }
    }

    /** Marks all of {@code equations} as {@code proven} if their sum holds, and returns whether it does. */
    private boolean tryProve(List<Equation> equations, boolean[] proven) {
        if (equations.isEmpty()) {
            return true;
        }
        List<BucketSum.Term> terms = new ArrayList<>(2 * equations.size() + 1);
        long[] baseScalar = new long[equations.getFirst().baseScalar.length];
        for (Equation equation : equations) {
            terms.add(equation.commitment);
            terms.add(equation.key);
            for (int limb = 0; limb < baseScalar.length; limb++) {
                baseScalar[limb] -= equation.baseScalar[limb];
            }
        }
        terms.add(
                new BucketSum.Term(BASE_POINT_INDEX, Scalars.reduce(Scalars.carry(baseScalar)), Scalars.REDUCED_BITS));
        boolean isValid = bucketSum.hasSmallOrder(terms);
        equations.forEach(equation -> proven[equation.index] = isValid);
        return isValid;
    }
}
