package org.signonce.client.wallet;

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
        PaymentId paymentId = signer.derivePaymentId(requestKey);
        return Optional.ofNullable(store.state.openSpends.get(paymentId))
                .map(open -> CompletableFuture.completedFuture(open.spend))
                .or(() -> store.history
                        .findTransfer(paymentId)
                        .map(read -> read.thenApply(
                                record -> Objects.requireNonNull(record.spend(), "spend of a transfer"))))
                .or(() -> store.history
                        .findRefusal(paymentId)
                        .map(code -> CompletableFuture.failedFuture(new WalletException(
                                code,
                                "%s was refused with %s and cost nothing; send it again as a new request"
                                        .formatted(requestKey, code)))));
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
                        .findPayoutDigest(signer.derivePaymentId(requestKey))
                        .isPresent()
                || findSpend(requestKey).isPresent()
                || findSpend(createPayoutKey(requestKey, 0)).isPresent();
    }
}
