package org.signonce.ed25519;

import static org.signonce.ed25519.VectorField.allocate;
import static org.signonce.ed25519.VectorField.multiply;
import static org.signonce.ed25519.VectorField.square;

/** The fixed exponentiations of the field. A result must not alias its base. Not thread-safe. */
final class FieldPowers {
    private final double[] first = allocate();
    private final double[] second = allocate();
    private final double[] third = allocate();

    /** Computes base^(2^255 - 21), which is (base^(2^252 - 3))^8 * base^3. */
    void invert(double[] result, double[] base) {
        raiseToRootExponent(result, base);
        squareThenMultiply(result, result, 2, base);
        squareThenMultiply(result, result, 1, base);
    }

    /** Computes base^(2^252 - 3). Each comment gives the n for which the line's result is base^(2^n - 1). */
    void raiseToRootExponent(double[] result, double[] base) {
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
    private static void squareThenMultiply(double[] result, double[] value, int squaringCount, double[] factor) {
        square(result, value);
        for (int index = 1; index < squaringCount; index++) {
            square(result, result);
        }
        multiply(result, result, factor);
    }
}
