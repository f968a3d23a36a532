package org.signonce.client.wallet;

import org.signonce.protocol.api.ledger.OwnerRestriction;

/** A wallet operation that was refused and moved no value. */
public final class WalletException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** The names are stable. */
    public enum Code {
        /** The spendable funds, or for a top-up the account balance, are below the amount. */
        INSUFFICIENT_FUNDS,
        /** The funds suffice, but not within 8 locks of one committee. Maintenance merges locks. */
        FRAGMENTED_FUNDS,
        /** The payment ID was already paid: with another merchant or amount, or too long ago to repeat the payment. Also a request ID that was used with other arguments. */
        PAYMENT_ID_REUSED,
        /** The ledger or a gateway refused for good. */
        REFUSED,
        /** No committee both takes new locks and answers with a quorum. A later attempt may succeed; a payout of a list needs a new request ID. */
        NO_COMMITTEE,
        /** The funds suffice, but are in locks that expired while the wallet was offline. {@link Balance#waits} says when they return. */
        AWAITING_RECLAIM,
        /** The wallet gives no consent to this offline invoice: its settings forbid any, or no lock with the funds lasts long enough. */
        CONSENT_REFUSED,
        /** The bank reference has redeemed another amount. */
        REFERENCE_REUSED,
        /** The network's compliance key has frozen the wallet. Its money stays, and can pay again after an unfreeze and a refresh. */
        FROZEN,
        /** The wallet's recovery key has moved its money to another key. This key never pays again. */
        RECOVERED
    }

    private final Code code;

    public WalletException(Code code, String message) {
        super(message);
        this.code = code;
    }

    public Code getCode() {
        return code;
    }

    /** Returns the refusal of a wallet under {@code restriction}, which must be restricted. */
    public static WalletException ofRestriction(OwnerRestriction restriction) {
        return new WalletException(restriction.isRecovered() ? Code.RECOVERED : Code.FROZEN, restriction.describe());
    }
}
