package org.signonce.runtime.simulated;

import org.jspecify.annotations.Nullable;

/** A violated invariant, an unexpected halt or a timeout. The message names the seed that reproduces it. */
public final class SimulationFailure extends AssertionError {
    private static final long serialVersionUID = 1L;

    SimulationFailure(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
