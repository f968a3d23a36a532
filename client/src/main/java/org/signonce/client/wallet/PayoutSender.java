package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;

/** Sends a list of transfers in bounded chunks. Each has a request key of its own, so repeating the list pays nobody twice. */
record PayoutSender(TransferService transfers, RequestIndex requests, List<Payout> payouts, String requestKey) {
    /** Leaves room in the history, which answers a repetition. */
    static final int MAX_PAYOUTS = HistoryLog.MAX_RECORDS / 4;

    private static final int CHUNK_SIZE = 256;
    private static final Domain LIST_DOMAIN = new Domain("wallet/payouts");

    CompletableFuture<List<Payout.Result>> sendAll() {
        Arguments.requireInRange("payout count", payouts.size(), 0, MAX_PAYOUTS);
        PaymentId listId = requests.signer().getRequestNonces().derivePaymentId(requestKey);
        CompletableFuture<Boolean> isRepeated =
                requests.store().history.findPayoutDigest(listId).isPresent()
                        ? CompletableFuture.completedFuture(true)
                        : checkSignedPayouts();
        return isRepeated
                .thenCompose(isKnown -> commitDigest(listId, isKnown))
                .thenCompose(_ -> sendRemaining(new ArrayList<>()))
                .thenCompose(results -> requests.store().history.commitRecords().thenApply(_ -> results));
    }

    /**
     * Compares a list without a digest, of version 0.3.0 or of a lost device, with the payouts that are signed for its request key.
     * Returns whether there are any.
     */
    private CompletableFuture<Boolean> checkSignedPayouts() {
        List<String> signedKeys = new ArrayList<>();
        List<CompletableFuture<Boolean>> matches = new ArrayList<>();
        IntStream.rangeClosed(0, payouts.size()).forEach(index -> {
            for (String key : List.of(
                    RequestIndex.createPayoutKey(requestKey, index),
                    RequestIndex.createLastPayoutKey(requestKey, index))) {
                requests.findSignedSpend(key).ifPresent(read -> {
                    signedKeys.add(key);
                    matches.add(read.thenApply(spend -> index < payouts.size()
                            && key.equals(selectPayoutKey(index))
                            && payouts.get(index).matchesSpend(spend)));
                });
            }
        });
        return Futures.collect(matches)
                .thenCompose(results -> {
                    if (results.contains(false)) {
                        throw RequestTable.createReuseError(requestKey);
                    }
                    return Futures.matchAny(
                            signedKeys.stream().map(requests::isRestored).toList());
                })
                .thenApply(isRestored -> {
                    if (isRestored) {
                        refuseUnsignedPayouts();
                    }
                    return !signedKeys.isEmpty();
                });
    }

    /** The lost device may have reported any unpaid payout as refused, and its caller may have paid that under a new ID. */
    private void refuseUnsignedPayouts() {
        IntStream.range(0, payouts.size())
                .mapToObj(this::selectPayoutKey)
                .filter(key -> requests.findSpend(key).isEmpty())
                .forEach(key -> requests.appendRefusal(key, WalletException.Code.REFUSED));
    }

    /** Version 0.3.0 gave the last payout an ordinary key. */
    private String selectPayoutKey(int index) {
        String key = RequestIndex.createPayoutKey(requestKey, index);
        return index < payouts.size() - 1 || requests.findSpend(key).isPresent()
                ? key
                : RequestIndex.createLastPayoutKey(requestKey, index);
    }

    /** Binds the request key to the whole list, durably, before any payout is signed. */
    private CompletableFuture<Void> commitDigest(PaymentId listId, boolean isRepeated) {
        WalletStore store = requests.store();
        Hash digest = store.state.networkId.hash(
                LIST_DOMAIN,
                new ByteWriter()
                        .writeList(
                                payouts,
                                (writer, payout) ->
                                        writer.write(payout.recipient()).writeVarint(payout.amount())));
        Optional<Hash> storedDigest = store.history.findPayoutDigest(listId);
        if (storedDigest.isEmpty()) {
            if (!isRepeated) {
                requests.validateNewKey(requestKey);
            }
            store.history.appendPayoutDigest(listId, digest);
        } else if (!storedDigest.get().equals(digest)) {
            throw RequestTable.createReuseError(requestKey);
        }
        return store.history.commitRecords();
    }

    private CompletableFuture<List<Payout.Result>> sendRemaining(List<Payout.Result> results) {
        if (results.size() == payouts.size()) {
            return CompletableFuture.completedFuture(List.copyOf(results));
        }
        return Futures.collect(IntStream.range(results.size(), Math.min(payouts.size(), results.size() + CHUNK_SIZE))
                        .mapToObj(this::sendPayout)
                        .toList())
                .thenCompose(chunk -> {
                    results.addAll(chunk);
                    if (results.size() < payouts.size()
                            && chunk.stream().noneMatch(result -> result.isAccepted() || result.refusal() != null)) {
                        throw new CallFailedException(
                                ErrorCode.UNAVAILABLE,
                                "the network stopped answering at payout %d of %d; repeat the call with %s"
                                        .formatted(results.size() - chunk.size() + 1, payouts.size(), requestKey));
                    }
                    return sendRemaining(results);
                });
    }

    private CompletableFuture<Payout.Result> sendPayout(int index) {
        Payout payout = payouts.get(index);
        String payoutKey = selectPayoutKey(index);
        return Futures.run(() -> transfers.send(payout, payoutKey))
                .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof WalletException refusal
                        ? recordRefusal(payout, payoutKey, refusal)
                        : CompletableFuture.failedFuture(failure))
                .thenApply(transfer -> new Payout.Result(payout, transfer, null))
                .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof WalletException refusal
                        ? CompletableFuture.completedFuture(new Payout.Result(payout, null, refusal))
                        : CompletableFuture.failedFuture(failure));
    }

    /**
     * Makes a refusal final, because the caller may pay that recipient under a new ID and still have to repeat the list. A payout
     * that is signed, as by a concurrent call, has the outcome of its spend instead.
     */
    private CompletableFuture<Transfer> recordRefusal(Payout payout, String payoutKey, WalletException refusal) {
        if (requests.findSpend(payoutKey).isPresent()) {
            return transfers.send(payout, payoutKey);
        }
        requests.appendRefusal(payoutKey, refusal.getCode());
        return CompletableFuture.failedFuture(refusal);
    }
}
