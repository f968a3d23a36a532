package org.signonce.client.wallet;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.OwnerRestriction;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.RegistryDetails;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;

/** Brings a wallet's state up to date with the ledger. One refresh runs at a time. */
final class LedgerReader {
    private static final int MAX_READ_ATTEMPTS = 3;
    private static final Duration REGISTRY_TIMEOUT = Duration.ofSeconds(3);

    private final Environment environment;
    private final LedgerClient ledger;
    private final WalletStore store;
    private final WalletState state;
    private final CommitteeSelector committees;
    private final FundsWatcher watcher;
    private final LedgerAnswers answers;
    private final CommitteePoller poller;
    private final RegistrySnapshot registrySnapshot;
    private final long[] owedAmountsByPartition;
    private final PartitionMonitor partitions;
    private long sealedHeight;

    /** The committees whose partition the last refresh has left out. */
    private Set<Integer> skippedIds = Set.of();

    LedgerReader(WalletContext context, CommitteePoller poller, FundsWatcher watcher, LedgerAnswers answers) {
        this.environment = context.environment();
        this.ledger = context.ledger();
        this.store = context.store();
        this.state = store.state;
        this.committees = context.committees();
        this.poller = poller;
        this.watcher = watcher;
        this.answers = answers;
        this.partitions = new PartitionMonitor(context);
        this.owedAmountsByPartition = new long[ledger.getRouting().getPartitionCount()];
        this.registrySnapshot = new RegistrySnapshot(environment.getStorage(), poller.getAnnouncements());
        registrySnapshot
                .restoreRegistry(state.networkId)
                .ifPresent(registry -> applyRegistry(new RegistryDetails(registry, List.of())));
    }

    /** Reads the time first, so that the locks are at least as new as the time by which maintenance judges them. */
    CompletableFuture<Void> refresh() {
        poller.recheckSilentCommittees();
        return partitions.findUnreadableCommitteeIds().thenCompose(committeeIds -> {
            skippedIds = committeeIds;
            return readPartitions();
        });
    }

    boolean hasSkippedPartition() {
        return !skippedIds.isEmpty();
    }

    /**
     * After a refresh, the other partitions' money can pay. But the balance is not current if a skipped one holds some too, as any may
     * for a restored wallet that has never read them all.
     */
    void requireOwnPartitions() {
        if (state.lacksPaidInvoices() && hasSkippedPartition()) {
            throw new CallFailedException(
                    ErrorCode.UNAVAILABLE,
                    "a restored wallet may have locks in committeeIds=%s, whose ledger partition does not answer"
                            .formatted(skippedIds));
        }
        Stream.of(
                        state.locks.values().stream().map(held -> held.lock.committeeId()),
                        state.openSpends.values().stream().map(open -> open.spend.committeeId()),
                        state.returnBalances.keySet().stream())
                .flatMap(committeeIds -> committeeIds)
                .filter(skippedIds::contains)
                .findFirst()
                .ifPresent(committeeId -> {
                    throw new CallFailedException(
                            ErrorCode.UNAVAILABLE,
                            "the ledger partition of this wallet's locks in committeeId=%d does not answer"
                                    .formatted(committeeId));
                });
    }

    private Stream<HeldLock> streamReadableLocks() {
        return state.locks.values().stream().filter(held -> !skippedIds.contains(held.lock.committeeId()));
    }

    private List<Integer> listReadableCommitteeIds() {
        return committees.listCommitteeIds().stream()
                .filter(id -> !skippedIds.contains(id))
                .toList();
    }

    private CompletableFuture<Void> readPartitions() {
        int partition = selectPartition();
        CompletableFuture<Void> time = Futures.<PartitionStatus>call(callback -> ledger.getStatus(partition, callback))
                .thenAccept(this::applyTime);
        CompletableFuture<Void> lockLimit = Futures.<LockLimit>call(
                        callback -> ledger.getLockLimit(partition, callback))
                .thenAccept(limit -> state.lockLimit = limit);
        return CompletableFuture.allOf(time, readRegistry(partition), readDebts(), readRestriction(), lockLimit)
                .thenCompose(_ -> readFunds(1));
    }

