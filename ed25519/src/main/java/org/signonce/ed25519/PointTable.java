package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;
import static org.signonce.ed25519.VectorField.LIMBS;

/** Affine points as addends. Each point's limbs are contiguous, so any lane can load any point from three cache lines. */
final class PointTable {
    private static final int ENTRY_LENGTH = 3 * LIMBS;

    private final double[] entries;
    private final VectorPoint.Addend addend = new VectorPoint.Addend();

    PointTable(int capacity) {
        this.entries = new double[capacity * ENTRY_LENGTH];
    }

    /** Stores the lanes of the affine {@code point} at the indexes from {@code firstIndex} on. */
    void storePoints(int firstIndex, VectorPoint point) {
        point.prepareAddend(addend);
        for (int lane = 0; lane < LANES; lane++) {
            int offset = (firstIndex + lane) * ENTRY_LENGTH;
            for (int limb = 0; limb < LIMBS; limb++) {
                entries[offset + limb] = addend.sum()[limb * LANES + lane];
                entries[offset + LIMBS + limb] = addend.difference()[limb * LANES + lane];
                entries[offset + 2 * LIMBS + limb] = addend.scaledT()[limb * LANES + lane];
            }
        }
    }

    /** Loads one point per lane from the {@code references} at {@code start}: an index, or its complement for the negated point. */
    void loadPoints(int[] references, int start, VectorPoint.Addend result) {
        double[] sum = result.sum();
        double[] difference = result.difference();
        double[] scaledT = result.scaledT();
        for (int lane = 0; lane < LANES; lane++) {
            // Negation swaps Y + X with Y - X and negates T. Masks avoid a branch that mispredicts half the time.
            int negative = references[start + lane] >> 31;
            int offset = (references[start + lane] ^ negative) * ENTRY_LENGTH;
            int sumOffset = offset + (negative & LIMBS);
            int differenceOffset = offset + (~negative & LIMBS);
            double sign = negative | 1;
            for (int limb = 0; limb < LIMBS; limb++) {
                sum[limb * LANES + lane] = entries[sumOffset + limb];
                difference[limb * LANES + lane] = entries[differenceOffset + limb];
                scaledT[limb * LANES + lane] = entries[offset + 2 * LIMBS + limb] * sign;
            }
        }
    }
}
