package org.signonce.client.wallet;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.RegistryDetails;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Brings a wallet's state up to date with the ledger. One refresh runs at a time. */
final class LedgerReader {
    private static final Set<Outcome> CONSUMING_OUTCOMES =
            Set.of(Outcome.SETTLED, Outcome.SETTLED_TO_ACCOUNT, Outcome.RETURNED);
    private static final Duration REGISTRY_TIMEOUT = Duration.ofSeconds(3);

    private final Environment environment;
    private final LedgerClient ledger;
    private final WalletStore store;
    private final WalletState state;
    private final CommitteeSelector committees;
    private final LockSchedule schedule;
    private final CommitteePoller poller;
    private long sealedHeight;

    LedgerReader(
            Environment environment,
            LedgerClient ledger,
            WalletStore store,
            LockSchedule schedule,
            CommitteeSelector committees,
            CommitteePoller poller) {
        this.schedule = schedule;
        this.poller = poller;
        this.environment = environment;
        this.ledger = ledger;
        this.store = store;
        this.state = store.state;
        this.committees = committees;
    }

    /**
     * Reads the time first, so that the locks are at least as new as the time by which maintenance judges them. The
     * spends are read last and show which coins left the locks for a credit that the account did not include. All answers
     * are applied in one turn, so no balance counts a coin twice.
     */
    CompletableFuture<Void> refresh() {
        int partition = selectPartition();
        CompletableFuture<Void> time = Futures.<PartitionStatus>call(callback -> ledger.getStatus(partition, callback))
                .thenAccept(this::applyTime);
        return CompletableFuture.allOf(time, readRegistry(partition))
                .thenCompose(
                        _ -> Futures.<AccountDetails>call(callback -> ledger.getAccountDetails(state.owner, callback)))
                .thenCompose(account -> fetchLocks().thenCompose(locks -> {
                    List<Spend> spends = state.openSpends.values().stream()
                            .map(OpenSpend::spend)
                            .toList();
                    return Futures.<List<SpendDetails>>call(callback -> ledger.getSpendDetails(spends, callback))
                            .thenAccept(details -> applyAnswers(account, locks, spends, details));
                }));
    }

    /** Updates the committees and returns the ledger time, or an estimate: a transfer does not depend on the ledger. */
    CompletableFuture<Long> tryReadRegistryAndTime() {
        int partition = selectPartition();
        CompletableFuture<Long> timeMillis = new CompletableFuture<>();
        environment.schedule(REGISTRY_TIMEOUT, () -> timeMillis.complete(store.clock.estimateTimeMillis(environment)));
        var _ = Futures.<PartitionStatus>call(callback -> ledger.getStatus(partition, callback))
                .thenAcceptBoth(
                        readRegistry(partition),
                        (status, _) -> timeMillis.complete(
                                status.sealedHeader().header().timeMillis()));
        return timeMillis;
    }

    CompletableFuture<SpendStatus> fetchSpendStatus(Spend spend) {
        return Futures.call(callback -> ledger.getSpendStatus(spend, callback));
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
        store.clock = new LedgerClock(
                status.sealedHeader().header().timeMillis(),
                environment.getWallMillis(),
                environment.getMonotonicMillis());
    }

    private CompletableFuture<Void> readRegistry(int partition) {
        return Futures.<RegistryDetails>call(callback -> ledger.getRegistryDetails(partition, callback))
                .thenAcceptBoth(poller.fetchAnnouncements(partition), (details, _) -> applyRegistry(details));
    }

    private void applyRegistry(RegistryDetails details) {
        poller.addOperators(details.registry());
        committees.update(details);
        Map<Integer, Long> penalties = committees.computePenalties();
        if (!penalties.equals(state.committeePenalties)) {
            state.committeePenalties = penalties;
            store.saveCheckpoint();
        }
    }