    private CompletableFuture<?> readRestriction() {
        return CompletableFuture.allOf(
                Futures.<OwnerRestriction>call(callback -> ledger.getRestriction(state.owner, callback))
                        .thenAccept(restriction -> state.restriction = restriction),
                Futures.<Optional<LockRestriction>>call(callback -> ledger.getLockRestriction(state.owner, callback))
                        .thenAccept(this::mergeLockRestriction),
                Futures.<Optional<LockRestriction>>capture(
                                callback -> ledger.tryGetNewestLockRestriction(state.owner, callback))
                        .thenAccept(this::mergeLockRestriction));
    }

    /** The stored restriction stays until it expires, because the partitions that answer may not know it yet. */
    private void mergeLockRestriction(Optional<LockRestriction> answer) {
        state.lockRestriction = Stream.concat(Stream.ofNullable(state.lockRestriction), answer.stream())
                .filter(restriction -> restriction.expiryTimeMillis() >= store.clock.ledgerTimeMillis())
                .reduce(LockRestriction::mergeWith)
                .orElse(null);
    }

    /** A partition that does not answer keeps its last amount, because a debt is not part of the funds. */
    private CompletableFuture<?> readDebts() {
        return Futures.collect(IntStream.range(0, owedAmountsByPartition.length)
                .mapToObj(partition -> Futures.<CallResult<Long>>capture(
                                callback -> ledger.getOwedAmount(partition, state.owner, callback))
                        .thenAccept(result -> {
                            if (result instanceof CallResult.Success<Long>(Long amount)) {
                                owedAmountsByPartition[partition] = amount;
                            }
                        }))
                .toList());
    }

    /**
     * Reads where coins arrive before where they leave, and applies all answers in one turn, so no balance counts a coin twice.
     * The spends show which coins left the locks for a credit that the account did not include. If a return balance has grown
     * meanwhile, the answers may miss those coins, and are read again.
     */
    private CompletableFuture<Void> readFunds(int attemptNumber) {
        var account = Futures.<AccountDetails>call(callback -> ledger.getAccountDetails(state.owner, callback));
        var funds = watcher.fetchFunds(listReadableCommitteeIds());
        return CompletableFuture.allOf(account, funds)
                .thenCompose(_ -> fetchLocks())
                .thenCompose(locks -> {
                    List<OpenSpend> spends = state.openSpends.values().stream()
                            .filter(open -> !skippedIds.contains(open.spend.committeeId()))
                            .toList();
                    var details = Futures.<List<SpendDetails>>call(callback -> ledger.getSpendDetails(
                            spends.stream().map(open -> open.spend).toList(), callback));
                    var proofs = watcher.fetchProofs(
                            locks.stream().map(LockStatus::lock).toList());
                    return CompletableFuture.allOf(details, proofs)
                            .thenCompose(_ -> checkReturnsUnchanged(funds.join()))
                            .thenCompose(isConsistent -> {
                                if (!isConsistent && attemptNumber < MAX_READ_ATTEMPTS) {
                                    return readFunds(attemptNumber + 1);
                                }
                                watcher.applyFunds(funds.join());
                                return answers.applyAnswers(
                                        account.join(),
                                        sealedHeight,
                                        locks,
                                        proofs.join(),
                                        spends,
                                        details.join(),
                                        LongStream.of(owedAmountsByPartition).sum());
                            });
                });
    }

    private CompletableFuture<Boolean> checkReturnsUnchanged(Map<Integer, Funds> earlier) {
        List<Integer> committeeIds = streamReadableLocks()
                .filter(held -> held.nextOffset > held.settledRanges.getTotalLength())
                .map(held -> held.lock.committeeId())
                .distinct()
                .toList();
        return watcher.fetchFunds(committeeIds)
                .thenApply(later -> later.entrySet().stream()
                        .allMatch(entry -> entry.getValue().returnedTotal()
                                == earlier.getOrDefault(entry.getKey(), entry.getValue())
                                        .returnedTotal()));
    }

    /** Updates the committees and returns the ledger time, or an estimate: a transfer is also signed while the ledger is down. */
    CompletableFuture<Long> tryReadRegistryAndTime() {
        // The partition that decides a transfer must know its committee, and only partition 0 shows a new one at once.
        int partition = streamReadableLocks()
                .map(held -> ledger.getRouting().getLockPartition(held.lock.committeeId(), state.owner))
                .max(Integer::compare)
                .orElseGet(this::selectPartition);
        CompletableFuture<Long> timeMillis = new CompletableFuture<>();
        environment.schedule(
                REGISTRY_TIMEOUT, () -> timeMillis.complete(store.clock.estimateWithoutWallClock(environment)));
        var _ = Futures.<PartitionStatus>call(callback -> ledger.getStatus(partition, callback))
                .thenAcceptBoth(
                        readRegistry(partition),
                        (status, _) -> timeMillis.complete(
                                status.sealedHeader().header().timeMillis()));
        return timeMillis;
    }

