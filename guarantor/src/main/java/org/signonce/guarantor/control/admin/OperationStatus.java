package org.signonce.guarantor.control.admin;

import org.signonce.protocol.KeyRange;

/**
 * A running or recent reconfiguration.
 *
 * @param detail the current step while running, or the reason for a failure
 * @param pauseMillis how long the keys were sealed, once activated
 */
public record OperationStatus(
        String id, OperationKind kind, KeyRange range, State state, String detail, long copiedLocks, long pauseMillis) {
    /** The state of a reconfiguration. */
    public enum State {
        RUNNING,
        ACTIVATED,
        FAILED
    }
}