    /** A held lock is absent from the listing if it is closed, or if the batch that creates it has not ended. */
    private CompletableFuture<List<LockStatus>> fetchLocks() {
        List<CompletableFuture<List<LockStatus>>> listings = committees.listCommittees().stream()
                .map(committee -> Futures.<List<LockStatus>>call(
                        callback -> ledger.getLocks(committee.id(), state.owner, callback)))
                .toList();
        return Futures.collect(listings).thenCompose(pages -> {
            List<LockStatus> listed = pages.stream().flatMap(List::stream).toList();
            Set<Lock> listedLocks = listed.stream().map(LockStatus::lock).collect(Collectors.toSet());
            return Futures.collect(state.locks.values().stream()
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

    private void applyAnswers(
            AccountDetails account, List<LockStatus> locks, List<Spend> spends, List<SpendDetails> details) {
        // The wallet's own new locks come first, because their offsets are known.
        for (int index = 0; index < spends.size(); index++) {
            Lock lock = getOwnNewLock(spends.get(index), details.get(index));
            if (lock != null) {
                state.addLock(lock, true);
            }
        }
        for (LockStatus status : locks) {
            HeldLock held = state.addLock(status.lock(), false);
            switch (status.state()) {
                case OPEN, RECLAIM_QUEUED -> held.update(status);
                case FULLY_SPENT, RECLAIMED -> state.locks.remove(held.id);
            }
        }
        state.accountBalance = account.getAvailableAmount();
        state.reservedAmount = account.reservedAmount();
        state.incomingAmount = 0;
        state.owedAmount = 0;
        long creditedHeight = Math.max(account.creditedHeight(), sealedHeight);
        for (int index = 0; index < spends.size(); index++) {
            OpenSpend open = state.openSpends.get(spends.get(index).paymentId());
            if (open != null) {
                long incomingAmount = computeIncomingAmount(open, details.get(index), creditedHeight);
                long owedAmount = getOwedAmount(details.get(index));
                state.incomingAmount += incomingAmount;
                state.owedAmount += owedAmount;
                applySpend(correctReleaseTime(open), details.get(index), incomingAmount > 0 || owedAmount > 0);
            }
        }
        store.saveCheckpoint();
    }

    private @Nullable Lock getOwnNewLock(Spend spend, SpendDetails details) {
        Decision decision = details.status().certificate();
        boolean created = decision != null && decision.outcome() == Outcome.SETTLED;
        return created && spend.payee().key().equals(state.owner) ? spend.getPayeeLock() : null;
    }

    private long computeIncomingAmount(OpenSpend open, SpendDetails details, long creditedHeight) {
        Decision decision = details.status().certificate();
        if (decision == null || decision.height() <= creditedHeight) {
            return details.refunds().inTransitAmount();
        }
        boolean paysAccount = open.paysOwner() && getOwnNewLock(open.spend(), details) == null;
        return details.refunds().inTransitAmount()
                + details.returnedAmount()
                + (paysAccount ? details.lockPaidAmount() : 0);
    }

    /** Under rules version 1, which reserves no payment, the ledger reports paid refunds as owed too. */
    private static long getOwedAmount(SpendDetails details) {
        return details.reservedUntilHeight() > 0 ? details.refunds().owedAmount() : 0;
    }

    /** A claim consumes the coins that it does not overlap only under rules version 2, where it reports their amount. */
    private static boolean hasConsumedInputs(SpendDetails details) {
        Decision decision = details.status().certificate();
        return decision != null
                && (CONSUMING_OUTCOMES.contains(decision.outcome())
                        || details.lockPaidAmount() > 0
                        || details.returnedAmount() > 0);
    }

    /** The estimate of ledger time runs ahead after a clock step or a ledger stall. */
    private OpenSpend correctReleaseTime(OpenSpend open) {
        long timeMillis = store.clock.ledgerTimeMillis();
        if (open.releaseTimeMillis() <= timeMillis + schedule.getRecoveryDelayMillis()) {
            return open;
        }
        OpenSpend corrected = new OpenSpend(open.spend(), open.kind(), timeMillis);
        state.openSpends.put(open.spend().paymentId(), corrected);
        return corrected;
    }

    /** A payment is kept until it is overdue, so that a retry of its invoice gets the same bytes. */
    private void applySpend(OpenSpend open, SpendDetails details, boolean awaitsCredit) {
        SpendStatus status = details.status();
        Spend spend = open.spend();
        Decision decision = status.certificate();
        boolean isOverdue = open.isOverdue(schedule, store.clock.ledgerTimeMillis());
        if (hasConsumedInputs(details)) {
            state.listHeldInputs(spend).forEach(input -> state.getLock(input).addSettledRange(input));
        }
        boolean hasSettled = decision != null && CONSUMING_OUTCOMES.contains(decision.outcome());
        if (!hasSettled
                && (state.isConsumed(spend)
                        || status.reversal() != null
                        || (!open.isActiveTransfer() && (isOverdue || open.kind() != OpenSpend.Kind.PAYMENT)))) {
            // The spend has failed, which a spend of another device may have caused.
            state.listHeldInputs(spend).forEach(input -> state.getLock(input).offsetSuspect = true);
            if (open.isActiveTransfer() && decision == null) {
                state.abandonTransfer(spend);
            }
        }
        boolean isFinished = decision != null || state.isFullyConsumed(spend);
        if (isFinished && !awaitsCredit && (isOverdue || open.kind() != OpenSpend.Kind.PAYMENT)) {
            state.removeSpend(spend);
        }
    }
}
