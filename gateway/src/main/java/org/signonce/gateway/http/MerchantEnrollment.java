package org.signonce.gateway.http;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.api.gateway.MerchantConsent;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.AcquirerStatus;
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
    private static final ApiError STALE_KEY =
            ApiError.ofUnavailable("this gateway's reversal key is revoked or replaced");
    private static final ApiError FOREIGN_MERCHANT = new ApiError(
            409,
            "unknown_merchant",
            "the account is bound to another acquirer for ever; use a new key",
            "merchant",
            false);

    /** Passes a final refusal or null, or sends another error. It submits no consent unless all of {@code merchants} can be bound. */
    void bindMerchants(
            Exchange exchange,
            RegistryRequest request,
            List<PublicKey> merchants,
            Consumer<@Nullable ApiError> callback) {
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
                requireBound(exchange, request, byConsent.getOrDefault(false, List.of()), refusal -> {
                    if (refusal == null) {
                        submitConsents(exchange, request, operations, callback);
                    } else {
                        callback.accept(refusal);
                    }
                });
            }
        });
    }

    /** Only the ledger's definite answer refuses a revocation, so that neither an outage nor a revoked reversal key prevents one. */
    private void requireBound(
            Exchange exchange,
            RegistryRequest request,
            List<PublicKey> merchants,
            Consumer<@Nullable ApiError> callback) {
        if (merchants.isEmpty()) {
            callback.accept(null);
            return;
        }
        List<PublicKey> chunk = merchants.subList(0, Math.min(merchants.size(), MAX_LOOKUPS));
        List<PublicKey> rest = merchants.subList(chunk.size(), merchants.size());
        Map<PublicKey, Optional<ApiError>> results = new HashMap<>();
        Runnable onComplete = () -> {
            SequencedMap<PublicKey, ApiError> errors = new LinkedHashMap<>();
            chunk.forEach(key -> results.getOrDefault(key, Optional.empty())
                    .ifPresent(error -> errors.put(key, request.qualifyError(key, error))));
            if (errors.isEmpty()) {
                requireBound(exchange, request, rest, callback);
                return;
            }
            Set<PublicKey> unverified =
                    Stream.concat(errors.keySet().stream(), rest.stream()).collect(Collectors.toSet());
            ApiError refusal = errors.values().stream()
                    .filter(error -> !error.retryable())
                    .findFirst()
                    .orElse(null);
            if (refusal != null || Collections.disjoint(unverified, request.listChangedMerchants())) {
                callback.accept(refusal);
            } else {
                exchange.sendError(errors.firstEntry().getValue());
            }
        };
        for (PublicKey merchant : chunk) {
            checkBinding(merchant, error -> {
                results.put(merchant, error);
                if (results.size() == chunk.size()) {
                    onComplete.run();
                }
            });
        }
    }

    /**
     * A bound account shows no key or another one while this gateway's is not current in its partition. So an account counts as unbound
     * only if it looks so both before and after that partition has shown the key as current.
     */
    private void checkBinding(PublicKey merchant, Consumer<Optional<ApiError>> callback) {
        PublicKey key = reversalKey.get();
        ledger.getAccount(merchant, account -> {
            Optional<ApiError> error = findError(key, account);
            if (!error.equals(Optional.of(UNKNOWN_MERCHANT))) {
                callback.accept(error);
                return;
            }
            ledger.getAcquirer(ledger.getRouting().getAccountPartition(merchant), key, acquirer -> {
                if (acquirer instanceof CallResult.Failure<AcquirerStatus> failure) {
                    callback.accept(Optional.of(
                            failure.code() == ErrorCode.NOT_FOUND ? STALE_KEY : ApiError.ofLedgerFailure(failure)));
                } else if (acquirer.getOrThrow().isRevoked()
                        || !acquirer.getOrThrow().reversalKey().equals(key)) {
                    callback.accept(Optional.of(STALE_KEY));
                } else {
                    ledger.getAccount(merchant, result -> callback.accept(findError(key, result)));
                }
            });
        });
    }

    /** A private ledger shows an acquirer only the accounts that have chosen it. */
    private static Optional<ApiError> findError(PublicKey key, CallResult<AccountStatus> result) {
        return switch (result) {
            case CallResult.Success<AccountStatus>(AccountStatus account) ->
                key.equals(account.reversalKey()) ? Optional.empty() : Optional.of(UNKNOWN_MERCHANT);
            case CallResult.Failure<AccountStatus> failure ->
                Optional.of(
                        failure.code() == ErrorCode.FORBIDDEN ? UNKNOWN_MERCHANT : ApiError.ofLedgerFailure(failure));
        };
    }

    private void submitConsents(
            Exchange exchange,
            RegistryRequest request,
            List<SignedOperation> operations,
            Consumer<@Nullable ApiError> callback) {
        ledger.submitOperations(operations, result -> {
            if (result instanceof CallResult.Failure<List<Decision>> failure) {
                exchange.sendError(ApiError.ofLedgerFailure(failure).appendMessage(failure.message()));
                return;
            }
            for (int index = 0; index < operations.size(); index++) {
                Outcome outcome = result.getOrThrow().get(index).outcome();
                if (outcome == Outcome.ALREADY_REGISTERED) {
                    callback.accept(request.qualifyError(operations.get(index).signer(), FOREIGN_MERCHANT));
                    return;
                } else if (outcome.isRefusal()) {
                    exchange.sendError(STALE_KEY);
                    return;
                }
            }
            callback.accept(null);
        });
    }
}
