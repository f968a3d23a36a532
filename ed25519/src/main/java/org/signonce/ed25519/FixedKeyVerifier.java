package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;

/** Verifies one signature of a key that has a {@link FixedPointTable}, by checking [8](R + k * A - S * B) = 0. Not thread-safe. */
public final class FixedKeyVerifier {
    private static final FixedPointTable NEGATED_BASE_TABLE = createNegatedBaseTable();

    private final ScalarHasher hasher = new ScalarHasher();
    private final PointDecoder commitment = new PointDecoder();
    private final VectorPoint total = new VectorPoint();
    private final VectorPoint buffer = new VectorPoint();
    private final long[] scalarWords = new long[Scalars.WORD_COUNT];
    private final int[] references = new int[NEGATED_BASE_TABLE.windowCount];

    private static FixedPointTable createNegatedBaseTable() {
        VectorPoint point = PointDecoder.createBasePoint();
        for (int lane = 0; lane < LANES; lane++) {
            FieldLanes.negate(point.x, lane);
        }
        point.completeAffine();
        return new FixedPointTable(point, FixedPointTable.COMPACT_WINDOW_BITS);
    }

    /** {@code keyTable} must be the table of the key of {@code entry}. */
    public boolean verify(FixedPointTable keyTable, BatchEntry entry) {
        if (!Scalars.isCanonical(entry.getScalar()) || !commitment.decodeInAllLanes(entry.getCommitment())) {
            return false;
        }
        total.setIdentity();
        addMultiple(
                keyTable,
                Scalars.reduce(
                        hasher.computeChallenge(entry.getCommitment(), entry.getKeyPoint(), entry.getMessage())));
        addMultiple(NEGATED_BASE_TABLE, Scalars.parse(entry.getScalar()));
        total.sumLanes(buffer);
        total.addPoint(commitment.point.prepareAddend());
        return (total.getSmallOrderLanes() & 1) == 1;
    }

    /** Adds {@code scalar} times the point of {@code table} to the sum of the lanes of {@link #total}. */
    private void addMultiple(FixedPointTable table, long[] scalar) {
        Scalars.writeWords(scalar, scalarWords, 0);
        for (int window = 0; window < references.length; window++) {
            references[window] = table.getReference(scalarWords, window);
        }
        for (int window = 0; window < references.length; window += LANES) {
            table.points.addPoints(total, references, window);
        }
    }
}
