package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.runtime.Environment;

/** Applies the answers of one refresh to a wallet's state and history. */
final class LedgerAnswers {
    private static final Set<Outcome> CONSUMING_OUTCOMES =
            Set.of(Outcome.SETTLED, Outcome.SETTLED_TO_ACCOUNT, Outcome.RETURNED);

    private final Environment environment;
    private final WalletStore store;
    private final WalletState state;
    private final LockSchedule schedule;
    private final OverdueTimer timer;

    LedgerAnswers(WalletContext context, OverdueTimer timer) {
        this.environment = context.environment();
        this.store = context.store();
        this.state = store.state;
        this.schedule = context.schedule();
        this.timer = timer;
    }

    /** A finished spend stays tracked until the history holds it durably, so that a repeated request always finds it. */
    CompletableFuture<Void> applyAnswers(
            AccountDetails account,
            long sealedHeight,
            List<LockStatus> locks,
            List<ProvenLock> proofs,
            List<OpenSpend> spends,
            List<SpendDetails> details,
            long owedAmount) {
        // The wallet's own new locks come first, because their offsets are known.
        for (int index = 0; index < spends.size(); index++) {
            Lock lock = getOwnNewLock(spends.get(index), details.get(index));
            if (lock != null) {
                // A move that was in progress during a reclaim belongs to that reclaim.
                state.addLock(lock, true).isWithdrawn |= state.listHeldInputs(spends.get(index).spend).stream()
                        .anyMatch(input -> state.getLock(input).isWithdrawn);
            }
        }
        updateWithdrawnAmount(account, locks);
        locks.forEach(this::applyLock);
        state.addProofs(proofs);
        state.accountBalance = account.getAvailableAmount();
        state.reservedAmount = account.reservedAmount();
        if (store.clock.ledgerTimeMillis() >= state.relockTimeMillis) {
            state.relockAmount = Math.min(state.relockAmount, state.accountBalance);
        }
        state.incomingAmount = 0;
        state.owedAmount = 0;
        List<Spend> finished = new ArrayList<>();
        for (int index = 0; index < spends.size(); index++) {
            if (applySpend(spends.get(index), details.get(index), Math.max(account.creditedHeight(), sealedHeight))) {
                finished.add(spends.get(index).spend);
            }
        }
        // The ledger's total includes untracked payments, but lacks the reversals of the open batch.
        state.owedAmount = Math.max(state.owedAmount, owedAmount);
        store.saveCheckpoint();
        return store.history.commitRecords().thenRun(() -> {
            finished.forEach(state::removeSpend);
            store.saveCheckpoint();
        });
    }

    /** The ledger does not tell the batch of a reclaim, so its credit is in transit unless the account has grown by it. */
    private void updateWithdrawnAmount(AccountDetails account, List<LockStatus> locks) {
        if (account.creditedHeight() >= state.withdrawalHeight) {
            state.withdrawnAmount = 0;
        }
        long reclaimedAmount = 0;
        for (LockStatus status : locks) {
            HeldLock held = status.state() == LockStatus.State.RECLAIMED
                    ? state.locks.get(status.lock().computeId(state.networkId))
                    : null;
            reclaimedAmount += held != null && held.isWithdrawn ? status.getUnspentAmount() : 0;
        }
        long missingAmount = reclaimedAmount - Math.max(0, account.getAvailableAmount() - state.accountBalance);
        if (missingAmount > 0) {
            state.withdrawnAmount += missingAmount;
            state.withdrawalHeight = account.creditedHeight() + 1;
        }
    }

    private void applyLock(LockStatus status) {
        int knownCount = state.locks.size();
        HeldLock held = state.addLock(status.lock(), false);
        if (state.locks.size() > knownCount) {
            store.recordLock(HistoryEntry.Kind.TRANSFER_RECEIVED, held.lock);
            // The ledger does not tell whether the user or the maintenance of a lost device has queued the reclaim.
            held.isWithdrawn = status.state() == LockStatus.State.RECLAIM_QUEUED;
        }
        state.observeOffset(held, Math.max(status.spentRanges().getHighestEnd(), status.spentAmount()));
        switch (status.state()) {
            case OPEN, RECLAIM_QUEUED -> held.update(status);
            case FULLY_SPENT -> state.locks.remove(held.id);
            case RECLAIMED -> {
                state.locks.remove(held.id);
                state.relockAmount += held.isWithdrawn ? 0 : status.getUnspentAmount();
                state.relockTimeMillis = store.clock.ledgerTimeMillis()
                        + 3 * schedule.parameters().batchIntervalMillis();
            }
        }
    }

