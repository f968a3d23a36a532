package org.signonce.client.receiver;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;

/** What a receiver asked the payer for. The caller uses each {@code paymentId} once. */
public record PaymentTerms(Payee payee, long amount, PaymentId paymentId) {
    /** Returns null if {@code spend} pays exactly these terms. */
    public @Nullable RefusalCode checkSpend(Spend spend) {
        if (!spend.payee().equals(payee)) {
            return RefusalCode.WRONG_PAYEE;
        }
        if (spend.amount() != amount) {
            return RefusalCode.WRONG_AMOUNT;
        }
        return spend.paymentId().equals(paymentId) ? null : RefusalCode.WRONG_PAYMENT_ID;
    }
}
