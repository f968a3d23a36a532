package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.signonce.client.Futures;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Brings a wallet's state up to date with the ledger. One refresh runs at a time. */
final class LedgerReader {
    private final Environment environment;
    private final LedgerClient ledger;
    private final WalletStore store;
    private final WalletState state;
    private final CommitteeSelector committees;
    private long sealedHeight;

    LedgerReader(Environment environment, LedgerClient ledger, WalletStore store, CommitteeSelector committees) {
        this.environment = environment;
        this.ledger = ledger;
        this.store = store;
        this.state = store.state;
        this.committees = committees;
    }

    /** Reads the time first, so that the locks are at least as new as the time by which maintenance judges them. */
    CompletableFuture<Void> refresh(Consumer<Registry> registryListener) {
        int partition = selectPartition();
        CompletableFuture<Void> time = Futures.<PartitionStatus>call(callback -> ledger.getStatus(partition, callback))
                .thenAccept(this::applyTime);
        CompletableFuture<Void> registry = Futures.<Registry>call(callback -> ledger.getRegistry(partition, callback))
                .thenAccept(registryListener.andThen(committees::update));
        return CompletableFuture.allOf(time, registry)
                .thenCompose(_ -> readTransfers())
                .thenCompose(_ -> readLocks())
                .thenCompose(_ -> Futures.<AccountStatus>call(callback -> ledger.getAccount(state.owner, callback)))
                .thenAccept(account -> {
                    state.accountBalance = account.balance();
                    store.saveCheckpoint();
                });
    }

    /** Waits for the batch after the one that the last refresh saw. */
    CompletableFuture<PartitionStatus> awaitNextBatch() {
        return Futures.call(callback -> ledger.awaitSealed(selectPartition(), sealedHeight + 1, callback));
    }

    /** Returns those of {@code spends} whose reversal the ledger holds. */
    CompletableFuture<Set<Spend>> fetchReversedSpends(List<Spend> spends) {
        return Futures.<List<SpendStatus>>call(callback -> ledger.getSpendStatuses(spends, callback))
                .thenApply(statuses -> IntStream.range(0, spends.size())
                        .filter(index -> statuses.get(index).reversal() != null)
                        .mapToObj(spends::get)
                        .collect(Collectors.toSet()));
    }

    /** Prefers the partition of an unconfirmed lock, because partitions learn of a batch at different times. */
    private int selectPartition() {
        return state.locks.values().stream()
                .filter(held -> held.proof == null)
                .findFirst()
                .map(held -> ledger.getRouting().getLockPartition(held.lock.committeeId(), state.owner))
                .orElseGet(() -> ledger.getRouting().getAccountPartition(state.owner));
    }

    private void applyTime(PartitionStatus status) {
        sealedHeight = status.getSealedHeight();
        store.clock = new LedgerClock(status.sealedHeader().header().timeMillis(), environment.getWallMillis());
    }

    private CompletableFuture<Void> readTransfers() {
        List<Spend> spends =
                state.listTransfers().stream().map(OpenSpend::spend).toList();
        return Futures.<List<SpendStatus>>call(callback -> ledger.getSpendStatuses(spends, callback))
                .thenAccept(statuses -> {
                    for (int index = 0; index < spends.size(); index++) {
                        Decision decision = statuses.get(index).certificate();
                        if (decision != null) {
                            applyTransfer(
                                    spends.get(index),
                                    decision,
                                    statuses.get(index).isConfirmed());
                        } else if (state.isConsumed(spends.get(index))) {
                            // The locks were read before this answer, so another spend or a reclaim took the coins.
                            state.removeSpend(spends.get(index));
                        }
                    }
                });
    }

    private void applyTransfer(Spend spend, Decision decision, boolean confirmed) {
        Lock lock = spend.getPayeeLock();
        if (lock != null && lock.owner().equals(state.owner) && decision.outcome() == Outcome.SETTLED) {
            state.addLock(lock, true);
            state.removeSpend(spend);
        } else if (confirmed) {
            state.removeSpend(spend);
        }
    }

    private CompletableFuture<Void> readLocks() {
        List<CompletableFuture<List<LockStatus>>> listings = committees.listCommittees().stream()
                .map(committee -> Futures.<List<LockStatus>>call(
                        callback -> ledger.getLocks(committee.id(), state.owner, callback)))
                .toList();
        return Futures.collect(listings).thenCompose(pages -> {
            Set<Hash> liveIds = new HashSet<>();
            pages.stream().flatMap(List::stream).forEach(status -> {
                HeldLock held = state.addLock(status.lock(), false);
                held.update(status);
                liveIds.add(held.id);
            });
            store.saveCheckpoint();
            List<CompletableFuture<Void>> lookups = new ArrayList<>();
            for (HeldLock held : state.locks.values()) {
                if (!liveIds.contains(held.id)) {
                    lookups.add(readUnlistedLock(held));
                }
            }
            return Futures.collect(lookups).thenAccept(_ -> {});
        });
    }

    /** A lock is absent from the listing if it is closed, or if the batch that creates it has not ended. */
    private CompletableFuture<Void> readUnlistedLock(HeldLock held) {
        return Futures.<CallResult<LockStatus>>capture(
                        callback -> ledger.getLock(held.lock.committeeId(), state.owner, held.id, callback))
                .thenAccept(result -> {
                    if (result instanceof CallResult.Failure<LockStatus> failure
                            && failure.code() == ErrorCode.NOT_FOUND) {
                        return;
                    }
                    LockStatus.State lockState = result.getOrThrow().state();
                    if (lockState == LockStatus.State.FULLY_SPENT || lockState == LockStatus.State.RECLAIMED) {
                        state.locks.remove(held.id);
                    }
                });
    }
}
