package org.signonce.client.wallet;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.ledger.Operation;

/** One step of the care for a wallet's locks: repeats transfers, queues reclaims, renews, merges and tops up. */
record LockMaintainer(
        WalletContext context,
        long topUpThreshold,
        OverdueTimer timer,
        WalletRefresher refresher,
        LockFunder funder,
        CommitteeFinder finder,
        SpendSigner signer,
        TransferSender sender) {
    private static final Duration PROOF_TIMEOUT = Duration.ofSeconds(2);

    /** Returns whether a gateway has accepted a pending spend to the owner. */
    CompletableFuture<Boolean> repeatTransfers() {
        WalletState state = context.store().state;
        return Futures.matchAny(state.listActiveTransfers().stream()
                .filter(open -> !state.isConsumed(open.spend) && (!open.isAccepted || timer.isOverdue(open)))
                .map(open -> {
                    boolean isPendingMove = open.paysOwner() && !open.isAccepted;
                    return awaitAcceptance(open.spend, sender.repeatSend(open.spend))
                            .thenApply(isAccepted -> isAccepted && isPendingMove);
                })
                .toList());
    }

    /**
     * Returns whether coins have moved to a new lock. Without a committee that takes new locks and answers, funds stay where they
     * are until the reclaim.
     */
    CompletableFuture<Boolean> maintainLocks() {
        WalletState state = context.store().state;
        if (!context.canCreateLocks()) {
            return CompletableFuture.completedFuture(false);
        }
        long timeMillis = context.store().clock.ledgerTimeMillis();
        var reclaims = refresher.runTask(() -> funder.queueReclaims(state.locks.values().stream()
                .filter(held -> held.isWithdrawn
                        || context.schedule().isDueForRenewal(held.lock, timeMillis, state.longestConsentMillis))
                .toList()));
        RenewalPlanner planner = new RenewalPlanner(state, context.schedule(), context.committees());
        return finder.findCommittee(
                        state.owner,
                        committeeId -> getTopUpAmount() == 0
                                && planner.planStep(committeeId, timeMillis).isEmpty())
                .thenCompose(target -> target.map(committeeId -> createLocks(
                                planner,
                                planner.planStep(committeeId, timeMillis),
                                context.schedule().createTerms(state.owner, committeeId, timeMillis)))
                        .orElseGet(() -> CompletableFuture.completedFuture(false)))
                .thenCombine(reclaims, (hasMoved, _) -> hasMoved);
    }

    /** Returns whether a step is due, which the last one may have left for lack of a quorum. */
    boolean hasWork() {
        WalletState state = context.store().state;
        RenewalPlanner planner = new RenewalPlanner(state, context.schedule(), context.committees());
        if (state.restriction.isRestricted()) {
            return false;
        }
        return getTopUpAmount() > 0
                || finder.findBestCommittee()
                        .filter(committeeId -> !planner.planStep(
                                        committeeId, context.store().clock.ledgerTimeMillis())
                                .isEmpty())
                        .isPresent();
    }

    private long getTopUpAmount() {
        Balance balance = BalanceCalculator.computeBalance(context);
        long relockAmount = context.store().state.relockAmount;
        long freeAmount = Math.max(0, balance.account() - context.store().state.redeemingAmount);
        if (balance.spendable() + balance.pending() < topUpThreshold) {
            return freeAmount;
        }
        return freeAmount >= relockAmount ? relockAmount : 0;
    }

    private CompletableFuture<Boolean> createLocks(RenewalPlanner planner, List<List<Input>> moves, LockTerms terms) {
        CompletableFuture<Boolean> hasMoved = Futures.matchAny(moves.stream()
                .map(inputs -> {
                    Spend spend = signer.createTransfer(
                            inputs, new Payee.NewLock(planner.limitTerms(inputs, terms)), signer.createMaintenanceId());
                    return awaitAcceptance(spend, sender.send(spend));
                })
                .toList());
        CompletableFuture<?> topUp = getTopUpAmount() == 0
                ? CompletableFuture.completedFuture(null)
                : refresher.runTask(() -> {
                    WalletState state = context.store().state;
                    long amount = state.fundings.isEmpty()
                            ? Math.min(getTopUpAmount(), state.lockLimit.getCapacity(Operation.FundLocks.MAX_LOCKS))
                            : 0;
                    return amount == 0
                            ? CompletableFuture.completedFuture(null)
                            : funder.fundLock(terms, amount).thenAccept(_ -> {});
                });
        return hasMoved.thenCombine(topUp, (result, _) -> result);
    }

    /** After the acceptance of a spend to the owner, this also waits briefly until the ledger has its lock. */
    private CompletableFuture<Boolean> awaitAcceptance(Spend spend, CompletableFuture<PaymentOutcome> submission) {
        return submission.thenCompose(outcome -> {
            Lock lock = spend.getPayeeLock();
            return outcome.isAccepted() && lock != null && lock.owner().equals(spend.owner())
                    ? awaitLock(
                            lock,
                            Futures.delay(context.environment(), PROOF_TIMEOUT).thenApply(_ -> true))
                    : CompletableFuture.completedFuture(outcome.isAccepted());
        });
    }

    private CompletableFuture<Boolean> awaitLock(Lock lock, CompletableFuture<Boolean> timeout) {
        WalletState state = context.store().state;
        HeldLock held = state.locks.get(lock.computeId(state.networkId));
        if (timeout.isDone() || (held != null && held.isReady())) {
            return CompletableFuture.completedFuture(true);
        }
        return CompletableFuture.anyOf(timeout, refresher.awaitFunds(lock.committeeId()), refresher.awaitNextRefresh())
                .thenCompose(hasFunds ->
                        Objects.equals(hasFunds, true) ? refresher.refresh() : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> awaitLock(lock, timeout));
    }
}
