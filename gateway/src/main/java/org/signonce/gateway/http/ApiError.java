package org.signonce.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AcquirerKey;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.CallResult;

/**
 * The error object of the HTTP API.
 *
 * @param param the offending field, query parameter or header, if there is one
 * @param retryable whether the same request may succeed later
 * @param reason for {@code pending}, the refusal that ended the attempt, if there was one
 */
record ApiError(
        int status,
        String code,
        String message,
        @Nullable String param,
        boolean retryable,
        @Nullable String allowedMethods,
        @Nullable RefusalCode reason) {
    static final ApiError UNAUTHENTICATED = new ApiError(
            401,
            "unauthenticated",
            "the Authorization header must be 'Bearer' and a valid API key",
            "Authorization",
            false);
    static final ApiError MERCHANT_KEY_REQUIRED = new ApiError(
            403,
            "merchant_key_required",
            "this request needs the merchant's API key, not a terminal's",
            "Authorization",
            false);
    static final ApiError NO_ACQUIRER_ROUTE = new ApiError(
            403,
            "merchant_key_required",
            "this request needs the API key of a merchant or a terminal, not the acquirer's",
            "Authorization",
            false);
    static final ApiError ACQUIRER_KEY_REQUIRED = new ApiError(
            403, "acquirer_key_required", "this request needs an API key of the acquirer", "Authorization", false);
    static final ApiError PAYMENT_NOT_FOUND =
            new ApiError(404, "payment_not_found", "the ledger holds no such payment for this API key", "id", false);
    /** Retryable, so that a terminal that was written without this field keeps its reversal until it is upgraded. */
    static final ApiError PAYMENT_ID_REQUIRED = new ApiError(
            409,
            "payment_id_required",
            "nothing was reversed; repeat the request with the payment_id that the terminal issued for this tap",
            "payment_id",
            true);

    static final ApiError TIMED_OUT = new ApiError(
            504, "timed_out", "no quorum arrived within timeout_millis; retry or reverse the payment", null, true);
    static final ApiError OVERLOADED = ofRefusal(RefusalCode.OVERLOADED);
    static final ApiError INTERNAL = new ApiError(500, "internal_error", "the gateway failed; see its log", null, true);

    ApiError(int status, String code, String message, @Nullable String param, boolean retryable) {
        this(status, code, message, param, retryable, null, null);
    }

    static ApiError ofPending(@Nullable RefusalCode reason) {
        String message = "the payment is not accepted but may still settle; retry or reverse it"
                + (reason == null ? "" : ". This attempt failed because " + reason.getDescription());
        return new ApiError(504, "pending", message, null, true, null, reason);
    }

    static ApiError ofInvalidParameter(String param, String requirement) {
        return new ApiError(400, "invalid_parameter", param + " " + requirement, param, false);
    }

    static ApiError ofMissingScope(Set<AcquirerKey.Scope> scopes) {
        String names = scopes.stream().map(AcquirerKey.Scope::toString).collect(Collectors.joining(" or "));
        return new ApiError(
                403, "scope_required", "this request needs a key with the scope " + names, "Authorization", false);
    }

    static ApiError ofUnavailable(String message) {
        return new ApiError(503, "unavailable", message, null, true);
    }

    static ApiError ofMalformedRequest(String message) {
        return new ApiError(400, "malformed_request", message, null, false);
    }

    static ApiError ofLedgerFailure(CallResult.Failure<?> failure) {
        if (failure.code() == ErrorCode.FORBIDDEN) {
            return ofRefusal(RefusalCode.REVERSAL_KEY_UNREGISTERED);
        }
        return new ApiError(503, "unavailable", "a ledger partition did not answer: " + failure.code(), null, true);
    }

    static ApiError ofLookupFailure(CallResult.Failure<?> failure) {
        if (failure.code() == ErrorCode.FAILED_PRECONDITION) {
            return new ApiError(409, "payment_id_ambiguous", failure.message(), "id", false);
        }
        if (failure.code() == ErrorCode.UNAUTHENTICATED) {
            return UNAUTHENTICATED;
        }
        return failure.code() == ErrorCode.NOT_FOUND ? PAYMENT_NOT_FOUND : ofLedgerFailure(failure);
    }

    static ApiError ofWrongMethod(String allowedMethods) {
        return new ApiError(
                405, "method_not_allowed", "this path allows " + allowedMethods, null, false, allowedMethods, null);
    }

    static ApiError ofRefusal(RefusalCode refusal) {
        if (refusal == RefusalCode.UNAUTHENTICATED) {
            return UNAUTHENTICATED;
        }
        int status = switch (refusal) {
            case NOT_SETTLED, REVERSAL_KEY_UNREGISTERED, REFUND_LIMIT_EXCEEDED, REFUND_ID_REUSED, INSUFFICIENT_FUNDS ->
                409;
            default -> refusal.isRetryable() ? 503 : 402;
        };
        String param = switch (refusal) {
            case WRONG_AMOUNT, REFUND_LIMIT_EXCEEDED, INSUFFICIENT_FUNDS -> "amount";
            case REFUND_ID_REUSED -> "refund_id";
            case WRONG_PAYMENT_ID -> "payment_id";
            default -> refusal.isRetryable() ? null : "payment";
        };
        return new ApiError(status, refusal.getExternalName(), refusal.getDescription(), param, refusal.isRetryable());
    }

    /** Like {@link #ofRefusal(RefusalCode)}, but names both terminals if {@code paymentId} is not of the API key's. */
    static ApiError ofRefusal(RefusalCode refusal, GatewayCredential credential, PaymentId paymentId) {
        return refusal == RefusalCode.WRONG_PAYMENT_ID
                        && !credential.isMerchantWide()
                        && credential.terminalId() != paymentId.terminalId()
                ? ofWrongPaymentId("payment_id %s is an ID of terminal %d, but the API key is that of terminal %d"
                        .formatted(paymentId, paymentId.terminalId(), credential.terminalId()))
                : ofRefusal(refusal);
    }

    static ApiError ofWrongPaymentId(String message) {
        return new ApiError(402, RefusalCode.WRONG_PAYMENT_ID.getExternalName(), message, "payment_id", false);
    }

    /** Returns this error of a list's item as one of the whole request. {@code item} is a path such as {@code terminals[3]}. */
    ApiError qualifyParam(String item) {
        return new ApiError(status, code, item + ": " + message, param == null ? item : item + "." + param, retryable);
    }

    ApiError appendMessage(String sentence) {
        return new ApiError(status, code, message + ". " + sentence, param, retryable, allowedMethods, reason);
    }

    /** Returns the JSON form, in which {@code param} is present even if it is null. */
    JsonNode toJson() {
        var body = Json.getMapper().createObjectNode();
        var error = body.putObject("error")
                .put("code", code)
                .put("message", message)
                .put("param", param)
                .put("retryable", retryable);
        if (reason != null) {
            error.put("reason", reason.getExternalName());
        }
        return body;
    }
}
