package org.signonce.protocol.crypto;

import static org.signonce.protocol.crypto.VectorField.LANES;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;

/**
 * Proves many Ed25519 signatures valid at once, by checking
 *
 * <pre>[8](sum(z * R) + sum(z * k * A) - sum(z * S) * B) = 0</pre>
 *
 * with secret random 128-bit weights z. A set that holds an invalid signature passes with probability 2^-128. A set that
 * fails is halved, so that few valid signatures stay unproven. Not thread-safe.
 */
final class VectorBatchVerifier {
    /** The points of this many signatures (300 kB) fit in a second-level cache. */
    static final int MAX_BATCH_SIZE = 1024;

    /** A failed set of at most this size is left to single verification. */
    static final int MAX_UNPROVEN_SIZE = 12;

    private static final Hash BASE_POINT =
            Hash.fromHex("5866666666666666666666666666666666666666666666666666666666666666");
    private static final int BASE_POINT_INDEX = 2 * MAX_BATCH_SIZE;
    private static final int WEIGHT_BYTES = 16;

    /** A well-formed signature's share of the equation; {@code baseScalar} is z * S. */
    private record Equation(int index, BucketSum.Term commitment, BucketSum.Term key, long[] baseScalar) {}

    private final SecureRandom random = createRandom();
    private final MessageDigest sha512 = Hasher.createDigest("SHA-512");
    private final PointDecoder decoder = new PointDecoder();
    private final VectorPoint commitments = new VectorPoint();
    private final VectorPoint keys = new VectorPoint();
    private final Hash[] commitmentEncodings = new Hash[LANES];
    private final Hash[] keyEncodings = new Hash[LANES];
    private final @Nullable Hash[] commitmentHints = new Hash[LANES];
    private final @Nullable Hash[] keyHints = new Hash[LANES];
    private final PointTable points = new PointTable(BASE_POINT_INDEX + LANES);
    private final BucketSum bucketSum = new BucketSum(points);

    VectorBatchVerifier() {
        Arrays.fill(keyEncodings, BASE_POINT);
        decoder.decode(keyEncodings, keyHints, keys);
        points.storePoints(BASE_POINT_INDEX, keys);
    }

    /** The default generator serializes all threads of the process on one lock. */
    private static SecureRandom createRandom() {
        try {
            return SecureRandom.getInstance("DRBG");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks DRBG", e);
        }
    }

    /** Returns true for each signature that is proven valid. False means invalid, or close to an invalid one. */
    boolean[] proveValid(List<SignedDigest> signatures) {
        return proveValid(signatures, (_, _) -> {});
    }

    /** Also passes a hint, with its index, for each well-formed signature that came without one. */
    boolean[] proveValid(List<SignedDigest> signatures, ObjIntConsumer<SignatureHint> hintConsumer) {
        Arguments.requireInRange("signature count", signatures.size(), 1, MAX_BATCH_SIZE);
        byte[] weights = new byte[signatures.size() * WEIGHT_BYTES];
        random.nextBytes(weights);
        List<Equation> equations = new ArrayList<>(signatures.size());
        for (int first = 0; first < signatures.size(); first += LANES) {
            int invalidLanes = loadPoints(signatures, first);
            for (int lane = 0; lane < Math.min(LANES, signatures.size() - first); lane++) {
                if ((invalidLanes >> lane & 1) == 0) {
                    SignedDigest entry = signatures.get(first + lane);
                    addEquation(entry, first + lane, weights, equations);
                    if (entry.hint() == null) {
                        hintConsumer.accept(
                                new SignatureHint(
                                        FieldLanes.encode(keys.x, lane), FieldLanes.encode(commitments.x, lane)),
                                first + lane);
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
    private int loadPoints(List<SignedDigest> signatures, int first) {
        for (int lane = 0; lane < LANES; lane++) {
            SignedDigest entry = signatures.get(Math.min(first + lane, signatures.size() - 1));
            SignatureHint hint = entry.hint();
            commitmentEncodings[lane] = entry.signature().commitment();
            keyEncodings[lane] = entry.key().point();
            commitmentHints[lane] = hint == null ? null : hint.commitmentX();
            keyHints[lane] = hint == null ? null : hint.keyX();
        }
        int invalidLanes = decoder.decode(commitmentEncodings, commitmentHints, commitments)
                | decoder.decode(keyEncodings, keyHints, keys);
        points.storePoints(first, commitments);
        points.storePoints(MAX_BATCH_SIZE + first, keys);
        return invalidLanes;
    }

    /** Adds nothing if the signature is not canonical. */
    private void addEquation(SignedDigest entry, int index, byte[] weights, List<Equation> equations) {
        byte[] scalar = entry.signature().scalar().encode();
        if (PointEncodings.isCanonical(entry.signature().commitment()) && Scalars.isCanonical(scalar)) {
            long[] weight = Scalars.parseSigned(weights, index * WEIGHT_BYTES, WEIGHT_BYTES);
            long[] keyScalar = Scalars.reduce(Scalars.multiply(computeChallenge(entry), weight));
            equations.add(new Equation(
                    index,
                    new BucketSum.Term(index, weight, WEIGHT_BYTES * Byte.SIZE),
                    new BucketSum.Term(MAX_BATCH_SIZE + index, keyScalar, Scalars.REDUCED_BITS),
                    Scalars.multiply(Scalars.parse(scalar, 0, Hash.BYTES), weight)));
        }
    }

    private long[] computeChallenge(SignedDigest entry) {
        byte[] input = new byte[3 * Hash.BYTES];
        entry.signature().commitment().copyTo(input, 0);
        entry.key().point().copyTo(input, Hash.BYTES);
        entry.digest().copyTo(input, 2 * Hash.BYTES);
        return Scalars.parse(sha512.digest(input), 0, 2 * Hash.BYTES);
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
