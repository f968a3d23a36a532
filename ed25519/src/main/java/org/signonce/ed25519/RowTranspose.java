package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;
import static org.signonce.ed25519.VectorField.LIMBS;
import static org.signonce.ed25519.VectorField.SPECIES;

import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;

/** Moves field elements between the lanes of a {@link VectorField} element and table rows of {@code LIMBS} adjacent limbs. */
final class RowTranspose {
    // The selectors that interleave the lower or the upper halves of two vectors.
    private static final DoubleVector LOWER = createInterleaving(0);
    private static final DoubleVector UPPER = createInterleaving(LANES / 2);

    private RowTranspose() {}

    private static DoubleVector createInterleaving(int firstLane) {
        double[] indexes = IntStream.range(0, LANES)
                .map(lane -> firstLane + lane / 2 + lane % 2 * LANES)
                .asDoubleStream()
                .toArray();
        return DoubleVector.fromArray(SPECIES, indexes, 0);
    }

    /** The table is padded, because a vector load of the last row reads past it. */
    static double[] allocateTable(int rowCount) {
        return new double[rowCount * LIMBS + LANES];
    }

    static void storeRow(double[] table, int row, double[] element, int lane, double sign) {
        for (int limb = 0; limb < LIMBS; limb++) {
            table[row * LIMBS + limb] = element[limb * LANES + lane] * sign;
        }
    }

    /** Loads row {@code (references[start + lane] ^ toggle) >> shift} of {@code table} into each lane of {@code result}. */
    static void loadRows(double[] result, double[] table, int[] references, int start, int toggle, int shift) {
        if (LANES != 8) {
            for (int lane = 0; lane < LANES; lane++) {
                int offset = ((references[start + lane] ^ toggle) >> shift) * LIMBS;
                for (int limb = 0; limb < LIMBS; limb++) {
                    result[limb * LANES + lane] = table[offset + limb];
                }
            }
            return;
        }
        DoubleVector row0 = DoubleVector.fromArray(SPECIES, table, ((references[start] ^ toggle) >> shift) * LIMBS);
        DoubleVector row1 = DoubleVector.fromArray(SPECIES, table, ((references[start + 1] ^ toggle) >> shift) * LIMBS);
        DoubleVector row2 = DoubleVector.fromArray(SPECIES, table, ((references[start + 2] ^ toggle) >> shift) * LIMBS);
        DoubleVector row3 = DoubleVector.fromArray(SPECIES, table, ((references[start + 3] ^ toggle) >> shift) * LIMBS);
        DoubleVector row4 = DoubleVector.fromArray(SPECIES, table, ((references[start + 4] ^ toggle) >> shift) * LIMBS);
        DoubleVector row5 = DoubleVector.fromArray(SPECIES, table, ((references[start + 5] ^ toggle) >> shift) * LIMBS);
        DoubleVector row6 = DoubleVector.fromArray(SPECIES, table, ((references[start + 6] ^ toggle) >> shift) * LIMBS);
        DoubleVector row7 = DoubleVector.fromArray(SPECIES, table, ((references[start + 7] ^ toggle) >> shift) * LIMBS);
        // Three rounds of interleaving transpose the rows. The digits name rows in the first round and limbs in the
        // second.
        DoubleVector lower04 = LOWER.selectFrom(row0, row4);
        DoubleVector lower15 = LOWER.selectFrom(row1, row5);
        DoubleVector lower26 = LOWER.selectFrom(row2, row6);
        DoubleVector lower37 = LOWER.selectFrom(row3, row7);
        DoubleVector even01 = LOWER.selectFrom(lower04, lower26);
        DoubleVector odd01 = LOWER.selectFrom(lower15, lower37);
        DoubleVector even23 = UPPER.selectFrom(lower04, lower26);
        DoubleVector odd23 = UPPER.selectFrom(lower15, lower37);
        DoubleVector even45 = LOWER.selectFrom(UPPER.selectFrom(row0, row4), UPPER.selectFrom(row2, row6));
        DoubleVector odd45 = LOWER.selectFrom(UPPER.selectFrom(row1, row5), UPPER.selectFrom(row3, row7));
        LOWER.selectFrom(even01, odd01).intoArray(result, 0);
        UPPER.selectFrom(even01, odd01).intoArray(result, LANES);
        LOWER.selectFrom(even23, odd23).intoArray(result, 2 * LANES);
        UPPER.selectFrom(even23, odd23).intoArray(result, 3 * LANES);
        LOWER.selectFrom(even45, odd45).intoArray(result, 4 * LANES);
        UPPER.selectFrom(even45, odd45).intoArray(result, 5 * LANES);
    }
}
