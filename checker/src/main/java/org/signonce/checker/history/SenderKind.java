package org.signonce.checker.history;

/** What the load generator knows about the sender of a tap. Histories store the ordinal. */
public enum SenderKind {
    /** A wallet that never signs conflicting spends. */
    HONEST,
    /** An owner whose spend is valid by itself but may conflict with another or be near the fallback time. */
    CHEATING,
    /** The payment is forged, replayed or not the one that the terminal requested, so acceptance is a violation. */
    INVALID
}
