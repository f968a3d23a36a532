package org.signonce.gateway.http;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** The JSON form of a payment event. */
record EventView(
        String eventId,
        String type,
        long height,
        String ledgerTime,
        PublicKey merchant,
        long amount,
        Hash spendId,
        String paymentId,
        @Nullable String orderReference,
        @Nullable Long tipAmount,
        @Nullable String refundId) {
    static EventView of(LedgerRouting routing, PaymentEvent event, MerchantNotes.Texts texts) {
        PaymentEvent.Position position = event.position();
        Spend spend = event.spend();
        return new EventView(
                position.height() + "-" + routing.getSpendPartition(spend) + "-" + position.blockIndex() + "-"
                        + position.eventIndex(),
                formatKind(event.kind()),
                position.height(),
                SettlementReport.formatBatchTime(routing.directory().parameters(), position.height()),
                spend.payee().key(),
                event.amount(),
                spend.id(),
                spend.paymentId().toString(),
                texts.findOrderReference(spend),
                texts.findTipAmount(
                        spend, event.kind() == PaymentEvent.Kind.CAPTURED ? event.amount() : spend.amount()),
                texts.findRefundId(event));
    }

    static String formatKind(PaymentEvent.Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }
}
