package org.signonce.runtime.simulated;

/** Unwinds the stack of a process that crashes between two disk operations. */
public final class SimulatedCrash extends Error {
    private static final long serialVersionUID = 1L;

    SimulatedCrash() {
        super("simulated crash", null, false, false);
    }
}
