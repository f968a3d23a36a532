package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.Input;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Spend;

/**
 * Decides which coins move into a new lock: those of locks that near their end, whose committee is retired or
 * compromised, or that are too many for one spend. Moving coins cannot pay until the new lock is confirmed, so each step
 * leaves at least half of the wallet's funds spendable.
 */
final class RenewalPlanner {
    /** The largest locks, which a merge leaves alone. One spend can take them, the merged lock and one more. */
    private static final int UNMERGED_LOCK_COUNT = Spend.MAX_INPUTS - 2;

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
                    && held.getUnsignedAmount() > 0
                    && schedule.isSpendable(held.lock, timeMillis)
                    && committees.canCertify(held.lock.committeeId())) {
                boolean moves = schedule.isDueForRenewal(held.lock, timeMillis)
                        || committees.shouldMove(keyHash, held.lock.committeeId(), targetCommitteeId);
                (moves ? moving : staying).add(held);
            }
        }
        if (staying.size() > Spend.MAX_INPUTS) {
            staying.sort(InputSelector.LARGEST_FIRST);
            List<HeldLock> smallest = staying.subList(UNMERGED_LOCK_COUNT, staying.size());
            moving.addAll(smallest);
            smallest.clear();
        }
        moving.sort(InputSelector.EARLIEST_FIRST);
        long totalAmount = InputSelector.sumUnsigned(moving) + InputSelector.sumUnsigned(staying);
        long urgentAmount = InputSelector.sumUnsigned(moving.stream()
                .filter(held -> schedule.isLastRenewalStep(held.lock, timeMillis))
                .toList());
        long budget = Math.max(urgentAmount, isStepInProgress() ? 0 : Math.ceilDiv(totalAmount, 2));
        List<List<Input>> renewals = new ArrayList<>();
        for (List<HeldLock> locks : InputSelector.groupByCommittee(moving)) {
            for (int start = 0; start < locks.size() && budget > 0; start += Spend.MAX_INPUTS) {
                List<Input> inputs = InputSelector.takeInputs(locks.subList(start, locks.size()), budget);
                budget -= InputSelector.sumAmounts(inputs);
                renewals.add(inputs);
            }
        }
        return renewals;
    }

    /** Counts only the wallet's own new locks, so that a stranger cannot delay a renewal by sending it locks. */
    private boolean isStepInProgress() {
        return state.locks.values().stream().anyMatch(held -> held.proof == null && held.offsetKnown)
                || state.listActiveTransfers().stream()
                        .anyMatch(open -> open.paysOwner() && open.spend().getPayeeLock() != null);
    }
}
