package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.ledger.SignedOperation;

/** Assigns each coin of a wallet to one field of a {@link Balance}. */
final class BalanceCalculator {
    private BalanceCalculator() {}

    static Balance computeBalance(WalletState state, LockSchedule schedule, long timeMillis) {
        long spendable = 0;
        long pending = 0;
        long unsettled = 0;
        long awaitingReclaim = 0;
        List<Balance.LockSummary> locks = new ArrayList<>();
        for (HeldLock held : state.locks.values()) {
            if (!schedule.isSpendable(held.lock, timeMillis)) {
                awaitingReclaim += held.getUnsignedAmount();
            } else if (held.isReady()) {
                spendable += held.getUnsignedAmount();
            } else {
                pending += held.getUnsignedAmount();
            }
            awaitingReclaim += held.nextOffset - held.settledRanges.getTotalLength();
            locks.add(summarize(held));
        }
        for (OpenSpend open : state.openSpends.values()) {
            long amount = open.spend().amount();
            boolean consumed = state.isConsumed(open.spend());
            awaitingReclaim -= consumed ? 0 : amount;
            if (open.isTransfer() && open.paysOwner()) {
                pending += amount;
            } else if (!consumed) {
                unsettled += amount;
            }
        }
        long fundingAmount = 0;
        for (SignedOperation funding : state.fundings.values()) {
            fundingAmount += funding.getFundedLocks(state.networkId).stream()
                    .mapToLong(Lock::amount)
                    .sum();
        }
        long account = Math.max(0, state.accountBalance - fundingAmount);
        return new Balance(spendable, pending + fundingAmount, unsettled, awaitingReclaim, account, List.copyOf(locks));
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
