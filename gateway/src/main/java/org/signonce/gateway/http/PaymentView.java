package org.signonce.gateway.http;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.SpendText;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * The JSON form of a payment. Its {@code id} is the encoded spend, so any gateway can act on it without an index.
 * The three optional amounts are those of {@link SettlementOutcome}, and are absent from the answer to a submission.
 */
record PaymentView(
        String id,
        Hash spendId,
        String paymentId,
        long amount,
        String status,
        @Nullable Long paidAmount,
        @Nullable Long refundedAmount,
        @Nullable Long owedAmount,
        @Nullable String orderReference,
        @Nullable Long tipAmount,
        @Nullable Long height,
        @Nullable String ledgerTime,
        @Nullable List<EventView> events,
        @Nullable HoldView hold) {
    static PaymentView ofAccepted(Spend spend, @Nullable String orderReference, @Nullable Long tipAmount) {
        return new PaymentView(
                formatId(spend),
                spend.id(),
                spend.paymentId().toString(),
                spend.amount(),
                "accepted",
                null,
                null,
                null,
                orderReference,
                tipAmount,
                null,
                null,
                null,
                HoldView.ofSpend(spend));
    }

    static PaymentView ofStatus(Spend spend, SettlementOutcome outcome) {
        return new PaymentView(
                formatId(spend),
                spend.id(),
                spend.paymentId().toString(),
                spend.amount(),
                formatState(outcome),
                outcome.paidAmount(),
                outcome.refundedAmount(),
                outcome.owedAmount(),
                null,
                null,
                null,
                null,
                null,
                HoldView.ofSpend(spend));
    }

    /** {@code height} is that of the batch which dates the payment, or null if the ledger has no decision on it. */
    static PaymentView ofDetails(
            NetworkParameters parameters,
            Spend spend,
            SpendDetails details,
            @Nullable Long height,
            MerchantNotes.Texts texts,
            @Nullable List<EventView> events) {
        PaymentView view = ofStatus(spend, SettlementService.translateDetails(spend, details));
        return new PaymentView(
                view.id,
                view.spendId,
                view.paymentId,
                view.amount,
                view.status,
                view.paidAmount,
                view.refundedAmount,
                view.owedAmount,
                texts.findOrderReference(spend),
                texts.findTipAmount(spend),
                height,
                height == null ? null : SettlementReport.formatBatchTime(parameters, height),
                events,
                HoldView.ofDetails(parameters, spend, details));
    }

    static String formatId(Spend spend) {
        return SpendText.formatSpend(spend);
    }

    /** Returns the spend that {@code id} encodes, or throws {@link ApiException}. */
    static Spend parseId(NetworkId networkId, String id) {
        try {
            return SpendText.parseSpend(networkId, id);
        } catch (IllegalArgumentException exception) {
            throw ApiException.ofInvalidParameter("id", "is invalid: " + exception.getMessage());
        }
    }

    static String formatState(SettlementOutcome outcome) {
        return outcome.state().name().toLowerCase(Locale.ROOT);
    }
}
