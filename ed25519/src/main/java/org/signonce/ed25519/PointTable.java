package org.signonce.ed25519;

import static org.signonce.ed25519.RowTranspose.loadRows;
import static org.signonce.ed25519.RowTranspose.storeRow;
import static org.signonce.ed25519.VectorField.LANES;

import org.jspecify.annotations.Nullable;

/** Points as addends, stored so that any lane can load any point or its negation. Threads may share a table that they only read. */
final class PointTable {
    /** Y + X, Y - X, T and -T. Negation swaps the rows within both pairs. */
    private static final int ROW_BITS = 2;

    private final double[] rows;

    /** Null in a table of affine points. */
    private final double @Nullable [] zRows;

    private PointTable(int capacity, double @Nullable [] zRows) {
        this.rows = RowTranspose.allocateTable(capacity << ROW_BITS);
        this.zRows = zRows;
    }

    /** Returns a table for points with Z = 1, whose addition saves one multiplication. */
    static PointTable createAffine(int capacity) {
        return new PointTable(capacity, null);
    }

    static PointTable createProjective(int capacity) {
        return new PointTable(capacity, RowTranspose.allocateTable(capacity));
    }

    /** Returns the reference to the point at {@code index}, negated if {@code sign} is negative. */
    static int getReference(int index, int sign) {
        return index << ROW_BITS | sign >>> 31;
    }

    /** Stores each lane of {@code point} at {@code firstIndex + lane * stride}. */
    void storePoints(int firstIndex, int stride, VectorPoint point) {
        VectorPoint.Addend addend = zRows == null ? point.prepareAffineAddend() : point.prepareAddend();
        for (int lane = 0; lane < LANES; lane++) {
            int index = firstIndex + lane * stride;
            int row = index << ROW_BITS;
            storeRow(rows, row, addend.sum(), lane, 1);
            storeRow(rows, row + 1, addend.difference(), lane, 1);
            storeRow(rows, row + 2, addend.scaledT(), lane, 1);
            storeRow(rows, row + 3, addend.scaledT(), lane, -1);
            if (zRows != null) {
                storeRow(zRows, index, addend.twiceZ(), lane, 1);
            }
        }
    }

    /** Adds the point that {@code references[start + lane]} names to each lane of {@code total}. */
    void addPoints(VectorPoint total, int[] references, int start) {
        VectorPoint.Addend addend = total.addend;
        loadRows(addend.sum(), rows, references, start, 0, 0);
        loadRows(addend.difference(), rows, references, start, 1, 0);
        loadRows(addend.scaledT(), rows, references, start, 2, 0);
        if (zRows == null) {
            total.addAffinePoint(addend);
        } else {
            loadRows(addend.twiceZ(), zRows, references, start, 0, ROW_BITS);
            total.addPoint(addend);
        }
    }
}
