package org.signonce.guarantor.reconfiguration;

/** How far a reconfiguration is. {@code copiedLockCount} sums over new members and counts a changed lock again. */
public record ReconfigurationProgress(Step step, long copiedLockCount) {
    /** The steps, in order. The parents do not sign from {@code SEAL} on. */
    public enum Step {
        PRECOPY,
        SEAL,
        COPY,
        INSTALL,
        ACTIVATE
    }
}
