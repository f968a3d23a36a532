package org.signonce.gateway.http;

import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.RedemptionQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;

/** Submits and finds the redemptions that a merchant has signed with its account key. The ledger decides each one alone. */
record RedemptionHandler(NetworkParameters parameters, LedgerClient ledger, MerchantLimiter limiter) {
    private static final ApiError NOT_FOUND = new ApiError(
            404, "reference_not_found", "this merchant has no redemption with this reference", "reference", false);

    /** @param repeated null in a lookup */
    private record RedemptionView(
            Hash id,
            String reference,
            long amount,
            long height,
            String ledgerTime,
            @Nullable Boolean repeated) {}

    Consumer<Exchange> prepareRedemption(ApiRequest request) {
        PublicKey merchant = request.requireMerchant();
        Parameters body = request.parseBody(List.of("reference", "amount", "nonce", "signature"));
        var redemption = new Operation.Redeem(body.parseString("reference", BankReference::new), body.getAmount());
        long nonce = body.parseString("nonce", RedemptionHandler::parseNonce);
        Signature signature = body.parseString(
                "signature",
                hex -> Codec.of(Signature::readFrom)
                        .decode(parameters.networkId(), HexFormat.of().parseHex(hex)));
        SignedOperation signed =
                SignedOperation.attachSignature(parameters.networkId(), merchant, nonce, redemption, signature);
        return limiter.limitAction(
                merchant,
                exchange -> ledger.submitOperation(
                        signed,
                        AccountHandlers.forwardFailure(
                                exchange, decision -> sendDecision(exchange, signed, redemption, decision.outcome()))));
    }

    Consumer<Exchange> prepareLookup(ApiRequest request) {
        PublicKey merchant = request.requireMerchant();
        BankReference reference = request.parseTextQuery("reference").parseString("reference", BankReference::new);
        return limiter.limitAction(
                merchant, exchange -> sendRedemption(exchange, new RedemptionQuery(merchant, reference), null));
    }

    private static Long parseNonce(String hex) {
        if (!hex.matches("\\p{XDigit}{16}")) {
            throw new IllegalArgumentException("expected 16 hexadecimal digits");
        }
        return HexFormat.fromHexDigitsToLong(hex);
    }

    private void sendDecision(Exchange exchange, SignedOperation signed, Operation.Redeem redemption, Outcome outcome) {
        if (!outcome.isRefusal()) {
            sendRedemption(
                    exchange,
                    new RedemptionQuery(signed.signer(), redemption.reference()),
                    outcome == Outcome.ALREADY_APPLIED);
        } else if (outcome == Outcome.INVALID_SIGNATURE) {
            exchange.sendError(ApiError.ofInvalidParameter(
                    "signature", "must be that of %s by the merchant's key".formatted(signed.id())));
        } else {
            Consumer<String> onMessage = message -> exchange.sendError(new ApiError(
                    409,
                    outcome == Outcome.UNAUTHORIZED ? "account_restricted" : outcome.getExternalName(),
                    "nothing was redeemed: %s. This signed request stays refused".formatted(message),
                    outcome == Outcome.REFERENCE_REUSED ? "reference" : "amount",
                    false));
            ledger.getBankQueries()
                    .describeRefusal(
                            signed.signer(), redemption, outcome, AccountHandlers.forwardFailure(exchange, onMessage));
        }
    }

    private void sendRedemption(Exchange exchange, RedemptionQuery query, @Nullable Boolean isRepeated) {
        Consumer<SupplyChange> onFound = change -> exchange.sendJson(new RedemptionView(
                change.operationId(),
                query.reference().text(),
                change.amount(),
                change.height(),
                SettlementReport.formatBatchTime(parameters, change.height()),
                isRepeated));
        ledger.getBankQueries()
                .findRedemption(
                        query,
                        AccountHandlers.forwardFailure(
                                exchange,
                                found -> found.ifPresentOrElse(onFound, () -> exchange.sendError(NOT_FOUND))));
    }
}
