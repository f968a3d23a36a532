package org.signonce.client.wallet;

import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;

/** Finds what a wallet has stored for a request key. Transfers, payout lists and fundings share one namespace. */
record RequestIndex(WalletStore store, SpendSigner signer) {
    static String createPayoutKey(String requestKey, int payoutIndex) {
        return "payout " + payoutIndex + " of " + requestKey;
    }

    /** The last payout of a list has a key of its own, so that the ledger shows a restored wallet where the list ends. */
    static String createLastPayoutKey(String requestKey, int payoutIndex) {
        return "last " + createPayoutKey(requestKey, payoutIndex);
    }

    boolean containsTransfer(String requestId) {
        // Whether an ID with an unpaired surrogate is valid depends on the transfers that are still unknown.
        return StandardCharsets.UTF_8.newEncoder().canEncode(requestId)
                && findSpend(createKey(requestId, 0)).isPresent();
    }

    /** {@code payoutCount} is the length of the request's payout list, any part of which may be signed, or 0. */
    String createKey(String requestId, int payoutCount) {
        return RequestTable.createKey(
                requestId,
                key -> containsKey(key)
                        || IntStream.range(0, payoutCount)
                                .anyMatch(index ->
                                        findSpend(createPayoutKey(key, index)).isPresent()));
    }

    /** Returns the spend of a pending or finished transfer, or the failure of a refused payout. */
    Optional<CompletableFuture<Spend>> findSpend(String requestKey) {
        return findSignedSpend(requestKey)
                .or(() -> store.history
                        .findRefusal(signer.getRequestNonces().derivePaymentId(requestKey))
                        .map(code -> CompletableFuture.failedFuture(new WalletException(
                                code,
                                "%s was refused with %s and cost nothing; send it again as a new request"
                                        .formatted(requestKey, code)))));
    }

    Optional<CompletableFuture<Spend>> findSignedSpend(String requestKey) {
        return findSignedSpend(signer.getRequestNonces().derivePaymentId(requestKey))
                .or(() -> findSignedSpend(signer.getRequestNonces().deriveTypeScriptPaymentId(requestKey)));
    }

    long selectOperationNonce(String requestKey) {
        return signer.getRequestNonces().selectOperationNonce(requestKey, store.history);
    }

    private Optional<CompletableFuture<Spend>> findSignedSpend(PaymentId paymentId) {
        return Optional.ofNullable(store.state.openSpends.get(paymentId))
                .map(open -> CompletableFuture.completedFuture(open.spend))
                .or(() -> store.history
                        .findTransfer(paymentId)
                        .map(read -> read.thenApply(
                                record -> Objects.requireNonNull(record.spend(), "spend of a transfer"))));
    }

    /** Completes with whether the transfer of {@code requestKey} was copied from the ledger. */
    CompletableFuture<Boolean> isRestored(String requestKey) {
        return store.history
                .findTransfer(signer.getRequestNonces().derivePaymentId(requestKey))
                .map(read -> read.thenApply(record -> record.entry().counterparty() == null))
                .orElseGet(() -> CompletableFuture.completedFuture(false));
    }

    void appendRefusal(String requestKey, WalletException.Code code) {
        store.history.appendRefusal(signer.getRequestNonces().derivePaymentId(requestKey), code);
    }

    /** Call this in the event loop turn that stores a new request. */
    void validateNewKey(String requestKey) {
        RequestTable.requireVisibleId(requestKey);
        if (containsKey(requestKey)) {
            throw RequestTable.createReuseError(requestKey);
        }
    }

    private boolean containsKey(String requestKey) {
        return store.state.requests.findRequest(requestKey) != null
                || store.history
                        .findPayoutDigest(signer.getRequestNonces().derivePaymentId(requestKey))
                        .isPresent()
                || store.history.findFunding(selectOperationNonce(requestKey)).isPresent()
                || findSpend(requestKey).isPresent()
                || findSpend(createPayoutKey(requestKey, 0)).isPresent()
                || findSpend(createLastPayoutKey(requestKey, 0)).isPresent();
    }
}
