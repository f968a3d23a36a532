package org.signonce.checker.history;

/** What an offline terminal has reported about a tap. A deferred tap without a later event counts as collected. Histories store the ordinal. */
public enum DeferredEvent {
    /** It has deferred the tap of an owner who has one wallet and keeps its consents. */
    DEFERRED_HONEST,
    DEFERRED_CHEATING,
    /** At the end of the run it lists the tap as neither collected nor lost. */
    PENDING,
    LOST,
    /** It has a proof of a double spend for the tap, whose signatures verify. */
    PROVEN
}
