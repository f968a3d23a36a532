package org.signonce.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.client.ledger.PaymentHistory;
import org.signonce.gateway.lane.ReversalForwarder;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.SpendText;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.api.ledger.RefundIds;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/** Looks up, reverses and refunds single payments. */
final class SettlementHandlers {
    private static final ApiError REFERENCE_EXISTS = new ApiError(
            409,
            "order_reference_exists",
            "this payment_id has another order_reference, which cannot be changed",
            MerchantNotes.ORDER_REFERENCE,
            false);
    private static final ApiError TIP_EXISTS = new ApiError(
            409,
            "tip_exists",
            "this payment_id has another tip_amount, which cannot be changed",
            MerchantNotes.TIP_AMOUNT,
            false);
    private static final int MAX_LOOKUPS = 1024;
    private static final List<String> REVERSAL_FIELDS = List.of("payment", "payment_id");

    private final NetworkId networkId;
    private final SettlementService settlements;
    private final ReversalForwarder reversalForwarder;
    private final MerchantNotes notes;
    private final MerchantLimiter lookupLimiter = new MerchantLimiter(MAX_LOOKUPS, MAX_LOOKUPS / 2);

    @FunctionalInterface
    private interface PaymentAction {
        void run(Exchange exchange, Spend spend, List<PaymentEvent> events);
    }

    private record RefundView(
            String refundId, Hash spendId, long amount, String status, long refundedAmount, long owedAmount) {}

    SettlementHandlers(NetworkId networkId, MerchantNotes notes, ReversalForwarder reversalForwarder) {
        this.reversalForwarder = reversalForwarder;
        this.networkId = networkId;
        this.notes = notes;
        settlements = notes.settlements();
    }

    Consumer<Exchange> prepareLookup(ApiRequest request) {
        return lookupLimiter.limitAction(
                request.credential().merchant(),
                resolvePayment(request, ApiError.PAYMENT_NOT_FOUND, (exchange, spend, events) -> {
                    if (settlements.isVisible(request.credential(), spend)) {
                        notes.ledger()
                                .getSpendDetails(
                                        spend,
                                        AccountHandlers.forwardFailure(
                                                exchange, details -> sendPayment(exchange, spend, details, events)));
                    } else {
                        exchange.sendError(ApiError.PAYMENT_NOT_FOUND);
                    }
                }));
    }

    private void sendPayment(Exchange exchange, Spend spend, SpendDetails details, List<PaymentEvent> events) {
        LedgerRouting routing = notes.ledger().getRouting();
        Decision decision = details.status().certificate() != null
                ? details.status().certificate()
                : details.status().reversal();
        Long height = decision == null ? null : Long.valueOf(decision.height());
        notes.fetchTexts(exchange, spend.payee().key(), List.of(spend), events, texts -> {
            List<EventView> views = events.isEmpty()
                    ? null
                    : new PaymentHistory(events)
                            .listDistinctEvents().stream()
                                    .map(event -> EventView.of(routing, event, texts))
                                    .toList();
            sendOutcome(
                    exchange,
                    SettlementService.translateDetails(spend, details),
                    _ -> PaymentView.ofDetails(routing.directory().parameters(), spend, details, height, texts, views));
        });
    }

    /** An {@code id} holds its spend, and has no events because it needs no index. The ledger resolves the other two IDs. */
    private Consumer<Exchange> resolvePayment(ApiRequest request, ApiError notFoundError, PaymentAction action) {
        if (request.pathId().startsWith(SpendText.PREFIX)) {
            Spend spend = PaymentView.parseId(networkId, request.pathId());
            return exchange -> action.run(exchange, spend, List.of());
        }
        PaymentQuery query;
        try {
            query = PaymentQuery.parseId(request.credential().merchant(), request.pathId());
        } catch (IllegalArgumentException exception) {
            throw ApiException.ofInvalidParameter("id", "is invalid: " + exception.getMessage());
        }
        return exchange -> settlements.findPayment(request.credential(), query, result -> {
            switch (result) {
                case CallResult.Success<PaymentHistory>(PaymentHistory found) ->
                    action.run(exchange, found.getSpend(), found.events());
                case CallResult.Failure<PaymentHistory> failure ->
                    exchange.sendError(
                            failure.code() == ErrorCode.NOT_FOUND ? notFoundError : ApiError.ofLookupFailure(failure));
            }
        });
    }

