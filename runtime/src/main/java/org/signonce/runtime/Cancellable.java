package org.signonce.runtime;

/** A handle to a scheduled task. */
@FunctionalInterface
public interface Cancellable {
    /** A handle with nothing to cancel, for use as an initial value. */
    Cancellable NONE = () -> {};

    /** Prevents the task from running. Has no effect if the task has run or is already cancelled. */
    void cancel();
}
