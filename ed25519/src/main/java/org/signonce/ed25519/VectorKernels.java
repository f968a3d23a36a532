package org.signonce.ed25519;

import java.util.List;

/** Calls each method that uses the Vector API, so that a process can have them compiled before it runs the code around them. */
public final class VectorKernels {
    private final double[] first = VectorField.allocate();
    private final double[] second = VectorField.allocate();
    private final double[] table = RowTranspose.allocateTable(1);
    private final int[] references = new int[VectorField.LANES];

    public List<Runnable> getKernels() {
        return List.of(
                () -> VectorField.add(first, first, second),
                () -> VectorField.subtract(first, first, second),
                () -> VectorField.addAndSubtract(first, second, first, second),
                () -> {
                    VectorField.multiply(first, first, second);
                    VectorField.square(first, first);
                },
                () -> {
                    if (VectorField.LANES >= VectorField.MIXED_LANES) {
                        VectorField.mixLanes(first, first, second);
                    }
                },
                () -> RowTranspose.loadRows(first, table, references, 0, 0, 0));
    }
}
