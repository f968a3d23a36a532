package org.signonce.client.wallet;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.crypto.PublicKey;

/** Pays other wallets, at most once for each request key. */
record TransferService(
        WalletStore store,
        LockSchedule schedule,
        SpendSigner signer,
        LedgerReader reader,
        CommitteeFinder finder,
        TransferSender sender,
        LongFunction<List<Input>> inputSelector,
        Supplier<CompletableFuture<Balance>> refresher) {

    CompletableFuture<Transfer> send(PublicKey recipient, long amount, @Nullable String requestKey) {
        Arguments.requirePositive("amount", amount);
        recipient.requireValidPoint();
        // The second lookup finds a concurrent call with the same key.
        return repeatTransfer(recipient, amount, requestKey)
                .orElseGet(() -> reader.tryReadRegistryAndTime()
                        .thenCompose(timeMillis -> finder.requireCommittee(
                                        recipient,
                                        committeeId -> getFirstLock(inputSelector.apply(amount))
                                                        .committeeId()
                                                == committeeId)
                                .thenCompose(committeeId -> repeatTransfer(recipient, amount, requestKey)
                                        .orElseGet(() -> startTransfer(
                                                recipient, amount, requestKey, committeeId, timeMillis)))));
    }

    private CompletableFuture<Transfer> startTransfer(
            PublicKey recipient, long amount, @Nullable String requestKey, int committeeId, long timeMillis) {
        List<Input> inputs = inputSelector.apply(amount);
        // A receiver accepts the spend only before this limit, which bounds an estimate of the time.
        long limitMillis = getFirstLock(inputs).fallbackTimeMillis()
                - schedule.parameters().acceptMarginMillis();
        Payee payee =
                new Payee.NewLock(schedule.createTerms(recipient, committeeId, Math.min(timeMillis, limitMillis)));
        Spend spend = requestKey == null
                ? signer.createTransfer(inputs, payee)
                : signer.createRequestedTransfer(inputs, payee, requestKey);
        return sender.send(spend, true).thenApply(outcome -> Transfer.of(spend, outcome));
    }

    private Lock getFirstLock(List<Input> inputs) {
        return store.state.getLock(inputs.getFirst()).lock;
    }

    /** Returns an empty value if nothing is signed for {@code requestKey}. */
    private Optional<CompletableFuture<Transfer>> repeatTransfer(
            PublicKey recipient, long amount, @Nullable String requestKey) {
        RequestTable.Request request = requestKey == null ? null : store.state.requests.findRequest(requestKey);
        if (requestKey == null || request == null) {
            return Optional.empty();
        }
        Spend spend = request.transfer();
        if (spend == null || spend.amount() != amount || !spend.payee().key().equals(recipient)) {
            throw RequestTable.createReuseError(requestKey);
        }
        OpenSpend open = store.state.openSpends.get(spend.paymentId());
        if (open == null || !open.isActiveTransfer() || store.state.isConsumed(spend)) {
            return Optional.of(fetchOutcome(spend));
        }
        return Optional.of(sender.send(spend, false).thenApply(outcome -> Transfer.of(spend, outcome)));
    }

    /** The coins are read before the decision, so consumed coins without a decision belong to another spend. */
    private CompletableFuture<Transfer> fetchOutcome(Spend spend) {
        return refresher.get().thenCompose(_ -> {
            boolean isConsumed = store.state.isConsumed(spend);
            return reader.fetchSpendStatus(spend).thenApply(status -> {
                Decision decision = status.certificate();
                boolean isAccepted = decision != null && !decision.outcome().isRefusal();
                if (!isAccepted && isConsumed) {
                    throw new WalletException(
                            WalletException.Code.REFUSED,
                            "spend %s has not settled, and its coins are recovered or spent otherwise"
                                    .formatted(spend.id()));
                }
                return new Transfer(spend, isAccepted, null);
            });
        });
    }
}
