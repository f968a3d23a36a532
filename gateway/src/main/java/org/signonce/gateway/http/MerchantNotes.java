package org.signonce.gateway.http;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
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

/** The texts that a merchant has stored in the ledger: order references, tips, refund IDs and payouts. */
record MerchantNotes(LedgerClient ledger, SettlementService settlements) {
    static final String ORDER_REFERENCE = "order_reference";
    static final String TIP_AMOUNT = "tip_amount";

    /** The lowest byte of a subject's first word. The ledger hashes subjects, so they need only be distinct. Payouts use 3, 14 and 22. */
    private static final int TAP_TAG = 1;

    private static final int REFUND_TAG = 2;
    private static final int TIP_TAG = 6;
    private static final Pattern TIP_TEXT = Pattern.compile("[0-9]{1,18}");

    /** The notes that one page needs. */
    record Texts(Map<Hash, String> textsBySubject) {
        /** Adds the ledger's answer to a query for {@code subjects}, and returns this object. */
        Texts addAll(List<Hash> subjects, List<String> texts) {
            for (int index = 0; index < texts.size(); index++) {
                if (!texts.get(index).isEmpty()) {
                    textsBySubject.put(subjects.get(index), texts.get(index));
                }
            }
            return this;
        }

        @Nullable
        Long findTipAmount(Spend spend) {
            String text = textsBySubject.get(createTipSubject(spend.paymentId(), spend.amount()));
            return text != null && TIP_TEXT.matcher(text).matches() && Long.parseLong(text) <= spend.amount()
                    ? Long.valueOf(text)
                    : null;
        }

        /** Returns the part of {@code paidAmount} that is a tip. A capture or a claim can pay less than the spend's amount. */
        @Nullable
        Long findTipAmount(Spend spend, long paidAmount) {
            Long tipAmount = findTipAmount(spend);
            return tipAmount == null ? null : Long.valueOf(Math.min(tipAmount, paidAmount));
        }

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

    static Operation.AddNote createTipNote(PublicKey merchant, PaymentId paymentId, long amount, long tipAmount) {
        return new Operation.AddNote(merchant, createTipSubject(paymentId, amount), Long.toString(tipAmount));
    }

    /** It includes the amount, because a shopper can settle another spend under the same payment ID. */
    private static Hash createTipSubject(PaymentId paymentId, long amount) {
        return new Hash(
                amount << Byte.SIZE | TIP_TAG, paymentId.terminalId(), paymentId.nonceHigh(), paymentId.nonceLow());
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

    /** Reads the notes that {@link #listSubjects} names. */
    void fetchTexts(
            Exchange exchange,
            PublicKey merchant,
            List<Spend> spends,
            Collection<PaymentEvent> events,
            Consumer<Texts> callback) {
        fetchTexts(exchange, merchant, listSubjects(spends, events), callback);
    }

    void fetchTexts(Exchange exchange, PublicKey merchant, List<Hash> subjects, Consumer<Texts> callback) {
        ledger.getMerchantQueries()
                .getNotes(
                        merchant,
                        subjects,
                        AccountHandlers.forwardFailure(
                                exchange,
                                texts -> callback.accept(new Texts(new HashMap<>()).addAll(subjects, texts))));
    }

    /** Returns the subjects of the order references and tips of {@code spends} and {@code events}, and of the latter's refund IDs. */
    static List<Hash> listSubjects(List<Spend> spends, Collection<PaymentEvent> events) {
        List<Hash> subjects = new ArrayList<>();
        Consumer<Spend> addTap = spend -> {
            subjects.add(createTapSubject(spend.paymentId()));
            subjects.add(createTipSubject(spend.paymentId(), spend.amount()));
        };
        spends.forEach(addTap);
        for (PaymentEvent event : events) {
            addTap.accept(event.spend());
            if (event.refundNonce() != null) {
                subjects.add(createRefundSubject(event.refundNonce()));
            }
        }
        return subjects;
    }
}
