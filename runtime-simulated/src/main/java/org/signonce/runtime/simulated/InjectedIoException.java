package org.signonce.runtime.simulated;

import java.io.IOException;

/** An I/O error that a test injected. A halt with this cause is expected and does not fail the simulation. */
public final class InjectedIoException extends IOException {
    private static final long serialVersionUID = 1L;

    InjectedIoException(String message) {
        super(message);
    }
}
