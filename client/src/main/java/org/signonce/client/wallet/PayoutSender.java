package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;

/** Sends a list of transfers in bounded chunks. Each has a request key of its own, so repeating the list pays nobody twice. */
record PayoutSender(TransferService transfers, List<Payout> payouts, String requestKey) {
    /** Leaves room in the history, which answers a repetition. */
    static final int MAX_PAYOUTS = HistoryLog.MAX_RECORDS / 4;

    private static final int CHUNK_SIZE = 256;

    CompletableFuture<List<Payout.Result>> sendAll() {
        Arguments.requireInRange("payout count", payouts.size(), 0, MAX_PAYOUTS);
        return sendRemaining(new ArrayList<>());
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
        return Futures.run(() -> transfers.send(payout, "payout " + index + " of " + requestKey))
                .thenApply(transfer -> new Payout.Result(payout, transfer, null))
                .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof WalletException refusal
                        ? CompletableFuture.completedFuture(new Payout.Result(payout, null, refusal))
                        : CompletableFuture.failedFuture(failure));
    }
}
