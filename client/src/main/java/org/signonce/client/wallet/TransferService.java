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
    private final RequestIndex requests;
    private final WalletRefresher refresher;
    private final CommitteeFinder finder;
    private final TransferSender sender;
    private final SpendableFunds funds;

    TransferService(
            WalletContext context,
            SpendSigner signer,
            RequestIndex requests,
            WalletRefresher refresher,
            CommitteeFinder finder,
            TransferSender sender,
            SpendableFunds funds) {
        this.store = context.store();
        this.state = store.state;
        this.schedule = context.schedule();
        this.signer = signer;
        this.requests = requests;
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
                        .map(inputs -> createTransfer(
                                inputs,
                                recipient,
                                signer.createPaymentId(),
                                committeeId,
                                store.clock.ledgerTimeMillis()))
                        .map(spend -> sender.send(spend).thenApply(outcome -> Transfer.of(spend, outcome)))
                        .toList()));
    }

    CompletableFuture<Transfer> send(Payout payout, String requestKey) {
        PaymentId paymentId = signer.derivePaymentId(requestKey);
        PublicKey recipient = payout.recipient();
        long amount = payout.amount();
        // The second lookup finds a concurrent call with the same key.
        return repeatTransfer(payout, requestKey)
                .orElseGet(() -> awaitCapacity()
                        .thenCompose(_ -> refresher.readRecentTime())
                        .thenCompose(timeMillis -> maySelectExpiredLock(amount, timeMillis)
                                ? refresher.refresh().thenApply(_ -> timeMillis)
                                : CompletableFuture.completedFuture(timeMillis))
                        .thenCompose(timeMillis -> finder.requireCommittee(
                                        recipient, committeeId -> funds.needsNoOtherCommittee(amount, committeeId))
                                .thenCompose(committeeId -> funds.runWithFunds(
                                        amount,
                                        () -> repeatTransfer(payout, requestKey).orElseGet(() -> {
                                            requests.validateNewKey(requestKey);
                                            if (state.mayLackTransfers()) {
                                                throw RestoreBarrier.createFailure();
                                            }
                                            return submitTransfer(createTransfer(
                                                    funds.selectInputs(amount),
                                                    recipient,
                                                    paymentId,
                                                    committeeId,
                                                    timeMillis));
                                        })))));
    }

    /** Inputs are selected by the estimated time, and by the last refresh's only if that leaves too little. */
    private boolean maySelectExpiredLock(long amount, long timeMillis) {
        return store.hasExpiryBetween(store.clock.ledgerTimeMillis(), timeMillis)
                && (store.hasExpiryBetween(signer.estimateTimeMillis(), timeMillis) || !funds.canPayNow(amount));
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

    private Spend createTransfer(
            List<Input> inputs, PublicKey recipient, PaymentId paymentId, int committeeId, long timeMillis) {
        // A receiver accepts the spend only before this limit, which bounds an estimate of the time.
        long limitMillis = state.getLock(inputs.getFirst()).lock.fallbackTimeMillis()
                - schedule.parameters().acceptMarginMillis();
        Payee payee =
                new Payee.NewLock(schedule.createTerms(recipient, committeeId, Math.min(timeMillis, limitMillis)));
        return signer.createTransfer(inputs, payee, paymentId);
    }

    private CompletableFuture<Transfer> submitTransfer(Spend spend) {
        return sender.send(spend)
                .thenCompose(outcome -> outcome.refusal() != null
                        ? readOutcome(spend)
                        : CompletableFuture.completedFuture(new Transfer(
                                spend, outcome.isAccepted() || isCertified(spend), outcome.certificate())));
    }

    /** A refresh reads the coins before the decision, so consumed coins without a decision belong to another spend. */
    private CompletableFuture<Transfer> readOutcome(Spend spend) {
        return refresher
                .refresh()
                .thenCompose(_ -> findFinished(spend)
                        .orElseGet(() -> state.isConsumed(spend)
                                ? confirmFailure(spend)
                                : CompletableFuture.completedFuture(new Transfer(spend, isCertified(spend), null))))
                .exceptionallyCompose(failure -> mapOutageToPending(spend, failure));
    }

    private CompletableFuture<Transfer> mapOutageToPending(Spend spend, Throwable failure) {
        return Futures.unwrap(failure) instanceof CallFailedException
                ? CompletableFuture.completedFuture(new Transfer(spend, isCertified(spend), null))
                : CompletableFuture.failedFuture(failure);
    }

    /** The spend that took the coins may be of the same request, signed by another store of the key. */
    private CompletableFuture<Transfer> confirmFailure(Spend spend) {
        return refresher
                .getRestorer()
                .readCurrentTransfers()
                .thenCompose(_ -> store.history.findTransfer(spend.paymentId()).orElseThrow(() -> createFailure(spend)))
                .thenApply(record -> findPaidTransfer(spend, record).orElseThrow(() -> createFailure(spend)))
                .exceptionallyCompose(failure -> mapOutageToPending(spend, failure));
    }

    private static Optional<Transfer> findPaidTransfer(Spend spend, HistoryRecord record) {
        if (record.entry().state() != HistoryEntry.State.COMPLETED) {
            return Optional.empty();
        }
        Spend paid = Objects.requireNonNull(record.spend(), "spend of a transfer");
        if (!new Payout(spend.payee().key(), spend.amount()).matchesSpend(paid)) {
            throw RequestTable.createReuseError("the request ID of transfer " + paid.id());
        }
        return Optional.of(new Transfer(paid, true, null));
    }

    private boolean isCertified(Spend spend) {
        OpenSpend open = state.openSpends.get(spend.paymentId());
        return open != null && open.isAccepted;
    }

    /** Returns an empty value if nothing is signed for {@code requestKey}. */
    private Optional<CompletableFuture<Transfer>> repeatTransfer(Payout payout, String requestKey) {
        return requests.findSpend(requestKey)
                .map(read -> read.thenCompose(spend -> {
                    if (!payout.matchesSpend(spend)) {
                        throw RequestTable.createReuseError(requestKey);
                    }
                    return findFinished(spend)
                            .orElseGet(() -> state.isConsumed(spend) ? readOutcome(spend) : submitTransfer(spend));
                }));
    }

    private Optional<CompletableFuture<Transfer>> findFinished(Spend spend) {
        return store.history
                .findTransfer(spend.paymentId())
                .map(read -> read.thenCompose(record -> findPaidTransfer(spend, record)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> confirmFailure(spend))));
    }

    private static WalletException createFailure(Spend spend) {
        return new WalletException(
                WalletException.Code.REFUSED,
                "transfer %s has failed and cost nothing; send it again as a new request".formatted(spend.id()));
    }
}