    /** Returns whether the wallet can stop tracking the spend. */
    private boolean applySpend(OpenSpend open, SpendDetails details, long creditedHeight) {
        long timeMillis = store.clock.ledgerTimeMillis();
        // The estimate of ledger time runs ahead after a clock step or a ledger stall.
        if (open.signingTime.ledgerTimeMillis()
                > timeMillis + 2 * schedule.parameters().batchIntervalMillis()) {
            open.signingTime = new SigningTime(timeMillis, open.signingTime.monotonicMillis());
        }
        long incomingAmount = computeIncomingAmount(open, details, creditedHeight);
        // Under rules version 1, which reserves no payment, the ledger reports paid refunds as owed too.
        long owedAmount = details.reservedUntilHeight() > 0 ? details.refunds().owedAmount() : 0;
        state.incomingAmount += incomingAmount;
        state.owedAmount += owedAmount;
        applyCoins(open, details);
        boolean isPayment = open.kind == OpenSpend.Kind.PAYMENT;
        boolean isDecided = details.status().certificate() != null || state.isFullyConsumed(open.spend);
        HoldState holdState = HoldState.findState(open.spend, details);
        if (isDecided) {
            HistoryRecord record = HistoryRecord.ofSpend(
                            open, HistoryEntry.State.FAILED, store.clock.estimateTimeMillis(environment))
                    .applyDetails(details);
            store.history.appendRecord(record, /* isUpdate= */ holdState != open.recordedHoldState);
            open.recordedHoldState = holdState;
        }
        boolean isRetained =
                isPayment && timeMillis - open.signingTime.ledgerTimeMillis() < schedule.getRetentionMillis();
        return isDecided && holdState != HoldState.OPEN && !isRetained && incomingAmount == 0 && owedAmount == 0;
    }

    private void applyCoins(OpenSpend open, SpendDetails details) {
        List<Input> inputs = state.listHeldInputs(open.spend);
        Decision decision = details.status().certificate();
        boolean hasSettled = decision != null && CONSUMING_OUTCOMES.contains(decision.outcome());
        // A claim consumes the coins that it does not overlap only from rules version 2 on, where it reports their
        // amount.
        if (hasSettled || (decision != null && details.lockPaidAmount() + details.returnedAmount() > 0)) {
            inputs.forEach(input -> state.getLock(input).addSettledRange(input));
        }
        boolean isGivenUp = open.kind == OpenSpend.Kind.PAYMENT ? timer.isOverdue(open) : !open.isActiveTransfer();
        if (!hasSettled
                && (isGivenUp
                        || state.isConsumed(open.spend)
                        || details.status().reversal() != null)) {
            // The spend has failed, which a spend of another device may have caused.
            if (!open.hasFailed) {
                inputs.forEach(input -> state.getLock(input).offsetSuspect = true);
            }
            open.hasFailed = true;
            if (decision == null) {
                open.abandonTransfer();
            }
        }
    }

    private static @Nullable Lock getOwnNewLock(OpenSpend open, SpendDetails details) {
        Decision decision = details.status().certificate();
        boolean isCreated = decision != null && decision.outcome() == Outcome.SETTLED;
        return isCreated && open.paysOwner() ? open.spend.getPayeeLock() : null;
    }

    /** Returned coins are left out, because they are in a return balance at once. */
    private static long computeIncomingAmount(OpenSpend open, SpendDetails details, long creditedHeight) {
        Decision decision = details.status().certificate();
        if (decision == null || decision.height() <= creditedHeight) {
            return details.refunds().inTransitAmount();
        }
        boolean paysAccount = open.paysOwner() && getOwnNewLock(open, details) == null;
        return details.refunds().inTransitAmount()
                + (decision.outcome() == Outcome.CLAIM_VOIDED ? details.returnedAmount() : 0)
                + (paysAccount ? details.lockPaidAmount() : 0);
    }
}
