package org.signonce.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.StatusRequest;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** Looks up, reverses and refunds single payments. */
final class SettlementHandlers {
    private static final Domain REFUND_ID_DOMAIN = new Domain("gateway/refund-id");
    private static final int MAX_REFUND_ID_LENGTH = 255;
    private static final List<String> REVERSAL_FIELDS = List.of("payment", "payment_id");

    private final NetworkId networkId;
    private final SettlementService settlements;

    private record RefundView(
            String refundId, Hash spendId, long amount, String status, long refundedAmount, long owedAmount) {}

    SettlementHandlers(NetworkId networkId, SettlementService settlements) {
        this.networkId = networkId;
        this.settlements = settlements;
    }

    Consumer<Exchange> prepareLookup(ApiRequest request) {
        Spend spend = PaymentView.parseId(networkId, request.pathId());
        var query = new StatusRequest(request.credential(), spend);
        return exchange -> settlements.getPaymentStatuses(
                List.of(query),
                outcomes ->
                        sendOutcome(exchange, outcomes.getFirst(), outcome -> PaymentView.ofStatus(spend, outcome)));
    }

    /** Takes the wallet's bytes instead of an ID, because a terminal must also reverse a payment that got no response. */
    Consumer<Exchange> prepareReversal(ApiRequest request) {
        NamedReversal reversal = parseReversal(request, request.parseBody(REVERSAL_FIELDS), /* awaitsFinality= */ true);
        return exchange -> settlements.reverseTaps(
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
        return exchange -> settlements.reverseTaps(List.copyOf(reversals.values()), outcomes -> {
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
        request.requireMerchant();
        Spend spend = PaymentView.parseId(networkId, request.pathId());
        Parameters fields = request.parseBody(List.of("refund_id", "amount"));
        String refundId = fields.parseString("refund_id", text -> {
            Arguments.requireInRange("its length", text.codePointCount(0, text.length()), 1, MAX_REFUND_ID_LENGTH);
            if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
                throw new IllegalArgumentException("it has an unpaired surrogate");
            }
            return text;
        });
        long nonce = networkId
                .hash(REFUND_ID_DOMAIN, refundId.getBytes(StandardCharsets.UTF_8))
                .word0();
        var refund =
                new RefundRequest(request.credential(), spend, nonce, fields.getInteger("amount", 1, Long.MAX_VALUE));
        return exchange -> settlements.refundPayments(
                List.of(refund),
                outcomes -> sendOutcome(
                        exchange,
                        outcomes.getFirst(),
                        outcome -> new RefundView(
                                refundId,
                                spend.id(),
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
