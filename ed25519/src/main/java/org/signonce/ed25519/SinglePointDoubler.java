package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;
import static org.signonce.ed25519.VectorField.MIXED_LANES;
import static org.signonce.ed25519.VectorField.allocate;
import static org.signonce.ed25519.VectorField.mixLanes;

/**
 * Doubles one point with its coordinates X, Y, Z and T in four lanes, which takes two vector multiplications instead of seven.
 * The formulas and magnitudes are those of {@link VectorPoint#doubleRepeatedly}. Not thread-safe.
 */
final class SinglePointDoubler {
    /** From X, Y, Z and T to the values that are squared: X, Y, Z and X + Y. */
    private static final double[] SQUARED_VALUES =
            createMatrix(new int[][] {{1, 0, 0, 0}, {0, 1, 0, 0}, {0, 0, 1, 0}, {1, 1, 0, 0}});

    // The terms of the formulas, as sums of those four squares.
    private static final int[] E = {1, 1, 0, -1};
    private static final int[] F = {1, -1, 2, 0};
    private static final int[] G = {1, -1, 0, 0};
    private static final int[] H = {1, 1, 0, 0};
    private static final double[] LEFT_FACTORS = createMatrix(new int[][] {E, G, F, E});
    private static final double[] RIGHT_FACTORS = createMatrix(new int[][] {F, H, G, H});

    private final double[] coordinates = allocate();
    private final double[] left = allocate();
    private final double[] right = allocate();

    private static double[] createMatrix(int[][] coefficientsByLane) {
        double[] matrix = new double[MIXED_LANES * LANES];
        for (int lane = 0; lane < Math.min(MIXED_LANES, LANES); lane++) {
            for (int sourceLane = 0; sourceLane < MIXED_LANES; sourceLane++) {
                matrix[sourceLane * LANES + lane] = coefficientsByLane[lane][sourceLane];
            }
        }
        return matrix;
    }

    /** Multiplies lane 0 of {@code point} by 2^{@code doublingCount}. The other lanes may or may not be multiplied. */
    void doubleFirstLane(VectorPoint point, int doublingCount) {
        if (LANES < MIXED_LANES) {
            point.doubleRepeatedly(doublingCount);
            return;
        }
        for (int offset = 0; offset < coordinates.length; offset += LANES) {
            coordinates[offset] = point.x[offset];
            coordinates[offset + 1] = point.y[offset];
            coordinates[offset + 2] = point.z[offset];
            coordinates[offset + 3] = point.t[offset];
        }
        for (int remaining = doublingCount; remaining > 0; remaining--) {
            mixLanes(left, coordinates, SQUARED_VALUES);
            VectorField.square(coordinates, left);
            mixLanes(left, coordinates, LEFT_FACTORS);
            mixLanes(right, coordinates, RIGHT_FACTORS);
            VectorField.multiply(coordinates, left, right);
        }
        for (int offset = 0; offset < coordinates.length; offset += LANES) {
            point.x[offset] = coordinates[offset];
            point.y[offset] = coordinates[offset + 1];
            point.z[offset] = coordinates[offset + 2];
            point.t[offset] = coordinates[offset + 3];
        }
    }
}
