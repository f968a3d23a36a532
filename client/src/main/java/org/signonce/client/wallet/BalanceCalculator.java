package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.ledger.Operation;

/** Assigns each coin of a wallet to one field of a {@link Balance}. */
final class BalanceCalculator {
    private static final long UNKNOWN_TIME = 0;

    private final WalletState state;
    private final LockSchedule schedule;
    private final long timeMillis;
    private final long ledgerTimeMillis;
    private final CoinSet counted;
    private final Map<Wait.Reason, Long> amountsByReason = new EnumMap<>(Wait.Reason.class);
    private final Map<Wait.Reason, Long> endTimesByReason = new EnumMap<>(Wait.Reason.class);
    private final List<WaitingRange> waitingRanges = new ArrayList<>();
    private long spendable;
    private long blocked;

    private BalanceCalculator(WalletContext context) {
        this.state = context.store().state;
        this.schedule = context.schedule();
        this.timeMillis = context.store().clock.estimateTimeMillis(context.environment());
        this.ledgerTimeMillis = context.store().clock.ledgerTimeMillis();
        this.counted = CoinSet.ofSettledCoins(state);
    }

    static Balance computeBalance(WalletContext context) {
        return new BalanceCalculator(context).countFunds();
    }

    private Balance countFunds() {
        countSpends();
        state.locks.values().forEach(this::countLock);
        boolean isRestricted = state.restriction.isRestricted();
        long returnedAmount = state.returnBalances.values().stream()
                .mapToLong(Long::longValue)
                .sum();
        addWait(Wait.Reason.NEW_LOCK, isRestricted ? 0 : returnedAmount, UNKNOWN_TIME);
        long topUpAmount = state.fundings.values().stream()
                .filter(funding -> funding.operation() instanceof Operation.FundLocks)
                .flatMap(funding -> funding.getFundedLocks(state.networkId).stream())
                .mapToLong(Lock::amount)
                .sum();
        long reclaimInTransit = Math.max(0, state.relockAmount - state.accountBalance) + state.withdrawnAmount;
        long accountAmount = Math.max(0, state.accountBalance - topUpAmount);
        addWait(Wait.Reason.CONFIRMATION, topUpAmount + state.incomingAmount + reclaimInTransit, UNKNOWN_TIME);
        return new Balance(
                spendable,
                getAmount(Wait.Reason.NEW_LOCK) + getAmount(Wait.Reason.CONFIRMATION) + getAmount(Wait.Reason.OFFSETS),
                getAmount(Wait.Reason.SETTLEMENT) + getAmount(Wait.Reason.DEFERRED_TAP),
                getAmount(Wait.Reason.FALLBACK_TIME),
                isRestricted ? 0 : accountAmount,
                state.reservedAmount,
                state.owedAmount,
                isRestricted ? blocked + returnedAmount + accountAmount : 0,
                state.restriction,
                state.locks.values().stream().map(BalanceCalculator::summarize).toList(),
                List.copyOf(waitingRanges),
                amountsByReason.keySet().stream().map(this::createWait).toList());
    }

    private void countSpends() {
        for (OpenSpend open : state.listActiveTransfers()) {
            countRanges(
                    open.paysOwner() ? Wait.Reason.NEW_LOCK : Wait.Reason.SETTLEMENT, state.listHeldInputs(open.spend));
        }
        state.waitingRanges.forEach((waiting, reason) -> {
            if (state.locks.containsKey(waiting.lockId())) {
                countRanges(Wait.Reason.SETTLEMENT, List.of(waiting))
                        .forEach(range -> waitingRanges.add(new WaitingRange(range, reason)));
            }
        });
        for (OpenSpend open : state.openSpends.values()) {
            if (open.isPromised(ledgerTimeMillis)) {
                long amount = InputSelector.sumAmounts(counted.addAll(state.listHeldInputs(open.spend)));
                addWait(Wait.Reason.DEFERRED_TAP, amount, open.consentEndMillis);
            } else if (!open.paysOwner()) {
                countRanges(Wait.Reason.SETTLEMENT, state.listHeldInputs(open.spend));
            }
        }
    }

    /** Returns the parts of {@code ranges} that were not counted before. */
    private List<Input> countRanges(Wait.Reason reason, List<Input> ranges) {
        List<Input> added = counted.addAll(ranges);
        addWait(reason, InputSelector.sumAmounts(added), UNKNOWN_TIME);
        return added;
    }

    private void countLock(HeldLock held) {
        long untrackedAmount = InputSelector.sumAmounts(counted.addPrefix(held.id, held.nextOffset));
        long amount = held.getUnsignedAmount();
        // The reclaim reaches the account, and then the lock that replaces this one needs its confirmation.
        long returnTimeMillis = Math.max(timeMillis, held.lock.fallbackTimeMillis())
                + 2 * schedule.parameters().batchIntervalMillis()
                + schedule.parameters().getSettlementMarginMillis();
        addWait(Wait.Reason.FALLBACK_TIME, held.hiddenAmount, returnTimeMillis);
        if (!schedule.isSpendable(held.lock, timeMillis)) {
            addWait(Wait.Reason.FALLBACK_TIME, amount + untrackedAmount, returnTimeMillis);
            return;
        }
        addWait(Wait.Reason.SETTLEMENT, untrackedAmount, UNKNOWN_TIME);
        if (state.isRecalled(held) && state.restriction.isRestricted()) {
            blocked += amount;
        } else if (state.isRecalled(held)) {
            addWait(Wait.Reason.NEW_LOCK, amount, UNKNOWN_TIME);
        } else if (held.isReady()) {
            spendable += amount;
        } else if (held.isAwaitingInstantProof()) {
            addWait(Wait.Reason.NEW_LOCK, amount, UNKNOWN_TIME);
        } else if (held.proof == null) {
            addWait(Wait.Reason.CONFIRMATION, amount, held.confirmationTimeMillis);
        } else {
            addWait(Wait.Reason.OFFSETS, amount, UNKNOWN_TIME);
        }
    }

    private void addWait(Wait.Reason reason, long amount, long endTimeMillis) {
        if (amount > 0) {
            amountsByReason.merge(reason, amount, Long::sum);
            if (endTimeMillis != UNKNOWN_TIME) {
                endTimesByReason.merge(reason, endTimeMillis, Math::max);
            }
        }
    }

    private long getAmount(Wait.Reason reason) {
        return amountsByReason.getOrDefault(reason, 0L);
    }

    private Wait createWait(Wait.Reason reason) {
        Long endTimeMillis = endTimesByReason.get(reason);
        return new Wait(
                reason,
                getAmount(reason),
                endTimeMillis,
                endTimeMillis == null ? null : Math.max(0, endTimeMillis - timeMillis));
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
