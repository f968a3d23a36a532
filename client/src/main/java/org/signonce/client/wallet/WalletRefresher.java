package org.signonce.client.wallet;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Environment;

/** Runs a wallet's refreshes and ledger operations one after another, so that an older answer never overwrites a newer one. */
final class WalletRefresher {
    private static final long MAX_REGISTRY_AGE_MILLIS = 500;

    private final WalletContext context;
    private final WalletStore store;
    private final WalletState state;
    private final OverdueTimer timer;
    private final FundsWatcher watcher;
    private final LedgerReader reader;
    private final OffsetRecovery offsetRecovery;
    private final TransferRestorer restorer;
    private final LockFunder funder;
    private final CommitteeFinder finder;

    private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);
    private @Nullable CompletableFuture<Void> queuedRefresh;
    private CompletableFuture<Void> nextRefresh = new CompletableFuture<>();
    private @Nullable CompletableFuture<Long> recentTime;
    private long recentTimeReadMillis;

    WalletRefresher(
            WalletContext context,
            OverdueTimer timer,
            CommitteePoller poller,
            LockFunder funder,
            CommitteeFinder finder,
            FundingRestorer earlierFundings) {
        this.context = context;
        this.store = context.store();
        this.state = store.state;
        this.timer = timer;
        this.funder = funder;
        this.finder = finder;
        this.restorer = new TransferRestorer(context, earlierFundings);
        this.watcher = new FundsWatcher(context);
        this.reader = new LedgerReader(context, poller, watcher, new LedgerAnswers(context, timer));
        this.offsetRecovery = new OffsetRecovery(state, context.committees(), poller);
    }

    /** Reads the ledger and locks what has returned. Callers share a refresh that has not started. */
    CompletableFuture<Void> refresh() {
        if (lastTask.isDone()) {
            return runTask(this::readLedger);
        }
        if (queuedRefresh == null) {
            queuedRefresh = runTask(() -> {
                queuedRefresh = null;
                return readLedger();
            });
        }
        return queuedRefresh;
    }

    /** Completes when a refresh next succeeds, and starts none. */
    CompletableFuture<Void> awaitNextRefresh() {
        return nextRefresh;
    }

    /** See {@link FundsWatcher#awaitFunds}. */
    CompletableFuture<Boolean> awaitFunds(int committeeId) {
        return watcher.awaitFunds(committeeId);
    }

    /** Completes at the next batch, or earlier if funds arrive. */
    CompletableFuture<?> awaitLedgerChange() {
        return CompletableFuture.anyOf(Stream.concat(
                        Stream.of(reader.awaitNextBatch()),
                        context.committees().listCommitteeIds().stream().map(watcher::awaitFunds))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Updates the committees and returns the ledger time or an estimate. Transfers in quick succession share one read. */
    CompletableFuture<Long> readRecentTime() {
        Environment environment = context.environment();
        if (recentTime == null
                || (recentTime.isDone()
                        && environment.getMonotonicMillis() - recentTimeReadMillis > MAX_REGISTRY_AGE_MILLIS)) {
            recentTime = reader.tryReadRegistryAndTime()
                    .whenComplete((_, _) -> recentTimeReadMillis = environment.getMonotonicMillis());
        }
        return recentTime;
    }

    <T> CompletableFuture<T> runTask(Supplier<CompletableFuture<T>> task) {
        CompletableFuture<T> result = lastTask.handle((_, _) -> null).thenCompose(_ -> task.get());
        lastTask = result;
        return result;
    }

    /** Returns whether the last refresh has left out a ledger partition, which may hold a lock that the wallet does not know. */
    boolean hasSkippedPartition() {
        return reader.hasSkippedPartition();
    }

    TransferRestorer getRestorer() {
        return restorer;
    }

    /** Looks for transfers of another store of the key, on the ledger and at the guarantors. It needs an answer of neither. */
    CompletableFuture<?> checkOtherStores() {
        return CompletableFuture.allOf(restorer.tryRead(), offsetRecovery.checkOffsets())
                .thenRun(() -> {
                    if (state.lacksEarlierTransfers) {
                        store.saveCheckpoint();
                    }
                });
    }

    /** Refreshes, and reads the key's earlier transfers: see {@link TransferRestorer#awaitRead}. */
    CompletableFuture<Boolean> readEarlierTransfers() {
        return refresh().thenCompose(_ -> restorer.awaitRead());
    }

    /** Runs {@code task} directly after a refresh. */
    <T> CompletableFuture<T> runAfterRefresh(Supplier<CompletableFuture<T>> task) {
        return runTask(() -> readLedger().thenCompose(_ -> task.get()));
    }

    private CompletableFuture<Void> readLedger() {
        return funder.resubmitFundings()
                .thenCompose(_ -> reader.refresh())
                .thenCompose(_ -> CompletableFuture.allOf(
                        Futures.collect(watcher.listMissingCollections().stream()
                                .map(funder::submitOperation)
                                .toList()),
                        lockReturns(),
                        offsetRecovery.recoverOffsets()))
                .thenRun(reader::requireOwnPartitions)
                .thenCompose(_ -> restorer.startRead())
                .thenRun(() -> {
                    state.locks.values().forEach(held -> held.updateOverdueOffset(timer));
                    store.saveCheckpoint();
                    CompletableFuture<Void> finished = nextRefresh;
                    nextRefresh = new CompletableFuture<>();
                    finished.complete(null);
                });
    }

    /** Returns are locked at once, because a tap is signed offline. Merging bounds the number of locks. */
    private CompletableFuture<Void> lockReturns() {
        if (state.returnBalances.isEmpty() || !context.canCreateLocks()) {
            return CompletableFuture.completedFuture(null);
        }
        return Futures.collect(state.returnBalances.entrySet().stream()
                        .map(entry -> lockReturnBalance(entry.getKey(), entry.getValue()))
                        .toList())
                .thenCompose(_ -> watcher.fetchProofs(state.locks.values().stream()
                        .filter(HeldLock::isAwaitingInstantProof)
                        .map(held -> held.lock)
                        .toList()))
                .thenAccept(proofs -> {
                    state.addProofs(proofs);
                    store.saveCheckpoint();
                });
    }

    private CompletableFuture<Void> lockReturnBalance(int sourceId, long amount) {
        return finder.findReturnCommittee(sourceId)
                .thenCompose(target -> target.map(targetId ->
                                context.schedule().createTerms(state.owner, targetId, store.clock.ledgerTimeMillis()))
                        .map(terms -> funder.lockReturns(sourceId, amount, terms))
                        .orElseGet(() ->
                                context.committees().rankCommittees(state, null).isEmpty()
                                        ? funder.withdrawReturns(sourceId, amount)
                                        : CompletableFuture.completedFuture(null)));
    }
}
