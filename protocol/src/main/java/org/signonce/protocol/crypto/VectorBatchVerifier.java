package org.signonce.protocol.crypto;

import static org.signonce.protocol.crypto.VectorField.LANES;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.signonce.protocol.Arguments;

/**
 * Proves many Ed25519 signatures valid at once. Signature i goes to lane {@code i % LANES}, and each lane checks
 *
 * <pre>[8](sum(z * R) + sum(z * k * A) - sum(z * S) * B) = 0</pre>
 *
 * with secret random 128-bit weights z. A lane that holds an invalid signature passes with probability 2^-128, and its
 * failure leaves the other lanes proven. Not thread-safe.
 */
final class VectorBatchVerifier {
    /** The tables of this many signatures (840 kB) fit in a second-level cache. */
    static final int MAX_BATCH_SIZE = 128;

    private static final BigInteger GROUP_ORDER =
            BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final Hash BASE_POINT =
            Hash.fromHex("5866666666666666666666666666666666666666666666666666666666666666");
    private static final int WEIGHT_BYTES = 16;
    private static final int WEIGHT_DIGITS = 26;

    private final SecureRandom random = new SecureRandom();
    private final MessageDigest sha512 = Hasher.createDigest("SHA-512");
    private final PointDecoder decoder = new PointDecoder();
    private final VectorPoint point = new VectorPoint();
    private final VectorPoint.Addend addend = new VectorPoint.Addend();
    private final VectorPoint.Addend scratchAddend = new VectorPoint.Addend();
    private final Hash[] encodings = new Hash[LANES];
    private final BigInteger[] baseScalars = new BigInteger[LANES];
    private final WindowedTerm baseTerm = new WindowedTerm();
    private final List<WindowedTerm> keyTerms = new ArrayList<>();
    private final List<WindowedTerm> commitmentTerms = new ArrayList<>();

    VectorBatchVerifier() {
        loadPoints(baseTerm, lane -> BASE_POINT);
    }

    /** Returns true for each signature that is proven valid. False means invalid, or in a lane with an invalid one. */
    boolean[] proveValid(List<SignedDigest> signatures) {
        Arguments.requireInRange("signature count", signatures.size(), 1, MAX_BATCH_SIZE);
        int groupCount = Math.ceilDiv(signatures.size(), LANES);
        byte[] weights = new byte[signatures.size() * WEIGHT_BYTES];
        random.nextBytes(weights);
        Arrays.fill(baseScalars, BigInteger.ZERO);
        boolean[] proven = new boolean[signatures.size()];
        for (int group = 0; group < groupCount; group++) {
            loadGroup(group, signatures, weights, proven);
        }
        for (int lane = 0; lane < LANES; lane++) {
            baseTerm.setScalar(lane, baseScalars[lane].negate().mod(GROUP_ORDER));
        }
        sumTerms(groupCount);
        for (int lane = 0; lane < LANES; lane++) {
            boolean passed = point.isIdentity(lane);
            for (int index = lane; index < proven.length; index += LANES) {
                proven[index] &= passed;
            }
        }
        return proven;
    }

    /** Prepares the terms of {@code LANES} signatures. A malformed one gets the weight 0 and is not {@code included}. */
    private void loadGroup(int group, List<SignedDigest> signatures, byte[] weights, boolean[] included) {
        if (group == keyTerms.size()) {
            keyTerms.add(new WindowedTerm());
            commitmentTerms.add(new WindowedTerm());
        }
        WindowedTerm keyTerm = keyTerms.get(group);
        WindowedTerm commitmentTerm = commitmentTerms.get(group);
        int first = group * LANES;
        IntFunction<SignedDigest> byLane = lane -> signatures.get(Math.min(first + lane, signatures.size() - 1));
        int invalidLanes = loadPoints(keyTerm, lane -> byLane.apply(lane).key().point())
                | loadPoints(
                        commitmentTerm, lane -> byLane.apply(lane).signature().commitment());
        for (int lane = 0; lane < LANES; lane++) {
            SignedDigest entry = byLane.apply(lane);
            BigInteger scalar = parseLittleEndian(entry.signature().scalar().encode());
            BigInteger weight = BigInteger.ZERO;
            if (first + lane < signatures.size()
                    && (invalidLanes >> lane & 1) == 0
                    && PointEncodings.isCanonical(entry.signature().commitment())
                    && scalar.compareTo(GROUP_ORDER) < 0) {
                included[first + lane] = true;
                weight = new BigInteger(1, weights, (first + lane) * WEIGHT_BYTES, WEIGHT_BYTES);
            }
            commitmentTerm.setScalar(lane, weight);
            keyTerm.setScalar(lane, weight.multiply(computeChallenge(entry)).mod(GROUP_ORDER));
            baseScalars[lane] = baseScalars[lane].add(weight.multiply(scalar));
        }
    }

    /** Returns the mask of the lanes whose encoding is not a point. */
    private int loadPoints(WindowedTerm term, IntFunction<Hash> encodingByLane) {
        Arrays.setAll(encodings, encodingByLane);
        int invalidLanes = decoder.decode(encodings, point);
        term.setPoint(point, addend, scratchAddend);
        return invalidLanes;
    }

    private BigInteger computeChallenge(SignedDigest entry) {
        byte[] input = new byte[3 * Hash.BYTES];
        entry.signature().commitment().copyTo(input, 0);
        entry.key().point().copyTo(input, Hash.BYTES);
        entry.digest().copyTo(input, 2 * Hash.BYTES);
        return parseLittleEndian(sha512.digest(input));
    }

    private static BigInteger parseLittleEndian(byte[] bytes) {
        return new BigInteger(1, org.bouncycastle.util.Arrays.reverse(bytes));
    }

    /** Straus's method: all terms share one sequence of doublings. Leaves 8 times the sum in {@link #point}. */
    private void sumTerms(int groupCount) {
        point.setIdentity();
        for (int digitIndex = WindowedTerm.MAX_DIGITS - 1; digitIndex >= 0; digitIndex--) {
            addDigit(baseTerm, digitIndex);
            for (int group = 0; group < groupCount; group++) {
                addDigit(keyTerms.get(group), digitIndex);
                if (digitIndex < WEIGHT_DIGITS) {
                    addDigit(commitmentTerms.get(group), digitIndex);
                }
            }
            point.doubleRepeatedly(digitIndex > 0 ? WindowedTerm.WINDOW_BITS : 3);
        }
    }

    private void addDigit(WindowedTerm term, int digitIndex) {
        term.selectMultiple(digitIndex, addend);
        point.addPoint(addend);
    }
}
