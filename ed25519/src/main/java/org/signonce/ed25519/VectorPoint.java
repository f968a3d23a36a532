package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.LANES;
import static org.signonce.ed25519.VectorField.LIMBS;
import static org.signonce.ed25519.VectorField.add;
import static org.signonce.ed25519.VectorField.addAndSubtract;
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
    static final double[] D = FieldLanes.createConstant(CURVE_D);
    private static final double[] TWICE_D = FieldLanes.createConstant(CURVE_D.shiftLeft(1));
    private static final double[] HALF = FieldLanes.createConstant(BigInteger.TWO.modInverse(FieldLanes.MODULUS));
    private static final int COFACTOR_BITS = 3;
    private static final int ELEMENT_LENGTH = LIMBS * LANES;

    /** The length of an array for {@link #saveLane}. */
    static final int SAVED_LENGTH = 4 * ELEMENT_LENGTH;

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

    /** A buffer for this point as an addend, or for a point that is about to be added to it. */
    final Addend addend = new Addend();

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

    Addend prepareAddend() {
        addAndSubtract(addend.sum, addend.difference, y, x);
        add(addend.twiceZ, z, z);
        multiply(addend.scaledT, t, TWICE_D);
        return addend;
    }

    /** Requires Z = 1. The result is scaled so that its {@code twiceZ} is 1, and that element is not written. */
    Addend prepareAffineAddend() {
        addAndSubtract(h, e, y, x);
        multiply(addend.sum, h, HALF);
        multiply(addend.difference, e, HALF);
        multiply(addend.scaledT, t, D);
        return addend;
    }

    void copyLane(int lane, VectorPoint source, int sourceLane) {
        for (int offset = 0; offset < ELEMENT_LENGTH; offset += LANES) {
            x[offset + lane] = source.x[offset + sourceLane];
            y[offset + lane] = source.y[offset + sourceLane];
            z[offset + lane] = source.z[offset + sourceLane];
            t[offset + lane] = source.t[offset + sourceLane];
        }
    }

    /** Copies one lane's coordinates to the same lane of {@code saved}. */
    void saveLane(int lane, double[] saved) {
        for (int offset = 0; offset < ELEMENT_LENGTH; offset += LANES) {
            saved[offset + lane] = x[offset + lane];
            saved[ELEMENT_LENGTH + offset + lane] = y[offset + lane];
            saved[2 * ELEMENT_LENGTH + offset + lane] = z[offset + lane];
            saved[3 * ELEMENT_LENGTH + offset + lane] = t[offset + lane];
        }
    }

    void restoreLanes(double[] saved) {
        System.arraycopy(saved, 0, x, 0, ELEMENT_LENGTH);
        System.arraycopy(saved, ELEMENT_LENGTH, y, 0, ELEMENT_LENGTH);
        System.arraycopy(saved, 2 * ELEMENT_LENGTH, z, 0, ELEMENT_LENGTH);
        System.arraycopy(saved, 3 * ELEMENT_LENGTH, t, 0, ELEMENT_LENGTH);
    }

    void addPoint(Addend other) {
        multiply(z, z, other.twiceZ);
        addAffinePoint(other);
    }

    /** Adds a point whose {@code twiceZ} is 1, without reading that element. */
    void addAffinePoint(Addend other) {
        addAndSubtract(h, e, y, x);
        multiply(y, h, other.sum);
        multiply(x, e, other.difference);
        multiply(t, t, other.scaledT);
        addAndSubtract(h, e, y, x);
        addAndSubtract(g, f, z, t);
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
            addAndSubtract(h, g, x, y);
            add(f, z, z);
            subtract(e, h, e);
            add(f, f, g);
            // The magnitudes are 3 for e and 4 for f. A doubling does not read t.
            multiplyTerms(remaining == 1);
        }
    }

    private void multiplyTerms(boolean needsT) {
        if (needsT) {
            multiply(t, e, h);
        }
        multiply(y, g, h);
        multiply(x, e, f);
        multiply(z, f, g);
    }

    /** Leaves the sum of all lanes in lane 0, and overwrites {@code buffer}. */
    void sumLanes(VectorPoint buffer) {
        for (int width = LANES / 2; width > 0; width /= 2) {
            for (int lane = 0; lane < width; lane++) {
                buffer.copyLane(lane, this, width + lane);
            }
            addPoint(buffer.prepareAddend());
        }
    }

    /** Multiplies by the cofactor, and returns the mask of the lanes that then hold the identity. */
    int getSmallOrderLanes() {
        doubleRepeatedly(COFACTOR_BITS);
        subtract(e, y, z);
        multiply(e, e, ONE);
        int lanes = 0;
        for (int lane = 0; lane < LANES; lane++) {
            if (FieldLanes.isZero(x, lane) && FieldLanes.isZero(e, lane) && !FieldLanes.isZero(z, lane)) {
                lanes |= 1 << lane;
            }
        }
        return lanes;
    }
}
