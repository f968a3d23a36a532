package org.signonce.gateway.http;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.InvisibleCharacters;
import org.signonce.protocol.api.ledger.PaymentEvent;

/**
 * The rule for a new {@code payout_id} or {@code refund_id}: it must not look like another one, or stand for several. An ID
 * that an earlier version has stored stays valid, because refusing its repetition would invite a second payment.
 */
final class MerchantIds {
    private MerchantIds() {}

    /** Returns the error for {@code id} if it is new, or null if it is valid in any case. */
    static @Nullable ApiError findError(String name, String id) {
        String defect = id.indexOf('\uFFFD') >= 0
                ? "has the replacement character U+FFFD, which stands for any undecodable byte"
                : InvisibleCharacters.describeFirst(id).orElse(null);
        return defect == null ? null : ApiError.ofInvalidParameter(name, defect);
    }

    /**
     * Returns whether {@code event} may be the refund of {@code amount} with {@code nonce}. The ledger reports no hashed nonce from before
     * rules version 3, but still recognizes its repetition.
     */
    static boolean mayBeRefund(PaymentEvent event, long nonce, long amount) {
        Long storedNonce = event.refundNonce();
        return storedNonce == null
                ? event.kind() == PaymentEvent.Kind.REFUNDED && event.amount() == amount
                : storedNonce == nonce;
    }
}
