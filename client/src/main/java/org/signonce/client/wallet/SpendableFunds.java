package org.signonce.client.wallet;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LockLimit;

/** Finds the coins for an amount, waits briefly for coins that are moving, and explains a shortfall. */
record SpendableFunds(WalletContext context, WalletRefresher refresher, Maintenance maintenance) {
    private static final Duration MAX_WAIT = Duration.ofSeconds(2);

    /** After its merges, a wallet can pay as much at once as this many full locks hold. */
    private static final int MIN_MERGED_CAPACITY_LOCKS = 3;

    List<Input> selectInputs(long amount) {
        List<Input> inputs = findInputs(amount);
        if (inputs.isEmpty()) {
            throw explainShortfall(amount);
        }
        return inputs;
    }

    /** Like {@link #selectInputs}, from the locks that gateways still accept at the ledger time {@code endMillis}. */
    List<Input> selectLastingInputs(long amount, long endMillis) {
        List<Input> inputs = InputSelector.selectInputs(listLocks(endMillis), amount);
        if (!inputs.isEmpty()) {
            return inputs;
        }
        if (findInputs(amount).isEmpty()) {
            throw explainShortfall(amount);
        }
        WalletStore store = context.store();
        store.state.longestConsentMillis = Math.max(
                store.state.longestConsentMillis, endMillis - store.clock.estimateTimeMillis(context.environment()));
        store.saveCheckpoint();
        maintenance.scheduleRound(0);
        throw new WalletException(
                WalletException.Code.CONSENT_REFUSED,
                "the wallet's locks expire before an offline terminal could collect %d; go online and synchronize it"
                        .formatted(amount));
    }

    boolean canPayNow(long amount) {
        long timeMillis = context.store().clock.estimateTimeMillis(context.environment());
        return !InputSelector.selectInputs(listLocks(timeMillis), amount).isEmpty();
    }

    /** Returns false if {@code amount} would be paid from a committee other than {@code committeeId}. */
    boolean needsNoOtherCommittee(long amount, int committeeId) {
        return findInputs(amount).stream()
                .allMatch(input -> context.store().state.getLock(input).lock.committeeId() == committeeId);
    }

    /** Returns the inputs of the spends that together take every spendable coin. */
    List<List<Input>> listWholeLockInputs() {
        return splitIntoSpends(Long.MAX_VALUE);
    }

    /** Returns the inputs of the spends that together take up to {@code maxAmount}. */
    List<List<Input>> splitIntoSpends(long maxAmount) {
        return InputSelector.splitIntoSpends(listLocks(context.store().clock.ledgerTimeMillis()), maxAmount);
    }

    /** Runs {@code signer}: at once, unless background maintenance is about to make {@code amount} payable. */
    <T> CompletableFuture<T> runWithFunds(long amount, Supplier<CompletableFuture<T>> signer) {
        maintenance.expectSettlement();
        if (!isAboutToCover(amount)) {
            return signer.get();
        }
        maintenance.scheduleRound(0);
        return runAfterRefresh(amount, signer, Futures.delay(context.environment(), MAX_WAIT));
    }

    private <T> CompletableFuture<T> runAfterRefresh(
            long amount, Supplier<CompletableFuture<T>> signer, CompletableFuture<Void> timeout) {
        return CompletableFuture.anyOf(timeout, refresher.awaitNextRefresh()).thenCompose(_ -> {
            maintenance.expectSettlement();
            return timeout.isDone() || !isAboutToCover(amount)
                    ? signer.get()
                    : runAfterRefresh(amount, signer, timeout);
        });
    }

    private boolean isAboutToCover(long amount) {
        if (!maintenance.isAutomatic() || !findInputs(amount).isEmpty()) {
            return false;
        }
        Balance balance = BalanceCalculator.computeBalance(context);
        return balance.spendable() + balance.sumWaits(Wait.Reason.NEW_LOCK) >= amount;
    }

    private List<Input> findInputs(long amount) {
        LedgerClock clock = context.store().clock;
        List<Input> inputs =
                InputSelector.selectInputs(listLocks(clock.estimateTimeMillis(context.environment())), amount);
        // If the wall clock has stepped forward, only the last ledger time finds the locks that are still spendable.
        return inputs.isEmpty() ? InputSelector.selectInputs(listLocks(clock.ledgerTimeMillis()), amount) : inputs;
    }

    private List<HeldLock> listLocks(long timeMillis) {
        WalletState state = context.store().state;
        return state.locks.values().stream()
                .filter(held -> held.isReady()
                        && !state.isRecalled(held)
                        && held.getUnsignedAmount() > 0
                        && context.schedule().isSpendable(held.lock, timeMillis))
                .sorted(Comparator.comparingLong(
                        held -> state.committeePenalties.getOrDefault(held.lock.committeeId(), 0L)))
                .toList();
    }

    private WalletException explainShortfall(long amount) {
        Balance balance = BalanceCalculator.computeBalance(context);
        LockLimit limit = context.store().state.lockLimit;
        if (balance.spendable() >= amount && amount > limit.getCapacity(MIN_MERGED_CAPACITY_LOCKS)) {
            return new WalletException(
                    WalletException.Code.FRAGMENTED_FUNDS,
                    "the wallet has %d, but one payment takes at most %d locks, and this network's largest lock is %d; pay %d in parts"
                            .formatted(balance.spendable(), Spend.MAX_INPUTS, limit.maxAmount(), amount));
        }
        if (balance.spendable() >= amount) {
            return new WalletException(
                    WalletException.Code.FRAGMENTED_FUNDS,
                    "the wallet has %d, but must merge its funds before it can pay %d at once; go online and synchronize it"
                            .formatted(balance.spendable(), amount));
        }
        if (balance.restriction().isRestricted()) {
            return WalletException.ofRestriction(balance.restriction());
        }
        StringJoiner message = new StringJoiner("; ");
        message.add("the wallet can pay %d now, which is less than %d".formatted(balance.spendable(), amount));
        balance.waits().forEach(wait -> message.add(wait.describe()));
        boolean needsTopUp = balance.spendable() + balance.pending() + balance.awaitingReclaim() < amount;
        if (needsTopUp) {
            message.add(
                    balance.account() > 0
                            ? "fund it from the %d in its account".formatted(balance.account())
                            : "top it up");
        }
        boolean awaitsReclaim = !needsTopUp && balance.spendable() + balance.pending() < amount;
        return new WalletException(
                awaitsReclaim ? WalletException.Code.AWAITING_RECLAIM : WalletException.Code.INSUFFICIENT_FUNDS,
                message.toString());
    }
}
