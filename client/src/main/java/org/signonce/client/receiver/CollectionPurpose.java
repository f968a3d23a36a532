package org.signonce.client.receiver;

/** Why certificates are collected, which decides whose votes count and when a request is refused. */
public enum CollectionPurpose {
    /** To accept payments: convicted operators do not count, and a refusal comes as soon as a quorum is impossible. */
    ACCEPTANCE,
    /**
     * To return the money of reversed spends: every vote that the ledger honours counts, and a retryable refusal waits
     * for all answers, so that a quorum that can never form is recognized.
     */
    COMPLETION
}
