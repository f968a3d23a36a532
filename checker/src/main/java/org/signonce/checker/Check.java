package org.signonce.checker;

import java.util.Locale;

/** Every way in which a history can fail, with the promise that it breaks. */
enum Check {
    DOUBLE_SIGNATURE("P1"),
    PROBE_SIGNED("P1"),

    DOUBLE_CERTIFICATE("P2"),
    EVIDENCE_MISSING("P2"),
    EVIDENCE_LATE("P2"),
    EVIDENCE_FALSE("P2"),

    TIMELY_SPEND_UNSETTLED("P3"),
    TIMELY_SPEND_DISPLACED("P3"),
    RECLAIM_EARLY("P3"),
    RECEIPT_LOST("P3"),
    RELEASE_UNJUSTIFIED("P3"),

    INVALID_PAYMENT_ACCEPTED("P4"),
    ACCEPTED_WITHOUT_QUORUM("P4"),
    FAILED_TAP_CHARGED("P4"),
    FAILED_TAP_STRANDED("P4"),
    FAILED_TAP_RETURNED_LATE("P4"),
    RACED_COINS_STRANDED("P4"),
    ACCEPTED_TAP_NOT_PAID("P4"),
    ACCEPTED_PAYMENT_REFUSED("P4"),
    REVERSAL_LOST("P4"),
    RECLAIM_LATE("P4"),
    RECLAIM_AMOUNT("P4"),

    ACCEPTED_PAYMENT_UNPAID("P5"),
    SETTLED_COINS_ACCEPTED("P5"),
    REVERSED_SPEND_ACCEPTED("P5"),
    CONVICTED_VOTE_ACCEPTED("P5"),
    REVOKED_VOTE_ACCEPTED("P5"),
    REVOCATION_UNAUTHORIZED("P5"),

    DEFERRED_TAP_UNPAID("deferred"),
    DEFERRED_REPORT_FALSE("deferred"),
    DOUBLE_SPEND_MISREPORTED("deferred"),

    COMMITTEE_BELOW_POLICY("bonds"),
    LOCK_ABOVE_LIMIT("bonds"),
    BOND_MISMATCH("bonds"),
    PARTIAL_PAYMENT_MISMATCH("bonds"),
    CLAIM_RANK("bonds"),
    CLAIM_SHARE("bonds"),
    CLAIM_WINDOW("bonds"),

    PAYMENT_NOT_RESERVED("reserves"),
    RESERVE_MOVED("reserves"),
    REFUND_UNFUNDED("reserves"),

    HOLD_CLOSED_TWICE("holds"),
    HOLD_MISMATCH("holds"),
    CAPTURE_MISMATCH("holds"),
    HOLD_EXPIRED_EARLY("holds"),
    HOLD_EXPIRED_LATE("holds"),
    ACQUIRER_CHANGED("acquirers"),
    ROTATION_UNAUTHORIZED("acquirers"),
    MINTED_TWICE("bank"),
    MINT_UNAUTHORIZED("bank"),
    MINT_CAP_EXCEEDED("bank"),
    REDEEMED_TWICE("bank"),
    RECOVERY_UNAUTHORIZED("owners"),
    FREEZE_UNAUTHORIZED("owners"),
    RESTRICTED_OWNER_PAID("owners"),
    RESTRICTED_OWNER_DEBITED("owners"),
    RESTRICTED_OWNER_GOT_LOCK("owners"),
    RECALL_INCOMPLETE("owners"),
    RECOVERY_MISDIRECTED("owners"),
    RECOVERY_INCOMPLETE("owners"),
    DEBT_EVADED("owners"),
    FROZEN_MONEY_MOVED("owners"),
    INVALID_REQUEST_ACCEPTED("validity"),

    ACCEPTED_TWICE("exactly_once"),
    SETTLED_TWICE("exactly_once"),
    RANGE_PAID_TWICE("exactly_once"),
    SETTLED_INVALID_SPEND("exactly_once"),
    LOCK_CREATED_TWICE("exactly_once"),
    OPERATION_REPEATED("exactly_once"),
    REFUND_MISMATCH("exactly_once"),
    CLAIM_MISMATCH("exactly_once"),

    VALUE_NOT_CONSERVED("conservation"),
    TOTALS_MISMATCH("conservation"),
    CREDIT_MISMATCH("conservation"),
    NEGATIVE_BALANCE("conservation"),
    RETURNS_OVERDRAWN("conservation"),
    UNCONFIRMED_LOCK_SPENT("confirmation"),
    LOCK_NOT_CERTIFIED("confirmation"),

    BROKEN_CHAIN("hash_chain"),
    CONTENT_MISMATCH("hash_chain");

    private final String promise;

    Check(String promise) {
        this.promise = promise;
    }

    String getPromise() {
        return promise;
    }

    String getCode() {
        return name().toLowerCase(Locale.ROOT);
    }
}
