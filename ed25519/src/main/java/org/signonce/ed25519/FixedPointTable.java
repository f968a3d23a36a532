package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;

import org.jspecify.annotations.Nullable;

/** One point times every digit of every window of a scalar, so that a multiplication needs no doubling. Immutable. */
public final class FixedPointTable {
    /** A table with these windows takes 138 kB. */
    static final int COMPACT_WINDOW_BITS = 4;

    final PointTable points;
    final int windowCount;

    private final int windowBits;
    private final int multipleCount;

    /** {@code point} is equal in all lanes, and is overwritten. {@code windowBits} is a power of two. */
    FixedPointTable(VectorPoint point, int windowBits) {
        this.windowBits = windowBits;
        this.windowCount = Scalars.BITS / windowBits;
        this.multipleCount = (1 << (windowBits - 1)) + 1;
        this.points = PointTable.createProjective(windowCount * multipleCount);
        double[] saved = new double[VectorPoint.SAVED_LENGTH];
        VectorPoint units = new VectorPoint();
        VectorPoint multiples = new VectorPoint();
        for (int firstWindow = 0; firstWindow < windowCount; firstWindow += LANES) {
            for (int lane = 0; lane < LANES; lane++) {
                point.saveLane(lane, saved);
                point.doubleRepeatedly(windowBits);
            }
            units.restoreLanes(saved);
            VectorPoint.Addend addend = units.prepareAddend();
            multiples.setIdentity();
            for (int multiple = 0; multiple < multipleCount; multiple++) {
                points.storePoints(firstWindow * multipleCount + multiple, multipleCount, multiples);
                multiples.addPoint(addend);
            }
        }
    }

    /** Returns the table of a public key, or null if {@code key} is not on the curve. */
    public static @Nullable FixedPointTable createForKey(Encoding key) {
        VectorPoint point = PointDecoder.createPoint(key);
        return point == null ? null : new FixedPointTable(point, COMPACT_WINDOW_BITS);
    }

    /** Returns the reference in {@link #points} to the share of one {@code window} of the scalar in {@code scalarWords}. */
    int getReference(long[] scalarWords, int window) {
        int digit = Scalars.getDigit(scalarWords, 0, window * windowBits, windowBits);
        return PointTable.getReference(window * multipleCount + Math.abs(digit), digit);
    }
}