    /** Waits for the batch after the one that the last refresh saw. */
    CompletableFuture<PartitionStatus> awaitNextBatch() {
        return Futures.call(callback -> ledger.awaitSealed(selectPartition(), sealedHeight + 1, callback));
    }

    /** Prefers the partition of an unconfirmed lock, because partitions learn of a batch at different times. */
    private int selectPartition() {
        return streamReadableLocks()
                .filter(held -> held.proof == null)
                .findFirst()
                .map(held -> ledger.getRouting().getLockPartition(held.lock.committeeId(), state.owner))
                .orElseGet(() -> ledger.getRouting().getAccountPartition(state.owner));
    }

    private void applyTime(PartitionStatus status) {
        sealedHeight = status.getSealedHeight();
        correctSigningTimes(status.sealedHeader().header().timeMillis());
        store.clock = store.clock.observeTime(
                status.sealedHeader().header().timeMillis(),
                ledger.getRouting().directory().parameters().batchIntervalMillis(),
                environment);
    }

    /** If the estimate of ledger time is behind, so are those of the spends since the last refresh, which would be overdue early. */
    private void correctSigningTimes(long timeMillis) {
        long lagMillis = Math.max(0, timeMillis - store.clock.estimateTimeMillis(environment));
        for (OpenSpend open : state.openSpends.values()) {
            long signedMillis = open.signingTime.ledgerTimeMillis();
            if (signedMillis >= store.clock.ledgerTimeMillis() && signedMillis < timeMillis) {
                open.signingTime = new SigningTime(
                        Math.min(timeMillis, signedMillis + lagMillis), open.signingTime.monotonicMillis());
            }
        }
    }

    private CompletableFuture<Void> readRegistry(int partition) {
        return Futures.<RegistryDetails>call(callback -> ledger.getRegistryDetails(partition, callback))
                .thenAcceptBoth(poller.fetchAnnouncements(partition), (details, _) -> applyRegistry(details));
    }

    private void applyRegistry(RegistryDetails details) {
        poller.addOperators(details.registry());
        committees.update(details);
        registrySnapshot.saveRegistry(details.registry());
        Map<Integer, Long> penalties = committees.computePenalties();
        if (!penalties.equals(state.committeePenalties)) {
            state.committeePenalties = penalties;
            store.saveCheckpoint();
        }
    }

    /** A held lock is absent from the listing if it is closed, or if the batch that creates it has not ended. */
    private CompletableFuture<List<LockStatus>> fetchLocks() {
        List<CompletableFuture<List<LockStatus>>> listings = listReadableCommitteeIds().stream()
                .map(committeeId ->
                        Futures.<List<LockStatus>>call(callback -> ledger.getLocks(committeeId, state.owner, callback)))
                .toList();
        return Futures.collect(listings).thenCompose(pages -> {
            List<LockStatus> listed = pages.stream().flatMap(List::stream).toList();
            Set<Lock> listedLocks = listed.stream().map(LockStatus::lock).collect(Collectors.toSet());
            return Futures.collect(streamReadableLocks()
                            .filter(held -> !listedLocks.contains(held.lock))
                            .map(this::fetchUnlistedLock)
                            .toList())
                    .thenApply(unlisted -> Stream.concat(
                                    listed.stream(), unlisted.stream().flatMap(Optional::stream))
                            .toList());
        });
    }

    private CompletableFuture<Optional<LockStatus>> fetchUnlistedLock(HeldLock held) {
        return Futures.<CallResult<LockStatus>>capture(
                        callback -> ledger.getLock(held.lock.committeeId(), state.owner, held.id, callback))
                .thenApply(result -> result instanceof CallResult.Failure<LockStatus> failure
                                && failure.code() == ErrorCode.NOT_FOUND
                        ? Optional.empty()
                        : Optional.of(result.getOrThrow()));
    }
}
