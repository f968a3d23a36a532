package org.signonce.client.wallet;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallFailedException;

/**
 * Runs a wallet's maintenance: on request, and if it is automatic, also when the ledger announces funds or a timer is due.
 * Rounds may overlap, so that one that waits for a silent node delays no incoming funds.
 */
final class Maintenance {
    /** Merging 4,096 locks takes about 12 steps. */
    private static final int MAX_STEPS = 16;

    private static final long TRANSFER_RETRY_MILLIS = 2_000;
    private static final long TOP_UP_DELAY_MILLIS = 1_000;

    private final WalletContext context;
    private final Environment environment;
    private final WalletConfig config;
    private final WalletRefresher refresher;
    private final RangeRecovery recovery;
    private final LockMaintainer locks;
    private final Backoff failureBackoff;
    private final Set<Integer> watchedCommitteeIds = new HashSet<>();

    private Cancellable timer = Cancellable.NONE;
    private long dueMillis = Long.MAX_VALUE;

    Maintenance(
            WalletContext context,
            WalletConfig config,
            WalletRefresher refresher,
            RangeRecovery recovery,
            LockMaintainer locks) {
        this.context = context;
        this.environment = context.environment();
        this.config = config;
        this.refresher = refresher;
        this.recovery = recovery;
        this.locks = locks;
        this.failureBackoff = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(4), environment.getRandom());
    }

    boolean isAutomatic() {
        return config.automaticMaintenance();
    }

    /** Refreshes and acts until a step moves no coins. */
    CompletableFuture<Void> synchronize() {
        return runSteps(true, MAX_STEPS);
    }

    /** Call this for each new spend. */
    void expectSettlement() {
        boolean mayNeedTopUp = config.topUpThreshold() > 0 && context.store().state.accountBalance > 0;
        scheduleRound(mayNeedTopUp ? TOP_UP_DELAY_MILLIS : config.releaseDelay().toMillis());
    }

    /** Starts an automatic round after at most {@code delayMillis}. */
    void scheduleRound(long delayMillis) {
        long startMillis = environment.getMonotonicMillis() + delayMillis;
        if (isAutomatic() && startMillis < dueMillis) {
            timer.cancel();
            dueMillis = startMillis;
            timer = environment.schedule(Duration.ofMillis(delayMillis), this::runRound);
        }
    }

    private void runRound() {
        dueMillis = Long.MAX_VALUE;
        var _ = runSteps(false, MAX_STEPS).whenComplete((_, failure) -> {
            Throwable cause = failure == null ? null : Futures.unwrap(failure);
            if (cause == null) {
                failureBackoff.reset();
            } else if (cause instanceof CallFailedException || cause instanceof WalletException) {
                scheduleRound(failureBackoff.nextDelay().toMillis());
            } else {
                environment.halt("wallet maintenance failed", cause);
            }
        });
    }

    private CompletableFuture<Void> runSteps(boolean repeatsAllOrders, int remainingSteps) {
        return refresher
                .refresh()
                .thenCompose(_ -> {
                    if (remainingSteps == 0) {
                        return CompletableFuture.completedFuture(false);
                    }
                    watchCommittees();
                    // Repeating a transfer that stays pending takes seconds, so only the first step does.
                    var transfers = remainingSteps == MAX_STEPS
                            ? locks.repeatTransfers()
                            : CompletableFuture.completedFuture(false);
                    var actions = List.of(recovery.recoverRanges(repeatsAllOrders), transfers, locks.maintainLocks());
                    // The transfers may take longer than the next coins take to become overdue.
                    var _ = actions.getFirst().thenRun(this::scheduleRecovery);
                    return Futures.matchAny(actions);
                })
                .thenCompose(hasMoved -> {
                    if (hasMoved) {
                        return runSteps(false, remainingSteps - 1);
                    }
                    scheduleNextRound();
                    return CompletableFuture.completedFuture(null);
                });
    }

    private void scheduleRecovery() {
        if (BalanceCalculator.computeBalance(context).unsettled() > 0) {
            scheduleRound(Math.min(context.schedule().getIdleIntervalMillis(), recovery.getNextDelayMillis()));
        }
    }

    /** Contacts the ledger about once per batch while funds wait for one, and rarely otherwise. */
    private void scheduleNextRound() {
        Balance balance = BalanceCalculator.computeBalance(context);
        WalletStore store = context.store();
        long intervalMillis = context.schedule().parameters().batchIntervalMillis();
        long idleMillis = context.schedule().getIdleIntervalMillis();
        boolean isReclaimNear = store.state.locks.values().stream()
                .anyMatch(held -> held.lock.fallbackTimeMillis() < store.clock.ledgerTimeMillis() + idleMillis);
        long periodMillis = balance.pending() > 0 || isReclaimNear || locks.hasWork() ? intervalMillis : idleMillis;
        scheduleRound(environment.getRandom().nextLong(periodMillis / 2, periodMillis) + 1);
        scheduleRecovery();
        List<OpenSpend> transfers = store.state.listActiveTransfers();
        if (!transfers.isEmpty()) {
            scheduleRound(
                    transfers.stream().allMatch(open -> open.isAccepted)
                            ? config.releaseDelay().toMillis()
                            : TRANSFER_RETRY_MILLIS);
        }
    }

    private void watchCommittees() {
        for (int committeeId : context.committees().listCommitteeIds()) {
            if (isAutomatic() && watchedCommitteeIds.add(committeeId)) {
                watchCommittee(committeeId);
            }
        }
    }

    /** After a notification, the round that it starts resumes the watch. */
    private void watchCommittee(int committeeId) {
        var _ = refresher.awaitFunds(committeeId).thenAccept(hasFunds -> {
            if (hasFunds) {
                watchedCommitteeIds.remove(committeeId);
                scheduleRound(0);
            } else {
                watchCommittee(committeeId);
            }
        });
    }
}
