package org.signonce.client.wallet;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;

/** Pays other wallets, at most once for each request. */
final class TransferService {
    /** Bounds the transfers that the wallet has not seen on the ledger. */
    private static final int MAX_OPEN_SPENDS = 90_000;

    private final WalletStore store;
    private final WalletState state;
    private final LockSchedule schedule;
    private final SpendSigner signer;
    private final WalletRefresher refresher;
    private final CommitteeFinder finder;
    private final TransferSender sender;
    private final SpendableFunds funds;

    TransferService(
            WalletContext context,
            SpendSigner signer,
            WalletRefresher refresher,
            CommitteeFinder finder,
            TransferSender sender,
            SpendableFunds funds) {
        this.store = context.store();
        this.state = store.state;
        this.schedule = context.schedule();
        this.signer = signer;
        this.refresher = refresher;
        this.finder = finder;
        this.sender = sender;
        this.funds = funds;
    }

    /** Sends every unsigned coin of the spendable locks to {@code recipient}. */
    CompletableFuture<List<Transfer>> sendEverything(PublicKey recipient) {
        if (funds.listWholeLockInputs().isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return finder.requireCommittee(recipient, _ -> false)
                .thenCompose(committeeId -> Futures.collect(funds.listWholeLockInputs().stream()
                        .map(inputs -> startTransfer(
                                inputs,
                                recipient,
                                signer.createPaymentId(),
                                committeeId,
                                store.clock.ledgerTimeMillis()))
                        .toList()));
    }

    CompletableFuture<Transfer> send(Payout payout, String requestKey) {
        PaymentId paymentId = signer.derivePaymentId(requestKey);
        PublicKey recipient = payout.recipient();
        long amount = payout.amount();
        // The second lookup finds a concurrent call with the same key.
        return repeatTransfer(payout, paymentId, requestKey)
                .orElseGet(() -> awaitCapacity()
                        .thenCompose(_ -> refresher.readRecentTime())
                        .thenCompose(timeMillis -> finder.requireCommittee(
                                        recipient, committeeId -> funds.needsNoOtherCommittee(amount, committeeId))
                                .thenCompose(committeeId -> funds.runWithFunds(
                                        amount,
                                        () -> repeatTransfer(payout, paymentId, requestKey)
                                                .orElseGet(() -> startTransfer(
                                                        funds.selectInputs(amount),
                                                        recipient,
                                                        paymentId,
                                                        committeeId,
                                                        timeMillis))))));
    }

    private CompletableFuture<Void> awaitCapacity() {
        if (state.openSpends.size() < MAX_OPEN_SPENDS) {
            return CompletableFuture.completedFuture(null);
        }
        return refresher.refresh().thenRun(() -> {
            if (state.openSpends.size() >= MAX_OPEN_SPENDS) {
                throw new CallFailedException(
                        ErrorCode.OVERLOADED,
                        "%d spends have not reached the ledger; nothing was sent, so repeat the call later"
                                .formatted(state.openSpends.size()));
            }
        });
    }

    private CompletableFuture<Transfer> startTransfer(
            List<Input> inputs, PublicKey recipient, PaymentId paymentId, int committeeId, long timeMillis) {
        // A receiver accepts the spend only before this limit, which bounds an estimate of the time.
        long limitMillis = state.getLock(inputs.getFirst()).lock.fallbackTimeMillis()
                - schedule.parameters().acceptMarginMillis();
        Payee payee =
                new Payee.NewLock(schedule.createTerms(recipient, committeeId, Math.min(timeMillis, limitMillis)));
        Spend spend = signer.createTransfer(inputs, payee, paymentId);
        return sender.send(spend, true).thenApply(outcome -> Transfer.of(spend, outcome));
    }

    /** Returns an empty value if nothing is signed for {@code paymentId}. */
    private Optional<CompletableFuture<Transfer>> repeatTransfer(
            Payout payout, PaymentId paymentId, String requestKey) {
        OpenSpend open = state.openSpends.get(paymentId);
        Optional<CompletableFuture<Transfer>> finished = findFinished(payout, paymentId, requestKey);
        if (open == null || finished.isPresent()) {
            return finished;
        }
        Spend spend = requireMatch(open.spend, payout, requestKey);
        if (open.isActiveTransfer() && !state.isConsumed(spend)) {
            return Optional.of(sender.send(spend, false)
                    .thenApply(outcome ->
                            new Transfer(spend, open.isAccepted || outcome.isAccepted(), outcome.certificate())));
        }
        // A refresh reads the coins before the decision, so consumed coins without a decision belong to another spend.
        return Optional.of(refresher
                .refresh()
                .thenCompose(_ -> findFinished(payout, paymentId, requestKey)
                        .orElseGet(() -> state.isConsumed(spend)
                                ? CompletableFuture.failedFuture(createFailure(spend))
                                : CompletableFuture.completedFuture(new Transfer(spend, open.isAccepted, null)))));
    }

    private Optional<CompletableFuture<Transfer>> findFinished(Payout payout, PaymentId paymentId, String requestKey) {
        return store.history
                .findTransfer(paymentId)
                .map(read -> read.thenApply(record -> {
                    Spend spend = requireMatch(
                            Objects.requireNonNull(record.spend(), "spend of a transfer"), payout, requestKey);
                    if (record.entry().state() != HistoryEntry.State.COMPLETED) {
                        throw createFailure(spend);
                    }
                    return new Transfer(spend, true, null);
                }));
    }

    private static Spend requireMatch(Spend spend, Payout payout, String requestKey) {
        if (spend.amount() != payout.amount() || !spend.payee().key().equals(payout.recipient())) {
            throw RequestTable.createReuseError(requestKey);
        }
        return spend;
    }

    private static WalletException createFailure(Spend spend) {
        return new WalletException(
                WalletException.Code.REFUSED,
                "transfer %s has failed and cost nothing; send it again as a new request".formatted(spend.id()));
    }
}
