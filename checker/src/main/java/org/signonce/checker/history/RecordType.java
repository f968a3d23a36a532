package org.signonce.checker.history;

/** The first byte of a history record is the ordinal of its type, so new types go at the end. */
public enum RecordType {
    TAP,
    VOTE,
    PROBE,
    CERTIFICATE,
    SPEND_RECEIPT,
    REVERSAL_RECEIPT,
    REFUND,
    RECLAIM_RECEIPT,
    EVIDENCE,
    EQUIVOCATOR,
    LEDGER_HEADER,
    LEDGER_PAGE,
    INVALID_REQUEST,
    SEAL,
    OUTAGE,
    SUBMISSION,
    FINAL_REVERSAL,
    GATEWAY_CONVICTION,
    LEDGER_OUTAGE,
    TERMINAL_REFUSAL,
    REFUSED_RETRY,
    DENIAL_EVIDENCE,
    CAPTURE,
    DEFERRED_TAP
}
