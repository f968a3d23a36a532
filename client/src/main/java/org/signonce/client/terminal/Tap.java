package org.signonce.client.terminal;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.dispatch.PaymentDispatcher;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;

/** One invoice of one terminal. Its payment ID is fresh, and the first payment or an abort consumes it. */
public final class Tap {
    /** The part of a tap that exists from the logging of its intent until its outcome is decided. */
    static final class Attempt {
        final Payment payment;
        final long deadlineMillis;
        final Consumer<TapResult> callback;
        final long submitNanos;
        long sendNanos;
        long intentId;

        PaymentDispatcher.@Nullable Dispatch dispatch;

        Attempt(Payment payment, long submitNanos, long deadlineMillis, Consumer<TapResult> callback) {
            this.payment = payment;
            this.submitNanos = submitNanos;
            this.deadlineMillis = deadlineMillis;
            this.callback = callback;
        }
    }

    final GatewayCredential credential;
    private final Invoice invoice;
    boolean consumed;

    @Nullable
    Spend incrementedHold;

    @Nullable
    Attempt attempt;

    Tap(GatewayCredential credential, Invoice invoice) {
        this.credential = credential;
        this.invoice = invoice;
    }

    /**
     * Returns the tap that {@code spend} pays, for a process that ended without its result. Submit the same payment again only
     * while the terminal has no pending reversal, and the ledger none of this spend.
     */
    public static Tap resume(GatewayCredential credential, Spend spend) {
        return new Tap(credential, new Invoice(credential.merchant(), spend.amount(), spend.paymentId()));
    }

    public GatewayCredential getCredential() {
        return credential;
    }

    /** Returns what the wallet must pay. Thread-safe. */
    public Invoice getInvoice() {
        return invoice;
    }

    /** Returns why {@code spend} does not pay this tap, or null if it does. */
    @Nullable
    RefusalCode checkSpend(Spend spend) {
        if (consumed || !spend.paymentId().equals(invoice.paymentId())) {
            return RefusalCode.WRONG_PAYMENT_ID;
        }
        if (!spend.payee().equals(new Payee.Account(invoice.merchant()))) {
            return RefusalCode.WRONG_PAYEE;
        }
        if (incrementedHold != null && !Capture.isIncrement(incrementedHold, spend)) {
            return RefusalCode.WRONG_WALLET;
        }
        return spend.amount() == invoice.amount() ? null : RefusalCode.WRONG_AMOUNT;
    }
}
