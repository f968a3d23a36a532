package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Spend;

/**
 * Decides which coins move into a new lock: those of locks that near their end, whose committee is retired or
 * compromised, or that one spend could soon not take together. A lock that the user has reclaimed is not renewed, and
 * moves only with other reclaimed ones. Moving coins cannot pay until the ledger attests the new lock,
 * and the device may go offline before that, so each step leaves at least half of the wallet's funds spendable.
 */
final class RenewalPlanner {
    /** Leaves a spend room for two locks that arrive during the merge. */
    private static final int MAX_LOCK_COUNT = Spend.MAX_INPUTS - 2;

    /** The largest locks, which a merge leaves alone. */
    private static final int UNMERGED_LOCK_COUNT = 2;

    private final WalletState state;
    private final LockSchedule schedule;
    private final CommitteeSelector committees;

    RenewalPlanner(WalletState state, LockSchedule schedule, CommitteeSelector committees) {
        this.state = state;
        this.schedule = schedule;
        this.committees = committees;
    }

    /** Returns the inputs of each renewal into {@code targetCommitteeId}. It changes no lock. */
    List<List<Input>> planStep(int targetCommitteeId, long timeMillis) {
        long keyHash = PartitionKey.hashKey(state.networkId, state.owner);
        List<HeldLock> moving = new ArrayList<>();
        List<HeldLock> staying = new ArrayList<>();
        for (HeldLock held : state.locks.values()) {
            if (held.isReady()
                    && !state.isRecalled(held)
                    && !(held.isWithdrawn && schedule.isLastRenewalStep(held.lock, timeMillis))
                    && held.getUnsignedAmount() > 0
                    && schedule.isSpendable(held.lock, timeMillis)
                    && committees.canCertify(held.lock.committeeId())) {
                boolean moves = (!held.isWithdrawn
                                && schedule.isDueForRenewal(held.lock, timeMillis, state.longestConsentMillis))
                        || committees.shouldMove(keyHash, held.lock.committeeId(), targetCommitteeId);
                (moves ? moving : staying).add(held);
            }
        }
        if (InputSelector.groupByCommittee(staying).size() > 1) {
            Predicate<HeldLock> isElsewhere = held -> held.lock.committeeId() != targetCommitteeId;
            moving.addAll(staying.stream().filter(isElsewhere).toList());
            staying.removeIf(isElsewhere);
        }
        long totalAmount = InputSelector.sumUnsigned(moving) + InputSelector.sumUnsigned(staying);
        if (staying.size() > MAX_LOCK_COUNT) {
            staying.sort(InputSelector.LARGEST_FIRST);
            for (List<HeldLock> group : partitionByWithdrawal(staying)) {
                // Any two of these fit into one new lock, so each merge reduces the number of locks.
                List<HeldLock> mergeable = group.stream()
                        .skip(UNMERGED_LOCK_COUNT)
                        .filter(held -> held.getUnsignedAmount() <= state.lockLimit.maxAmount() / 2)
                        .toList();
                if (mergeable.size() > 1) {
                    moving.addAll(mergeable);
                }
            }
        }
        moving.sort(InputSelector.EARLIEST_FIRST);
        long urgentAmount = InputSelector.sumUnsigned(moving.stream()
                .filter(held -> schedule.isLastRenewalStep(held.lock, timeMillis))
                .toList());
        Set<Integer> busyIds = findBusyCommittees(timeMillis);
        moving.removeIf(held ->
                busyIds.contains(held.lock.committeeId()) && !schedule.isLastRenewalStep(held.lock, timeMillis));
        List<List<Input>> moves = new ArrayList<>();
        long budget = Math.max(urgentAmount, Math.ceilDiv(totalAmount, 2));
        for (List<HeldLock> group : partitionByWithdrawal(moving)) {
            moves.addAll(InputSelector.splitIntoSpends(group, budget, state.lockLimit.maxAmount()));
            budget -= InputSelector.sumUnsigned(group);
        }
        return moves;
    }

    /** Returns the terms of the lock that {@code inputs} move into. Reclaimed coins return no later than they would have. */
    LockTerms limitTerms(List<Input> inputs, LockTerms terms) {
        long fallbackTimeMillis = inputs.stream()
                .map(state::getLock)
                .filter(held -> held.isWithdrawn)
                .mapToLong(held -> held.lock.fallbackTimeMillis())
                .reduce(terms.fallbackTimeMillis(), Math::min);
        return new LockTerms(terms.owner(), terms.committeeId(), fallbackTimeMillis);
    }

    /** Returns the locks that the user has not reclaimed, and then the others. */
    private static List<List<HeldLock>> partitionByWithdrawal(List<HeldLock> locks) {
        return List.of(
                locks.stream().filter(held -> !held.isWithdrawn).toList(),
                locks.stream().filter(held -> held.isWithdrawn).toList());
    }

    /**
     * Returns the committees whose last step is unfinished. Only the wallet's own moves count, so that a stranger cannot delay a
     * renewal by sending it locks.
     */
    private Set<Integer> findBusyCommittees(long timeMillis) {
        boolean awaitsProof = state.locks.values().stream().anyMatch(HeldLock::isAwaitingInstantProof);
        Set<Integer> busyIds = new HashSet<>();
        state.locks.values().stream().filter(_ -> awaitsProof).forEach(held -> busyIds.add(held.lock.committeeId()));
        for (OpenSpend open : state.openSpends.values()) {
            if (open.getRole() == RecoveryPlanner.Role.OWN_TRANSFER
                    && !state.isConsumed(open.spend)
                    && state.waitingRanges.get(open.spend.inputs().getFirst()) != WaitingRange.Reason.HELD_BY_OPERATORS
                    && open.spend.inputs().stream()
                            .allMatch(input -> schedule.isSpendable(state.getLock(input).lock, timeMillis))) {
                busyIds.add(open.spend.committeeId());
            }
        }
        return busyIds;
    }
}
