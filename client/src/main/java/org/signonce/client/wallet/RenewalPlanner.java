package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;

/**
 * Decides which coins move into a new lock: those of locks that near their end, that a committee with more convictions
 * guards, or that are too many for one spend. Moving coins cannot pay until the new lock is confirmed, so each step
 * leaves at least half of the wallet's funds spendable.
 */
final class RenewalPlanner {
    private static final int MAX_LOCKS = 2 * Spend.MAX_INPUTS;

    private final WalletState state;
    private final LockSchedule schedule;
    private final CommitteeSelector committees;

    RenewalPlanner(WalletState state, LockSchedule schedule, CommitteeSelector committees) {
        this.state = state;
        this.schedule = schedule;
        this.committees = committees;
    }

    /** Passes the inputs of each renewal to {@code renewer}, which must advance the locks past them. */
    void planStep(int targetCommitteeId, long timeMillis, Consumer<List<Input>> renewer) {
        List<HeldLock> moving = new ArrayList<>();
        List<HeldLock> staying = new ArrayList<>();
        long targetConvictions = committees.countConvictions(targetCommitteeId);
        for (HeldLock held : state.locks.values()) {
            if (held.isReady() && held.getUnsignedAmount() > 0 && schedule.isSpendable(held.lock, timeMillis)) {
                boolean moves = schedule.isDueForRenewal(held.lock, timeMillis)
                        || committees.countConvictions(held.lock.committeeId()) > targetConvictions;
                (moves ? moving : staying).add(held);
            }
        }
        if (staying.size() > MAX_LOCKS) {
            staying.sort(InputSelector.LARGEST_FIRST);
            List<HeldLock> smallest = staying.subList(Spend.MAX_INPUTS, staying.size());
            moving.addAll(smallest);
            smallest.clear();
        }
        moving.sort(InputSelector.EARLIEST_FIRST);
        long totalAmount = InputSelector.sumUnsigned(moving) + InputSelector.sumUnsigned(staying);
        long urgentAmount = InputSelector.sumUnsigned(moving.stream()
                .filter(held -> schedule.isLastRenewalStep(held.lock, timeMillis))
                .toList());
        long budget = Math.max(urgentAmount, isStepInProgress() ? 0 : Math.ceilDiv(totalAmount, 2));
        for (List<HeldLock> committeeLocks : InputSelector.groupByCommittee(moving)) {
            List<Input> inputs = InputSelector.takeInputs(committeeLocks, budget);
            while (!inputs.isEmpty()) {
                budget -= inputs.stream().mapToLong(Input::amount).sum();
                renewer.accept(inputs);
                inputs = InputSelector.takeInputs(committeeLocks, budget);
            }
        }
    }

    /** Counts only the wallet's own new locks, so that a stranger cannot delay a renewal by sending it locks. */
    private boolean isStepInProgress() {
        return state.locks.values().stream().anyMatch(held -> held.proof == null && held.offsetKnown)
                || state.listTransfers().stream()
                        .anyMatch(open -> open.paysOwner() && open.spend().getPayeeLock() != null);
    }
}
