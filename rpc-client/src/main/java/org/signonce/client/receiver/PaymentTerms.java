package org.signonce.client.receiver;

import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Validation;

/** What a receiver asked the payer for. The caller uses each {@code paymentId} once. */
public record PaymentTerms(Payee payee, long amount, PaymentId paymentId) {
    /** Checks that {@code spend} pays exactly these terms. */
    public Validation checkSpend(Spend spend) {
        if (!spend.payee().equals(payee)) {
            return Validation.ofRefusal(RefusalCode.WRONG_PAYEE);
        }
        if (spend.amount() != amount) {
            return Validation.ofRefusal(RefusalCode.WRONG_AMOUNT);
        }
        return Validation.require(spend.paymentId().equals(paymentId), RefusalCode.WRONG_PAYMENT_ID);
    }
}
