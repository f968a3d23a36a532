package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;
import static org.signonce.ed25519.VectorField.add;
import static org.signonce.ed25519.VectorField.allocate;
import static org.signonce.ed25519.VectorField.multiply;
import static org.signonce.ed25519.VectorField.square;
import static org.signonce.ed25519.VectorField.subtract;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** Decompresses one point per lane, as in RFC 8032, section 5.1.3. Not thread-safe. */
final class PointDecoder {
    private static final double[] D = FieldLanes.createConstant(VectorPoint.CURVE_D);
    private static final double[] SQRT_MINUS_ONE =
            FieldLanes.createConstant(BigInteger.TWO.modPow(FieldLanes.MODULUS.shiftRight(2), FieldLanes.MODULUS));

    private final double[] numerator = allocate();
    private final double[] denominator = allocate();
    private final double[] base = allocate();
    private final double[] first = allocate();
    private final double[] second = allocate();
    private final double[] third = allocate();

    /**
     * Decodes one encoding per lane, each with a y below the modulus. Returns the bit mask of the lanes that are not on the
     * curve, or whose element of {@code xHints} is wrong; those lanes of {@code result} hold arbitrary field elements. The
     * hints are used only if every lane has one.
     */
    int decode(Encoding[] encodings, @Nullable Encoding[] xHints, VectorPoint result) {
        boolean hasHints = true;
        for (int lane = 0; lane < LANES; lane++) {
            FieldLanes.set(result.y, lane, encodings[lane]);
            Encoding xHint = xHints[lane];
            if (xHint == null) {
                hasHints = false;
            } else {
                FieldLanes.set(result.x, lane, xHint);
            }
        }
        int invalidLanes = solveForX(result.x, result.y, hasHints);
        for (int lane = 0; lane < LANES; lane++) {
            boolean expectedOdd = (encodings[lane].word3() & 0x80) != 0;
            if (FieldLanes.isOdd(result.x, lane) != expectedOdd) {
                FieldLanes.negate(result.x, lane);
                invalidLanes |= FieldLanes.isZero(result.x, lane) ? 1 << lane : 0;
            }
        }
        result.completeAffine();
        return invalidLanes;
    }

    /** Solves x^2 = (y^2 - 1) / (d y^2 + 1) and returns the mask of the lanes in which the candidate gives no solution. */
    private int solveForX(double[] x, double[] y, boolean hasCandidate) {
        square(first, y);
        subtract(numerator, first, VectorPoint.ONE);
        multiply(denominator, first, D);
        add(denominator, denominator, VectorPoint.ONE);
        if (!hasCandidate) {
            multiply(base, numerator, denominator);
            raiseToRootExponent(x);
            multiply(x, x, numerator);
        }

        square(first, x);
        multiply(first, first, denominator);
        add(second, first, numerator);
        subtract(first, first, numerator);
        multiply(third, x, SQRT_MINUS_ONE);
        int invalidLanes = 0;
        for (int lane = 0; lane < LANES; lane++) {
            if (FieldLanes.isZero(first, lane)) {
                continue;
            }
            FieldLanes.copy(x, third, lane);
            invalidLanes |= FieldLanes.isZero(second, lane) ? 0 : 1 << lane;
        }
        return invalidLanes;
    }

    /** Computes base^(2^252 - 3). Each comment gives the n for which the line's result is base^(2^n - 1). */
    private void raiseToRootExponent(double[] result) {
        squareThenMultiply(first, base, 1, base); // 2
        squareThenMultiply(second, first, 2, first); // 4
        squareThenMultiply(first, second, 1, base); // 5
        squareThenMultiply(second, first, 5, first); // 10
        squareThenMultiply(first, second, 10, second); // 20
        squareThenMultiply(third, first, 20, first); // 40
        squareThenMultiply(first, third, 10, second); // 50
        squareThenMultiply(second, first, 50, first); // 100
        squareThenMultiply(third, second, 100, second); // 200
        squareThenMultiply(second, third, 50, first); // 250
        squareThenMultiply(result, second, 2, base);
    }

    /** {@code result} must not alias {@code factor}. */
    private void squareThenMultiply(double[] result, double[] value, int squaringCount, double[] factor) {
        square(result, value);
        for (int index = 1; index < squaringCount; index++) {
            square(result, result);
        }
        multiply(result, result, factor);
    }
}