    Consumer<Exchange> prepareOrderReference(ApiRequest request) {
        Parameters fields = request.parseBody(List.of("payment_id", MerchantNotes.ORDER_REFERENCE));
        PaymentId paymentId = parseOwnPaymentId(request, fields);
        var note = new Operation.AddNote(
                request.credential().merchant(),
                MerchantNotes.createTapSubject(paymentId),
                fields.getText(MerchantNotes.ORDER_REFERENCE));
        var view = Map.of("payment_id", paymentId.toString(), MerchantNotes.ORDER_REFERENCE, note.text());
        return exchange -> notes.storeNote(exchange, note, REFERENCE_EXISTS, () -> exchange.sendJson(view));
    }

    /** The ledger may not have the payment yet, so the request states the amount that bounds the tip. */
    Consumer<Exchange> prepareTip(ApiRequest request) {
        Parameters fields = request.parseBody(List.of("payment_id", "amount", MerchantNotes.TIP_AMOUNT));
        PaymentId paymentId = parseOwnPaymentId(request, fields);
        long amount = fields.getAmount();
        long tipAmount = fields.getInteger(MerchantNotes.TIP_AMOUNT, 0, amount);
        Operation.AddNote note =
                MerchantNotes.createTipNote(request.credential().merchant(), paymentId, amount, tipAmount);
        var view = Map.of("payment_id", paymentId.toString(), "amount", amount, MerchantNotes.TIP_AMOUNT, tipAmount);
        return exchange -> notes.storeNote(exchange, note, TIP_EXISTS, () -> exchange.sendJson(view));
    }

    private static PaymentId parseOwnPaymentId(ApiRequest request, Parameters fields) {
        PaymentId paymentId = fields.parseString("payment_id", PaymentId::parse);
        if (!request.credential().isMerchantWide() && request.credential().terminalId() != paymentId.terminalId()) {
            throw new ApiException(ApiError.MERCHANT_KEY_REQUIRED);
        }
        return paymentId;
    }

    /** Takes the wallet's bytes instead of an ID, because a terminal must also reverse a payment that got no response. */
    Consumer<Exchange> prepareReversal(ApiRequest request) {
        NamedReversal reversal = parseReversal(request, request.parseBody(REVERSAL_FIELDS), /* awaitsFinality= */ true);
        return exchange -> reversalForwarder.reverseTaps(
                List.of(reversal),
                outcomes -> sendOutcome(exchange, outcomes.getFirst(), outcome -> createView(reversal, outcome)));
    }

    /** Answers with the ledger's receipts and does not await finality, so a terminal clears a backlog in one round trip. */
    Consumer<Exchange> prepareReversalBatch(ApiRequest request) {
        JsonNode items =
                request.parseBody(List.of("reversals")).getArray("reversals", SubmissionHandlers.MAX_BATCH_SIZE);
        Object[] results = new Object[items.size()];
        Map<Integer, NamedReversal> reversals = SubmissionHandlers.parseItems(
                items,
                results,
                item -> parseReversal(request, new Parameters(item, REVERSAL_FIELDS), /* awaitsFinality= */ false));
        return exchange -> reversalForwarder.reverseTaps(List.copyOf(reversals.values()), outcomes -> {
            Iterator<SettlementOutcome> remaining = outcomes.iterator();
            reversals.forEach((index, reversal) -> {
                SettlementOutcome outcome = remaining.next();
                ApiError error = findError(outcome);
                results[index] = error == null ? Map.of("payment", createView(reversal, outcome)) : error.toJson();
            });
            exchange.sendJson(Map.of("results", results));
        });
    }

    private NamedReversal parseReversal(ApiRequest request, Parameters fields, boolean awaitsFinality) {
        Payment payment = SubmissionHandlers.parsePayment(networkId, fields);
        if (!fields.hasField("payment_id")) {
            throw new ApiException(ApiError.PAYMENT_ID_REQUIRED);
        }
        return new NamedReversal(
                SubmissionHandlers.requireNamedTap(payment, fields),
                new ReversalRequest(request.credential(), payment),
                awaitsFinality);
    }

