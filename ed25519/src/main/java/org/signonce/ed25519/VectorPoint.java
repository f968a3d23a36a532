package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.add;
import static org.signonce.ed25519.VectorField.allocate;
import static org.signonce.ed25519.VectorField.copy;
import static org.signonce.ed25519.VectorField.multiply;
import static org.signonce.ed25519.VectorField.square;
import static org.signonce.ed25519.VectorField.subtract;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * One Edwards25519 point per lane, in extended coordinates of magnitude 1. The formulas and their variable names are those
 * of RFC 8032, section 5.1.4; they are complete, so they have no exceptional inputs.
 */
final class VectorPoint {
    static final BigInteger CURVE_D =
            BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(FieldLanes.MODULUS));
    static final double[] ONE = FieldLanes.createConstant(BigInteger.ONE);
    private static final double[] TWICE_D = FieldLanes.createConstant(CURVE_D.shiftLeft(1));

    /** A point prepared as the second operand of an addition: Y + X, Y - X, 2Z and 2dT, of magnitude at most 2. */
    record Addend(double[] sum, double[] difference, double[] twiceZ, double[] scaledT) {
        Addend() {
            this(allocate(), allocate(), allocate(), allocate());
        }
    }

    final double[] x = allocate();
    final double[] y = allocate();
    final double[] z = allocate();
    final double[] t = allocate();

    private final double[] e = allocate();
    private final double[] f = allocate();
    private final double[] g = allocate();
    private final double[] h = allocate();

    void setIdentity() {
        Arrays.fill(x, 0);
        Arrays.fill(t, 0);
        copy(y, ONE);
        copy(z, ONE);
    }

    /** Completes the point after {@link #x} and {@link #y} were set to affine coordinates. */
    void completeAffine() {
        copy(z, ONE);
        multiply(t, x, y);
    }

    void prepareAddend(Addend result) {
        add(result.sum, y, x);
        subtract(result.difference, y, x);
        add(result.twiceZ, z, z);
        multiply(result.scaledT, t, TWICE_D);
    }

    void copyLane(int lane, VectorPoint source, int sourceLane) {
        for (int offset = 0; offset < x.length; offset += VectorField.LANES) {
            x[offset + lane] = source.x[offset + sourceLane];
            y[offset + lane] = source.y[offset + sourceLane];
            z[offset + lane] = source.z[offset + sourceLane];
            t[offset + lane] = source.t[offset + sourceLane];
        }
    }

    void addPoint(Addend other) {
        multiply(z, z, other.twiceZ);
        completeAddition(other);
    }

    /** Adds a point with Z = 1, without reading its {@code twiceZ}. */
    void addAffinePoint(Addend other) {
        add(z, z, z);
        completeAddition(other);
    }

    /** {@link #z} holds twice the product of both Z, of magnitude at most 2. */
    private void completeAddition(Addend other) {
        subtract(e, y, x);
        add(h, y, x);
        multiply(x, e, other.difference);
        multiply(y, h, other.sum);
        multiply(t, t, other.scaledT);
        subtract(e, y, x);
        add(h, y, x);
        subtract(f, z, t);
        add(g, z, t);
        multiplyTerms(true);
    }

    /** Multiplies by 2^{@code doublingCount}. */
    void doubleRepeatedly(int doublingCount) {
        for (int remaining = doublingCount; remaining > 0; remaining--) {
            add(e, x, y);
            square(x, x);
            square(y, y);
            square(z, z);
            square(e, e);
            add(h, x, y);
            subtract(g, x, y);
            subtract(e, h, e);
            add(f, z, z);
            add(f, f, g);
            // The magnitudes are 3 for e and 4 for f. A doubling does not read t.
            multiplyTerms(remaining == 1);
        }
    }

    private void multiplyTerms(boolean needsT) {
        multiply(x, e, f);
        multiply(y, g, h);
        multiply(z, f, g);
        if (needsT) {
            multiply(t, e, h);
        }
    }

    boolean isIdentity(int lane) {
        subtract(e, y, z);
        return FieldLanes.isZero(x, lane) && FieldLanes.isZero(e, lane) && !FieldLanes.isZero(z, lane);
    }
}
