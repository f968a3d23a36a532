package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;

/**
 * The terms of a batch equation, each an affine point and its scalar. A signature with the weight z has the terms z * R and
 * (z * k) * A. The first {@code LANES} terms are multiples of the base point, one for each set that is checked at a time.
 */
final class Terms {
    final PointTable points;
    final long[] scalarWords;

    /** z * S of each signature. */
    private final long[][] baseScalars;

    /** z * k of each signature. */
    private final long[][] keyScalars;

    /** Signatures with equal values have the same key. */
    private final int[] keyIds;

    Terms(int signatureCapacity) {
        points = PointTable.createAffine(getCommitmentTerm(signatureCapacity));
        scalarWords = new long[getCommitmentTerm(signatureCapacity) * Scalars.WORD_COUNT];
        baseScalars = new long[signatureCapacity][];
        keyScalars = new long[signatureCapacity][];
        keyIds = new int[signatureCapacity];
        points.storePoints(0, 1, PointDecoder.createBasePoint());
    }

    static int getCommitmentTerm(int signatureIndex) {
        return LANES + 2 * signatureIndex;
    }

    private static int getKeyTerm(int signatureIndex) {
        return getCommitmentTerm(signatureIndex) + 1;
    }

    /** Stores the points of the {@code LANES} signatures from {@code firstIndex} on. */
    void setPoints(int firstIndex, VectorPoint commitments, VectorPoint keys) {
        points.storePoints(getCommitmentTerm(firstIndex), 2, commitments);
        points.storePoints(getKeyTerm(firstIndex), 2, keys);
    }

    void setScalars(int signatureIndex, int keyId, long lowWeight, long highWeight, long[] challenge, Encoding scalar) {
        long[] weight = Scalars.createShort(lowWeight, highWeight);
        Scalars.writeShortWords(lowWeight, highWeight, scalarWords, getCommitmentTerm(signatureIndex));
        keyScalars[signatureIndex] = Scalars.multiplyShort(challenge, weight);
        baseScalars[signatureIndex] = Scalars.multiplyShort(Scalars.parse(scalar), weight);
        keyIds[signatureIndex] = keyId;
    }

    boolean haveSameKey(int firstSignatureIndex, int secondSignatureIndex) {
        return keyIds[firstSignatureIndex] == keyIds[secondSignatureIndex];
    }

    /** Sets the scalar of {@code baseTerm} to -sum(z * S) over {@code signatureIndexes} in {@code [start, end)}. */
    void setBaseScalar(int baseTerm, int[] signatureIndexes, int start, int end) {
        writeSum(baseTerm, baseScalars, -1, signatureIndexes, start, end);
    }

    /** Returns a term that is sum(z * k) * A over {@code signatureIndexes} in {@code [start, end)}, which have one key. */
    int prepareKeyTerm(int[] signatureIndexes, int start, int end) {
        int keyTerm = getKeyTerm(signatureIndexes[start]);
        writeSum(keyTerm, keyScalars, 1, signatureIndexes, start, end);
        return keyTerm;
    }

    private void writeSum(int term, long[][] scalars, int sign, int[] signatureIndexes, int start, int end) {
        long[] sum = new long[scalars[signatureIndexes[0]].length];
        for (int position = start; position < end; position++) {
            long[] scalar = scalars[signatureIndexes[position]];
            for (int limb = 0; limb < sum.length; limb++) {
                sum[limb] += sign * scalar[limb];
            }
        }
        Scalars.writeWords(Scalars.reduce(Scalars.carry(sum)), scalarWords, term);
    }
}
