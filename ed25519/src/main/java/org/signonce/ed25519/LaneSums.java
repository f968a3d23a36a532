package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;

/**
 * Checks a separate equation in each lane, by Straus's method. It costs more per signature than {@link BucketSum}, but tells
 * which lanes hold the invalid ones. Not thread-safe.
 */
final class LaneSums {
    /** The most signatures in one lane. */
    static final int MAX_GROUP_SIZE = 8;

    private static final int WINDOW_BITS = 4;

    /** A term's table holds its point times 0 to 8. */
    private static final int MULTIPLE_COUNT = (1 << (WINDOW_BITS - 1)) + 1;

    private static final int MAX_ROW_COUNT = 2 * MAX_GROUP_SIZE + 1;

    private final Terms terms;
    private final PointTable multiples = PointTable.createProjective(MAX_ROW_COUNT * LANES * MULTIPLE_COUNT);
    private final VectorPoint total = new VectorPoint();

    /** Rows of one term per lane: the base point, then the keys, then the commitments. */
    private final int[] termIndexes = new int[MAX_ROW_COUNT * LANES];

    /** 0 where a lane has no term in a row, and -1 elsewhere. */
    private final int[] digitMasks = new int[MAX_ROW_COUNT * LANES];

    private final int[] references = new int[MAX_ROW_COUNT * LANES];

    LaneSums(Terms terms) {
        this.terms = terms;
        total.setIdentity();
        for (int row = 0; row < MAX_ROW_COUNT; row++) {
            multiples.storePoints(row * LANES * MULTIPLE_COUNT, MULTIPLE_COUNT, total);
        }
    }

    /**
     * Gives each lane the next {@code groupSize} of {@code signatureIndexes} in {@code [start, end)}, and returns the mask
     * of the lanes whose equation holds.
     */
    int checkEquations(int[] signatureIndexes, int start, int end, int groupSize) {
        for (int lane = 0; lane < LANES; lane++) {
            int first = start + lane * groupSize;
            terms.setBaseScalar(lane, signatureIndexes, first, Math.min(first + groupSize, end));
            setTerm(0, lane, lane, true);
            for (int member = 0; member < groupSize; member++) {
                int position = Math.min(first + member, end - 1);
                int keyTerm = terms.prepareKeyTerm(signatureIndexes, position, position + 1);
                int commitmentTerm = Terms.getCommitmentTerm(signatureIndexes[position]);
                setTerm(1 + member, lane, keyTerm, first + member < end);
                setTerm(1 + groupSize + member, lane, commitmentTerm, first + member < end);
            }
        }
        for (int row = 0; row < 1 + 2 * groupSize; row++) {
            storeMultiples(row);
        }
        total.setIdentity();
        for (int firstBit = Scalars.BITS - WINDOW_BITS; firstBit >= 0; firstBit -= WINDOW_BITS) {
            addWindow(firstBit, 1 + (firstBit < Scalars.SHORT_BITS ? 2 : 1) * groupSize);
        }
        return total.getSmallOrderLanes();
    }

    private void setTerm(int row, int lane, int termIndex, boolean isPresent) {
        termIndexes[row * LANES + lane] = termIndex;
        digitMasks[row * LANES + lane] = isPresent ? -1 : 0;
    }

    private void storeMultiples(int row) {
        for (int lane = 0; lane < LANES; lane++) {
            references[lane] = PointTable.getReference(termIndexes[row * LANES + lane], 1);
        }
        total.setIdentity();
        for (int multiple = 1; multiple < MULTIPLE_COUNT; multiple++) {
            terms.points.addPoints(total, references, 0);
            multiples.storePoints(row * LANES * MULTIPLE_COUNT + multiple, MULTIPLE_COUNT, total);
        }
    }

    private void addWindow(int firstBit, int rowCount) {
        for (int slot = 0; slot < rowCount * LANES; slot++) {
            int digit =
                    Scalars.getDigit(terms.scalarWords, termIndexes[slot], firstBit, WINDOW_BITS) & digitMasks[slot];
            references[slot] = PointTable.getReference(slot * MULTIPLE_COUNT + Math.abs(digit), digit);
        }
        total.doubleRepeatedly(WINDOW_BITS);
        for (int row = 0; row < rowCount; row++) {
            multiples.addPoints(total, references, row * LANES);
        }
    }
}
