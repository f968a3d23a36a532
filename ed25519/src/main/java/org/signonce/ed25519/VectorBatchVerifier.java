package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;

import java.util.List;

/**
 * Verifies many Ed25519 signatures at once, by checking
 *
 * <pre>[8](sum(z * R) + sum(z * k * A) - sum(z * S) * B) = 0</pre>
 *
 * with secret random 128-bit weights z. A set that holds an invalid signature passes with probability 2^-128. If the whole
 * batch fails, small groups are checked, and then each member of the groups that fail. So no signature takes part in more
 * than three equations, whatever the others are. Not thread-safe.
 */
public final class VectorBatchVerifier {
    /** A batch of a multiple of this size wastes no vector lane. */
    public static final int LANE_COUNT = LANES;

    /** The points of this many signatures (400 kB) fit in a second-level cache. */
    public static final int MAX_BATCH_SIZE = 1024;

    /** The weight of the latest batch in {@link #failureRate}. */
    private static final double FAILURE_SMOOTHING = 0.125;

    private final RandomWords random = new RandomWords();
    private final ScalarHasher hasher = new ScalarHasher();
    private final PointDecoder commitments = new PointDecoder();
    private final PointDecoder keys = new PointDecoder();
    private final Terms terms = new Terms(MAX_BATCH_SIZE);
    private final BucketSum bucketSum = new BucketSum(terms, MAX_BATCH_SIZE);
    private final LaneSums laneSums = new LaneSums(terms);

    /** The first {@link #undecidedCount} are the indexes of the well-formed signatures that are not yet proven valid. */
    private final int[] undecided = new int[MAX_BATCH_SIZE];

    /** For each signature, the index at which its run of equal keys begins. */
    private final int[] keyIds = new int[MAX_BATCH_SIZE];

    private int undecidedCount;
    private int invalidKeyLanes;

    /** The moving share of batches with a failed equation. */
    private double failureRate;

    /** Returns for each signature whether it is valid. */
    public boolean[] verify(List<? extends BatchEntry> signatures) {
        return verify(signatures, (_, _, _) -> {});
    }

    /** Also passes a hint, with its index, for each well-formed signature that came without one. */
    public boolean[] verify(List<? extends BatchEntry> signatures, HintConsumer hintConsumer) {
        if (signatures.isEmpty() || signatures.size() > MAX_BATCH_SIZE) {
            throw new IllegalArgumentException(
                    "signature count must be in [1, %d], got %d".formatted(MAX_BATCH_SIZE, signatures.size()));
        }
        BatchEntry[] entries = signatures.toArray(new BatchEntry[0]);
        long[] weights = random.drawWords(2 * entries.length);
        undecidedCount = 0;
        for (int index = 1; index < entries.length; index++) {
            boolean isRepeated = entries[index].getKeyPoint().hasSameBytes(entries[index - 1].getKeyPoint());
            keyIds[index] = isRepeated ? keyIds[index - 1] : index;
        }
        for (int first = 0; first < entries.length; first += LANES) {
            int invalidLanes = loadPoints(entries, first);
            for (int lane = 0; lane < Math.min(LANES, entries.length - first); lane++) {
                BatchEntry entry = entries[first + lane];
                if ((invalidLanes >> lane & 1) == 0 && Scalars.isCanonical(entry.getScalar())) {
                    addSignature(entry, first + lane, weights);
                    if (entry.getKeyHint() == null) {
                        hintConsumer.acceptHint(first + lane, keys.getX(lane), commitments.getX(lane));
                    }
                }
            }
        }
        return checkEquations(entries.length);
    }

    /** Decodes the points of the {@code LANES} signatures from {@code first} on, and returns the mask of those that fail. */
    private int loadPoints(BatchEntry[] entries, int first) {
        boolean areKeysDecoded = keyIds[Math.min(first + LANES, entries.length) - 1] <= first - LANES;
        for (int lane = 0; lane < LANES; lane++) {
            BatchEntry entry = entries[Math.min(first + lane, entries.length - 1)];
            commitments.setLane(lane, entry.getCommitment(), entry.getCommitmentHint());
            if (!areKeysDecoded) {
                keys.setLane(lane, entry.getKeyPoint(), entry.getKeyHint());
            }
        }
        invalidKeyLanes = areKeysDecoded ? invalidKeyLanes : keys.decode();
        int invalidLanes = commitments.decode() | invalidKeyLanes;
        terms.setPoints(first, commitments.point, keys.point);
        return invalidLanes;
    }

    private void addSignature(BatchEntry entry, int index, long[] weights) {
        terms.setScalars(
                index,
                keyIds[index],
                weights[2 * index],
                weights[2 * index + 1],
                hasher.computeChallenge(entry.getCommitment(), entry.getKeyPoint(), entry.getMessage()),
                entry.getScalar());
        undecided[undecidedCount++] = index;
    }

    private boolean[] checkEquations(int signatureCount) {
        boolean[] valid = new boolean[signatureCount];
        // The equation of the whole batch costs half as much as those of the groups, so it pays if it holds half the
        // time.
        if (undecidedCount > 0 && failureRate < 0.5 && bucketSum.checkEquation(undecided, undecidedCount)) {
            while (undecidedCount > 0) {
                valid[undecided[--undecidedCount]] = true;
            }
        }
        checkGroups(LaneSums.MAX_GROUP_SIZE, valid);
        failureRate += FAILURE_SMOOTHING * (Math.min(undecidedCount, 1) - failureRate);
        checkGroups(1, valid);
        return valid;
    }

    /** Marks the members of the groups that pass as {@code valid}. Those of a failed group of several stay undecided. */
    private void checkGroups(int maxGroupSize, boolean[] valid) {
        int count = undecidedCount;
        undecidedCount = 0;
        for (int start = 0, end; start < count; start = end) {
            int remainingPassCount = Math.ceilDiv(count - start, maxGroupSize * LANES);
            int groupSize = Math.ceilDiv(count - start, remainingPassCount * LANES);
            end = Math.min(start + groupSize * LANES, count);
            int validLanes = laneSums.checkEquations(undecided, start, end, groupSize);
            for (int position = start; position < end; position++) {
                if ((validLanes >> ((position - start) / groupSize) & 1) == 1) {
                    valid[undecided[position]] = true;
                } else if (groupSize > 1) {
                    undecided[undecidedCount++] = undecided[position];
                }
            }
        }
    }
}
