package org.signonce.gateway.http;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The JSON form of what a hold has in addition to a payment.
 *
 * @param owner the key by which an exit gate finds the hold
 * @param expiryTime the ledger time at which an open hold expires, or at which an expired one did
 * @param returnedAmount what a closed hold has returned to the owner, without refunds
 */
record HoldView(
        PublicKey owner,
        int durationSeconds,
        @Nullable String expiryTime,
        @Nullable Long returnedAmount) {
    /** Returns null for a purchase. */
    static @Nullable HoldView ofSpend(Spend spend) {
        return spend.isHold() ? new HoldView(spend.owner(), spend.paymentId().getHoldSeconds(), null, null) : null;
    }

    /** Returns null for a purchase. */
    static @Nullable HoldView ofDetails(NetworkParameters parameters, Spend spend, SpendDetails details) {
        HoldState state = HoldState.findState(spend, details);
        if (state == null) {
            return ofSpend(spend);
        }
        return new HoldView(
                spend.owner(),
                spend.paymentId().getHoldSeconds(),
                state == HoldState.OPEN || state == HoldState.EXPIRED
                        ? SettlementReport.formatBatchTime(parameters, details.reservedUntilHeight())
                        : null,
                details.returnedAmount());
    }
}