    private static PaymentView createView(NamedReversal reversal, SettlementOutcome outcome) {
        return PaymentView.ofStatus(reversal.request().signedSpend().spend(), outcome);
    }

    Consumer<Exchange> prepareRefund(ApiRequest request) {
        PublicKey merchant = request.requireMerchant();
        Parameters fields = request.parseBody(List.of("refund_id", "amount"));
        String refundId = fields.getText("refund_id");
        long amount = fields.getAmount();
        // The certificate of an accepted payment may still be in an outbox.
        return resolvePayment(
                request,
                ApiError.ofRefusal(RefusalCode.NOT_SETTLED),
                (exchange, spend, _) -> resolveNonce(exchange, request, spend, refundId, amount, nonce -> {
                    var refund = new RefundRequest(request.credential(), spend, nonce, amount);
                    notes.storeNote(
                            exchange,
                            new Operation.AddNote(merchant, MerchantNotes.createRefundSubject(nonce), refundId),
                            ApiError.ofRefusal(RefusalCode.REFUND_ID_REUSED),
                            () -> submitRefund(exchange, refundId, refund));
                }));
    }

    /** A number is sent as such only to a partition that also finds an earlier refund under the hash of its text. */
    private void resolveNonce(
            Exchange exchange, ApiRequest request, Spend spend, String refundId, long amount, LongConsumer callback) {
        long hash = RefundIds.hashText(networkId, refundId);
        ApiError idError = MerchantIds.findError("refund_id", refundId);
        if (idError != null) {
            var query = new PaymentQuery(
                    request.requireMerchant(), List.of(spend.id()), List.of(), /* includesCertificates= */ false);
            notes.ledger().getMerchantQueries().findPayments(query, AccountHandlers.forwardFailure(exchange, found -> {
                if (found.stream()
                        .flatMap(payment -> payment.events().stream())
                        .anyMatch(event -> MerchantIds.mayBeRefund(event, hash, amount))) {
                    settlements.probeRefundId(request.credential(), spend, hash, outcome -> {
                        if (outcome.refusal() == RefusalCode.REFUND_ID_REUSED) {
                            callback.accept(hash);
                        } else if (outcome.refusal() == RefusalCode.REFUND_LIMIT_EXCEEDED) {
                            exchange.sendError(idError);
                        } else {
                            exchange.sendError(Objects.requireNonNull(findError(outcome)));
                        }
                    });
                } else {
                    exchange.sendError(idError);
                }
            }));
            return;
        }
        Long number = RefundIds.parseNumber(refundId);
        if (number == null) {
            callback.accept(hash);
            return;
        }
        int partition = notes.ledger().getRouting().getSpendPartition(spend);
        notes.ledger()
                .getPolicy(
                        partition,
                        AccountHandlers.forwardFailure(
                                exchange,
                                policy -> callback.accept(
                                        policy.rulesVersion() >= RefundIds.ALIAS_RULES_VERSION ? number : hash)));
    }

    private void submitRefund(Exchange exchange, String refundId, RefundRequest refund) {
        settlements.refundPayments(
                List.of(refund),
                outcomes -> sendOutcome(
                        exchange,
                        outcomes.getFirst(),
                        outcome -> new RefundView(
                                refundId,
                                refund.spend().id(),
                                refund.amount(),
                                PaymentView.formatState(outcome),
                                outcome.refundedAmount(),
                                outcome.owedAmount())));
    }

    private static void sendOutcome(
            Exchange exchange, SettlementOutcome outcome, Function<SettlementOutcome, Object> view) {
        ApiError error = findError(outcome);
        if (error == null) {
            exchange.sendJson(view.apply(outcome));
        } else {
            exchange.sendError(error);
        }
    }

    /** A payment of another merchant or terminal gets the same answer as one that does not exist. */
    private static @Nullable ApiError findError(SettlementOutcome outcome) {
        RefusalCode refusal = outcome.refusal();
        if (refusal == RefusalCode.WRONG_PAYEE
                || refusal == RefusalCode.WRONG_PAYMENT_ID
                || outcome.state() == SettlementOutcome.State.UNKNOWN) {
            return ApiError.PAYMENT_NOT_FOUND;
        }
        return refusal == null ? null : ApiError.ofRefusal(refusal);
    }
}
