package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.guarantor.OffsetRequest;

/** Asks the guarantors how far a lock is signed, if the wallet did not create it or another device may have used it. */
final class OffsetRecovery {
    private final WalletState state;
    private final CommitteeSelector committees;
    private final CommitteePoller poller;
    private CompletableFuture<Void> lastCheck = CompletableFuture.completedFuture(null);

    OffsetRecovery(WalletState state, CommitteeSelector committees, CommitteePoller poller) {
        this.state = state;
        this.committees = committees;
        this.poller = poller;
    }

    /**
     * Returns which of the reported offsets to take, where 1 is the highest.
     *
     * <p>Fewer than 2k - n liars cannot raise the (2k - n)-th highest. It covers every certified spend while silent and
     * lying members together are at most n - k. Where 2k - n is 1, the second-highest is taken if the answers allow it.
     * The rank never exceeds n - k + 1, so that k members are clear of the coins above the offset.
     *
     * @param isSpendable whether the wallet already pays from the lock, in which case one liar must not make it skip
     */
    static int computeRank(Committee committee, int answerCount, boolean isSpendable) {
        int spareCount = committee.size() - committee.threshold();
        int rank = Math.min(Math.max(2, committee.getQuorumOverlap()), spareCount + 1);
        return isSpendable ? rank : Math.min(rank, answerCount - spareCount);
    }

    /** A new lock whose committee has no reachable quorum stays pending until a later call. */
    CompletableFuture<Void> recoverOffsets() {
        return queryLocks(held ->
                !held.offsetKnown || ((held.offsetSuspect || state.mayBeOlderCopy) && held.getUnsignedAmount() > 0));
    }

    /** Finds coins that another store of the key has spent without the ledger. Concurrent calls share one query. */
    CompletableFuture<Void> checkOffsets() {
        if (lastCheck.isDone()) {
            lastCheck = queryLocks(held -> held.isReady() && held.getUnsignedAmount() > 0);
        }
        return lastCheck;
    }

    private CompletableFuture<Void> queryLocks(Predicate<HeldLock> isSelected) {
        List<HeldLock> locks = state.locks.values().stream().filter(isSelected).toList();
        List<CompletableFuture<Void>> queries = new ArrayList<>();
        for (List<HeldLock> committeeLocks : InputSelector.groupByCommittee(locks)) {
            committeeLocks.stream()
                    .gather(Gatherers.windowFixed(OffsetRequest.MAX_LOCKS))
                    .forEach(chunk -> queries.add(queryCommittee(chunk)));
        }
        return Futures.collect(queries).thenAccept(_ -> {});
    }

    private CompletableFuture<Void> queryCommittee(List<HeldLock> locks) {
        Committee committee = committees.getCommittee(locks.getFirst().lock.committeeId());
        return poller.fetchOffsets(committee, locks).thenAccept(reports -> {
            for (int index = 0; index < locks.size() && reports.size() >= committee.threshold(); index++) {
                int lockIndex = index;
                List<Long> offsets = reports.stream()
                        .map(report -> report.get(lockIndex))
                        .sorted(Comparator.reverseOrder())
                        .toList();
                HeldLock held = locks.get(index);
                state.observeOffset(held, offsets.get(computeRank(committee, offsets.size(), held.offsetKnown) - 1));
                held.offsetKnown = true;
                held.offsetSuspect = false;
            }
        });
    }
}
