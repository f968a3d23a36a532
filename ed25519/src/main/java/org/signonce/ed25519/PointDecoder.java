package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;
import static org.signonce.ed25519.VectorField.add;
import static org.signonce.ed25519.VectorField.addAndSubtract;
import static org.signonce.ed25519.VectorField.allocate;
import static org.signonce.ed25519.VectorField.multiply;
import static org.signonce.ed25519.VectorField.square;
import static org.signonce.ed25519.VectorField.subtract;

import java.math.BigInteger;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decompresses one point per lane, as in RFC 8032, section 5.1.3. Not thread-safe. */
final class PointDecoder {
    private static final Encoding BASE_POINT =
            Encoding.parseHex("5866666666666666666666666666666666666666666666666666666666666666");
    private static final double[] SQRT_MINUS_ONE =
            FieldLanes.createConstant(BigInteger.TWO.modPow(FieldLanes.MODULUS.shiftRight(2), FieldLanes.MODULUS));

    private final FieldPowers powers = new FieldPowers();
    private final double[] numerator = allocate();
    private final double[] denominator = allocate();
    private final double[] base = allocate();
    private final double[] first = allocate();
    private final double[] second = allocate();
    private final double[] third = allocate();

    private final boolean[] expectedOdd = new boolean[LANES];
    private int nonCanonicalLanes;
    private boolean hasHints = true;

    /** The result of {@link #decode}. */
    final VectorPoint point = new VectorPoint();

    /** Returns the point with {@code encoding} in every lane, or null if there is none. */
    static @Nullable VectorPoint createPoint(Encoding encoding) {
        PointDecoder decoder = new PointDecoder();
        return decoder.decodeInAllLanes(encoding) ? decoder.point : null;
    }

    static VectorPoint createBasePoint() {
        return Objects.requireNonNull(createPoint(BASE_POINT));
    }

    /** Returns whether {@code encoding} is valid. */
    boolean decodeInAllLanes(Encoding encoding) {
        for (int lane = 0; lane < LANES; lane++) {
            setLane(lane, encoding, null);
        }
        return decode() == 0;
    }

    /** Sets one lane's input. The hints save the square root if all lanes have a correct one, and never change a result. */
    void setLane(int lane, Encoding encoding, @Nullable Encoding xHint) {
        FieldLanes.set(point.y, lane, encoding);
        expectedOdd[lane] = (encoding.word3() & 0x80) != 0;
        nonCanonicalLanes |= PointEncodings.isCanonical(encoding) ? 0 : 1 << lane;
        if (xHint == null) {
            hasHints = false;
        } else {
            FieldLanes.set(point.x, lane, xHint);
        }
    }

    /**
     * Decodes after {@link #setLane} for every lane. Returns the mask of the lanes whose encoding is not canonical or not
     * on the curve; those lanes of {@link #point} hold arbitrary field elements.
     */
    int decode() {
        // The curve equation is x^2 = (y^2 - 1) / (d y^2 + 1).
        square(first, point.y);
        subtract(numerator, first, VectorPoint.ONE);
        multiply(denominator, first, VectorPoint.D);
        add(denominator, denominator, VectorPoint.ONE);
        int invalidLanes = nonCanonicalLanes;
        if (!hasHints || selectRoots() != 0) {
            multiply(base, numerator, denominator);
            powers.raiseToRootExponent(point.x, base);
            multiply(point.x, point.x, numerator);
            invalidLanes |= selectRoots();
        }
        invalidLanes |= selectSigns();
        point.completeAffine();
        nonCanonicalLanes = 0;
        hasHints = true;
        return invalidLanes;
    }

    Encoding getX(int lane) {
        return FieldLanes.encode(point.x, lane);
    }

    /** Keeps each x or multiplies it by sqrt(-1). Returns the mask of the lanes in which neither solves the equation. */
    private int selectRoots() {
        square(first, point.x);
        multiply(first, first, denominator);
        addAndSubtract(second, first, first, numerator);
        // Multiplying by 1 restores magnitude 1.
        multiply(first, first, VectorPoint.ONE);
        multiply(second, second, VectorPoint.ONE);
        multiply(third, point.x, SQRT_MINUS_ONE);
        int invalidLanes = 0;
        for (int lane = 0; lane < LANES; lane++) {
            if (!FieldLanes.isZero(first, lane)) {
                FieldLanes.copy(point.x, third, lane);
                invalidLanes |= FieldLanes.isZero(second, lane) ? 0 : 1 << lane;
            }
        }
        return invalidLanes;
    }

    /** Returns the mask of the lanes that encode a negative zero. */
    private int selectSigns() {
        int invalidLanes = 0;
        for (int lane = 0; lane < LANES; lane++) {
            if (FieldLanes.isOdd(point.x, lane) != expectedOdd[lane]) {
                FieldLanes.negate(point.x, lane);
                invalidLanes |= FieldLanes.isZero(point.x, lane) ? 1 << lane : 0;
            }
        }
        return invalidLanes;
    }
}
