package org.signonce.gateway.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.api.gateway.MerchantConsent;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.storage.IoQueue;

/** Makes sure that the ledger has bound every merchant of a request to this acquirer, and submits the consents of new ones. */
record MerchantEnrollment(LedgerClient ledger, Supplier<PublicKey> reversalKey, IoQueue queue) {
    /** Bounds the lookups that one request has open at the ledger. */
    private static final int MAX_LOOKUPS = 64;

    private static final ApiError UNKNOWN_MERCHANT = new ApiError(
            409,
            "unknown_merchant",
            "the account is not bound to this acquirer; create the merchant with its signature first",
            "merchant",
            false);
    private static final ApiError FOREIGN_MERCHANT = new ApiError(
            409,
            "unknown_merchant",
            "the account is bound to another acquirer for ever; use a new key",
            "merchant",
            false);

    /** Runs {@code onBound}, or sends an error. It submits no consent unless all of {@code merchants} can be bound. */
    void bindMerchants(Exchange exchange, RegistryRequest request, List<PublicKey> merchants, Runnable onBound) {
        NetworkId networkId = ledger.getRouting().directory().parameters().networkId();
        PublicKey key = reversalKey.get();
        Map<Boolean, List<PublicKey>> byConsent =
                merchants.stream().collect(Collectors.partitioningBy(request.consents()::containsKey));
        List<SignedOperation> operations = new ArrayList<>();
        IoQueue.Task<Optional<PublicKey>> findInvalidConsent = () -> {
            for (PublicKey merchant : byConsent.getOrDefault(true, List.of())) {
                Signature signature = Objects.requireNonNull(request.consents().get(merchant));
                operations.add(MerchantConsent.toOperation(networkId, key, merchant, signature));
                if (!merchant.verify(operations.getLast().id(), signature)) {
                    return Optional.of(merchant);
                }
            }
            return Optional.empty();
        };
        queue.submit(findInvalidConsent, invalid -> {
            if (invalid.isPresent()) {
                String requirement = "must be that of %s by the merchant's key, which names the reversal key %s"
                        .formatted(operations.getLast().id(), key);
                exchange.sendError(
                        request.qualifyError(invalid.get(), ApiError.ofInvalidParameter("signature", requirement)));
            } else {
                requireBound(
                        exchange,
                        request,
                        byConsent.getOrDefault(false, List.of()),
                        () -> submitConsents(exchange, request, operations, onBound));
            }
        });
    }

    private void requireBound(Exchange exchange, RegistryRequest request, List<PublicKey> merchants, Runnable onBound) {
        if (merchants.isEmpty()) {
            onBound.run();
            return;
        }
        List<PublicKey> chunk = merchants.subList(0, Math.min(merchants.size(), MAX_LOOKUPS));
        Map<PublicKey, Optional<ApiError>> errors = new HashMap<>();
        for (PublicKey merchant : chunk) {
            ledger.getAccount(merchant, result -> {
                errors.put(merchant, findError(result).map(error -> request.qualifyError(merchant, error)));
                if (errors.size() == chunk.size()) {
                    chunk.stream()
                            .flatMap(key -> errors.getOrDefault(key, Optional.empty()).stream())
                            .findFirst()
                            .ifPresentOrElse(
                                    exchange::sendError,
                                    () -> requireBound(
                                            exchange,
                                            request,
                                            merchants.subList(chunk.size(), merchants.size()),
                                            onBound));
                }
            });
        }
    }

    /** A private ledger shows an acquirer only the accounts that have chosen it. */
    private Optional<ApiError> findError(CallResult<AccountStatus> result) {
        return switch (result) {
            case CallResult.Success<AccountStatus>(AccountStatus account) ->
                reversalKey.get().equals(account.reversalKey()) ? Optional.empty() : Optional.of(UNKNOWN_MERCHANT);
            case CallResult.Failure<AccountStatus> failure ->
                Optional.of(
                        failure.code() == ErrorCode.FORBIDDEN ? UNKNOWN_MERCHANT : ApiError.ofLedgerFailure(failure));
        };
    }

    private void submitConsents(
            Exchange exchange, RegistryRequest request, List<SignedOperation> operations, Runnable onBound) {
        ledger.submitOperations(operations, result -> {
            if (result instanceof CallResult.Failure<List<Decision>> failure) {
                exchange.sendError(ApiError.ofLedgerFailure(failure).appendMessage(failure.message()));
                return;
            }
            for (int index = 0; index < operations.size(); index++) {
                Outcome outcome = result.getOrThrow().get(index).outcome();
                if (outcome.isRefusal()) {
                    exchange.sendError(
                            outcome == Outcome.ALREADY_REGISTERED
                                    ? request.qualifyError(operations.get(index).signer(), FOREIGN_MERCHANT)
                                    : ApiError.ofUnavailable("this gateway's reversal key is revoked or replaced"));
                    return;
                }
            }
            onBound.run();
        });
    }
}
