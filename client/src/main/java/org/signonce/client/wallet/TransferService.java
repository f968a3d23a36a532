package org.signonce.client.wallet;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.ledger.SpendStatus;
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
    private final TransferRegistry registry;
    private final LedgerClient ledger;
    private final SpendableFunds funds;

    TransferService(
            WalletContext context,
            SpendSigner signer,
            RequestIndex requests,
            WalletRefresher refresher,
            CommitteeFinder finder,
            TransferSender sender,
            TransferRegistry registry,
            SpendableFunds funds) {
        this.store = context.store();
        this.state = store.state;
        this.schedule = context.schedule();
        this.signer = signer;
        this.requests = requests;
        this.refresher = refresher;
        this.finder = finder;
        this.sender = sender;
        this.registry = registry;
        this.ledger = context.ledger();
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
                                signer.createMaintenanceId(),
                                null,
                                committeeId,
                                store.clock.ledgerTimeMillis()))
                        .map(spend -> sender.send(spend).thenApply(outcome -> Transfer.of(spend, outcome)))
                        .toList()));
    }

    /** A TypeScript wallet may have registered the request under its own ID. A transfer must then compete for that one. */
    CompletableFuture<PaymentId> selectPaymentId(String requestKey) {
        PaymentId otherId = signer.getRequestNonces().deriveTypeScriptPaymentId(requestKey);
        return requests.findSpend(requestKey).isPresent()
                ? CompletableFuture.completedFuture(signer.getRequestNonces().derivePaymentId(requestKey))
                : registry.isRegistered(otherId)
                        .thenApply(isRegistered -> isRegistered
                                ? otherId
                                : signer.getRequestNonces().derivePaymentId(requestKey));
    }

    CompletableFuture<Transfer> send(Payout payout, String requestKey) {
        return send(payout, requestKey, signer.getRequestNonces().derivePaymentId(requestKey));
    }

    /** {@code paymentId} applies only if nothing is signed for {@code requestKey}. */
    CompletableFuture<Transfer> send(Payout payout, String requestKey, PaymentId paymentId) {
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
                                            Spend spend = createTransfer(
                                                    funds.selectInputs(amount),
                                                    recipient,
                                                    paymentId,
                                                    signer.getRequestNonces().deriveTypeScriptPaymentId(requestKey),
                                                    committeeId,
                                                    timeMillis);
                                            return awaitTransfer(spend, sender.send(spend));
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
            List<Input> inputs,
            PublicKey recipient,
            PaymentId paymentId,
            @Nullable PaymentId sharedId,
            int committeeId,
            long timeMillis) {
        // A receiver accepts the spend only before this limit, which bounds an estimate of the time.
        long limitMillis = state.getLock(inputs.getFirst()).lock.fallbackTimeMillis()
                - schedule.parameters().acceptMarginMillis();
        Payee payee =
                new Payee.NewLock(schedule.createTerms(recipient, committeeId, Math.min(timeMillis, limitMillis)));
        return signer.createTransfer(inputs, payee, paymentId, sharedId);
    }

    private CompletableFuture<Transfer> awaitTransfer(Spend spend, CompletableFuture<PaymentOutcome> submission) {
        return submission.thenCompose(outcome -> outcome.refusal() != null
                ? readOutcome(spend)
                : CompletableFuture.completedFuture(
                        new Transfer(spend, outcome.isAccepted() || isCertified(spend), outcome.certificate())));
    }

    /** A refresh reads the coins before the decision, so consumed coins without a decision belong to another spend. */
    private CompletableFuture<Transfer> readOutcome(Spend spend) {
        return refresher
                .refresh()
                .thenCompose(_ -> findFinished(spend).orElseGet(() -> resolveRequest(spend, state.isConsumed(spend))))
                .exceptionallyCompose(failure -> mapOutageToPending(spend, failure));
    }

    private CompletableFuture<Transfer> mapOutageToPending(Spend spend, Throwable failure) {
        return Futures.unwrap(failure) instanceof CallFailedException
                ? CompletableFuture.completedFuture(new Transfer(spend, isCertified(spend), null))
                : CompletableFuture.failedFuture(failure);
    }

    /** Another store of the key may have a spend of the same request: the registered one, or one that it sent without the ledger. */
    private CompletableFuture<Transfer> resolveRequest(Spend spend, boolean hasFailed) {
        Supplier<CompletableFuture<Transfer>> ownOutcome = () -> hasFailed
                ? findUnregisteredTransfer(spend)
                : CompletableFuture.completedFuture(new Transfer(spend, isCertified(spend), null));
        return registry.fetchOtherTransfer(spend)
                .thenCompose(other -> other.map(registered -> readRegisteredOutcome(spend, registered, ownOutcome))
                        .orElseGet(ownOutcome))
                .exceptionallyCompose(failure -> mapOutageToPending(spend, failure));
    }

    /** The store of {@code registered} may be lost, so this wallet has its coins released if they stay unsettled. */
    private CompletableFuture<Transfer> readRegisteredOutcome(
            Spend spend, Spend registered, Supplier<CompletableFuture<Transfer>> outcomeAfterFailure) {
        return refresher.refresh().thenCompose(_ -> {
            boolean wasConsumed = state.isConsumed(registered);
            return Futures.<SpendStatus>call(callback -> ledger.getSpendStatus(registered, callback))
                    .thenCompose(status -> {
                        if (HistoryRecord.isPaid(status)) {
                            return CompletableFuture.completedFuture(acceptPaidSpend(spend, registered));
                        }
                        if (wasConsumed) {
                            return outcomeAfterFailure.get();
                        }
                        state.listHeldInputs(registered)
                                .forEach(input -> state.observeOffset(state.getLock(input), input.end()));
                        return store.commitState().thenApply(_ -> new Transfer(spend, isCertified(spend), null));
                    });
        });
    }

    private CompletableFuture<Transfer> findUnregisteredTransfer(Spend spend) {
        return refresher
                .getRestorer()
                .readCurrentTransfers()
                .thenCompose(_ -> store.history.findTransfer(spend.paymentId()).orElseThrow(() -> createFailure(spend)))
                .thenApply(record -> findPaidTransfer(spend, record).orElseThrow(() -> createFailure(spend)));
    }

    private static Optional<Transfer> findPaidTransfer(Spend spend, HistoryRecord record) {
        return record.entry().state() == HistoryEntry.State.COMPLETED
                ? Optional.of(acceptPaidSpend(spend, Objects.requireNonNull(record.spend(), "spend of a transfer")))
                : Optional.empty();
    }

    private static Transfer acceptPaidSpend(Spend spend, Spend paid) {
        if (!new Payout(spend.payee().key(), spend.amount()).matchesSpend(paid)) {
            throw RequestTable.createReuseError("the request ID of transfer " + paid.id());
        }
        return new Transfer(paid, true, null);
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
                            .orElseGet(() -> state.isConsumed(spend)
                                    ? readOutcome(spend)
                                    : awaitTransfer(spend, sender.repeatSend(spend)));
                }));
    }

    private Optional<CompletableFuture<Transfer>> findFinished(Spend spend) {
        return store.history
                .findTransfer(spend.paymentId())
                .map(read -> read.thenCompose(record -> findPaidTransfer(spend, record)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> resolveRequest(spend, /* hasFailed= */ true))));
    }

    private WalletException createFailure(Spend spend) {
        if (state.restriction.isRestricted()) {
            WalletException refusal = WalletException.ofRestriction(state.restriction);
            return new WalletException(
                    refusal.getCode(),
                    "transfer %s has failed and cost nothing: %s".formatted(spend.id(), refusal.getMessage()));
        }
        return new WalletException(
                WalletException.Code.REFUSED,
                "transfer %s has failed and cost nothing; send it again as a new request".formatted(spend.id()));
    }
}
