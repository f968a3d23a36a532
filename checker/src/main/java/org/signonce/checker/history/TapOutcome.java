package org.signonce.checker.history;

/** The terminal's final decision on a tap. Histories store the ordinal. */
public enum TapOutcome {
    /** The gate opened, however late. */
    ACCEPTED,
    REFUSED,
    TIMED_OUT,
    /** The shopper left or the terminal crashed before a decision. */
    ABORTED,
    /** A spend to a new lock that timed out; it may still be confirmed. */
    PENDING
}
