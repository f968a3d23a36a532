package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.ledger.SignedOperation;

/** Assigns each coin of a wallet to one field of a {@link Balance}. */
final class BalanceCalculator {
    private BalanceCalculator() {}

    static Balance computeBalance(WalletState state, LockSchedule schedule, long timeMillis) {
        CoinSet counted = CoinSet.ofSettledCoins(state);
        long spendable = 0;
        long pending = state.incomingAmount;
        long unsettled = 0;
        long awaitingReclaim = 0;
        for (OpenSpend open : state.listActiveTransfers()) {
            long amount = InputSelector.sumAmounts(counted.addAll(state.listHeldInputs(open.spend())));
            pending += open.paysOwner() ? amount : 0;
            unsettled += open.paysOwner() ? 0 : amount;
        }
        List<WaitingRange> waitingRanges = new ArrayList<>();
        for (WaitingRange waiting : state.waitingRanges) {
            List<Input> ranges =
                    state.locks.containsKey(waiting.range().lockId()) ? counted.add(waiting.range()) : List.of();
            ranges.forEach(range -> waitingRanges.add(new WaitingRange(range, waiting.reason())));
            boolean stranded = waiting.reason() == WaitingRange.Reason.CONFLICT;
            awaitingReclaim += stranded ? InputSelector.sumAmounts(ranges) : 0;
            unsettled += stranded ? 0 : InputSelector.sumAmounts(ranges);
        }
        for (OpenSpend open : state.openSpends.values()) {
            if (!open.paysOwner()) {
                unsettled += InputSelector.sumAmounts(counted.addAll(state.listHeldInputs(open.spend())));
            }
        }
        for (HeldLock held : state.locks.values()) {
            long untrackedAmount = InputSelector.sumAmounts(counted.addPrefix(held.id, held.nextOffset));
            awaitingReclaim += held.hiddenAmount;
            if (schedule.isSpendable(held.lock, timeMillis)) {
                spendable += held.isReady() ? held.getUnsignedAmount() : 0;
                pending += held.isReady() ? 0 : held.getUnsignedAmount();
                unsettled += untrackedAmount;
            } else {
                awaitingReclaim += held.getUnsignedAmount() + untrackedAmount;
            }
        }
        long fundingAmount = sumFundings(state);
        return new Balance(
                spendable,
                pending + fundingAmount,
                unsettled,
                awaitingReclaim,
                Math.max(0, state.accountBalance - fundingAmount),
                state.reservedAmount,
                state.owedAmount,
                state.locks.values().stream().map(BalanceCalculator::summarize).toList(),
                List.copyOf(waitingRanges));
    }

    private static long sumFundings(WalletState state) {
        long fundingAmount = 0;
        for (SignedOperation funding : state.fundings.values()) {
            fundingAmount += funding.getFundedLocks(state.networkId).stream()
                    .mapToLong(Lock::amount)
                    .sum();
        }
        return fundingAmount;
    }

    private static Balance.LockSummary summarize(HeldLock held) {
        return new Balance.LockSummary(
                held.id,
                held.lock.committeeId(),
                held.lock.amount(),
                held.nextOffset,
                held.lock.fallbackTimeMillis(),
                held.proof != null,
                held.reclaimQueued);
    }
}
