package org.signonce.gateway.http;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** The texts that a merchant has stored in the ledger: order references, refund IDs and the digests of payouts. */
record MerchantNotes(LedgerClient ledger, SettlementService settlements) {
    static final String ORDER_REFERENCE = "order_reference";

    /** The first word of a subject. The ledger hashes subjects, so they need only be distinct. Payouts use 3. */
    private static final int TAP_TAG = 1;

    private static final int REFUND_TAG = 2;

    /** The notes that one page needs. */
    record Texts(Map<Hash, String> textsBySubject) {
        @Nullable
        String findOrderReference(Spend spend) {
            return textsBySubject.get(createTapSubject(spend.paymentId()));
        }

        /** A refund of an SDK has a number as its ID, and no note. */
        @Nullable
        String findRefundId(PaymentEvent event) {
            Long nonce = event.refundNonce();
            return nonce == null
                    ? null
                    : textsBySubject.getOrDefault(createRefundSubject(nonce), Long.toUnsignedString(nonce));
        }
    }

    static Hash createTapSubject(PaymentId paymentId) {
        return new Hash(TAP_TAG, paymentId.terminalId(), paymentId.nonceHigh(), paymentId.nonceLow());
    }

    static Hash createRefundSubject(long nonce) {
        return new Hash(REFUND_TAG, nonce, 0, 0);
    }

    /** Runs {@code onStored} once {@code note} is durable, or sends an error: {@code conflict} if another text is stored. */
    void storeNote(Exchange exchange, Operation.AddNote note, ApiError conflict, Runnable onStored) {
        settlements.addNote(note, AccountHandlers.forwardFailure(exchange, decision -> {
            if (decision.outcome() == Outcome.APPLIED) {
                onStored.run();
            } else {
                exchange.sendError(
                        decision.outcome() == Outcome.ALREADY_REGISTERED
                                ? conflict
                                : ApiError.ofRefusal(RefusalCode.REVERSAL_KEY_UNREGISTERED));
            }
        }));
    }

    /** Reads the order references of {@code spends} and of {@code events}, and the refund IDs of the latter. */
    void fetchTexts(
            Exchange exchange,
            PublicKey merchant,
            List<Spend> spends,
            Collection<PaymentEvent> events,
            Consumer<Texts> callback) {
        List<Hash> subjects = new ArrayList<>();
        spends.forEach(spend -> subjects.add(createTapSubject(spend.paymentId())));
        for (PaymentEvent event : events) {
            subjects.add(createTapSubject(event.spend().paymentId()));
            if (event.refundNonce() != null) {
                subjects.add(createRefundSubject(event.refundNonce()));
            }
        }
        ledger.getMerchantQueries().getNotes(merchant, subjects, AccountHandlers.forwardFailure(exchange, texts -> {
            Map<Hash, String> textsBySubject = new TreeMap<>();
            for (int index = 0; index < texts.size(); index++) {
                if (!texts.get(index).isEmpty()) {
                    textsBySubject.put(subjects.get(index), texts.get(index));
                }
            }
            callback.accept(new Texts(textsBySubject));
        }));
    }
}
