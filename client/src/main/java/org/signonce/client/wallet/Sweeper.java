package org.signonce.client.wallet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.MovementPage;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;

/** Moves all funds of a wallet to another key. It needs no request ID, because a repetition finds only what is left. */
record Sweeper(WalletContext context, WalletRefresher refresher, Maintenance maintenance, TransferService transfers) {
    private static final Duration SETTLEMENT_POLL_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_SETTLEMENT_POLLS = 20;
    private static final int MAX_ROUNDS = 3;

    /** Sends first and recovers afterward, because whoever holds the lost device may be spending too. */
    CompletableFuture<Sweep> sweep(PublicKey recipient) {
        recipient.requireValidPoint();
        if (recipient.equals(context.store().state.owner)) {
            throw new IllegalArgumentException(
                    "recipient is the wallet's own key; a sweep needs the key of a new wallet");
        }
        return refresher.refresh().thenCompose(_ -> runRounds(recipient, 0, MAX_ROUNDS));
    }

    private CompletableFuture<Sweep> runRounds(PublicKey recipient, long earlierAmount, int remainingRounds) {
        context.store().state.requireUnrestricted();
        return moveFunds(recipient)
                .thenCompose(firstAmount -> maintenance
                        .synchronize()
                        .thenCompose(_ -> moveFunds(recipient))
                        .thenApply(secondAmount -> earlierAmount + firstAmount + secondAmount))
                .thenCompose(movedAmount -> awaitSettlement(MAX_SETTLEMENT_POLLS)
                        .thenCompose(_ -> readKeyHistory(movedAmount))
                        .thenCompose(_ -> new WalletHistory(context).fetchHeldAmount())
                        .thenApply(heldAmount -> createResult(movedAmount, heldAmount)))
                .thenCompose(sweep -> sumFunds() > 0
                                || sweep.waits().stream().anyMatch(wait -> wait.reason() == Wait.Reason.OPEN_HOLD)
                        ? CompletableFuture.completedFuture(sweep)
                        : verifyEmptyWallet().thenCompose(isEmpty -> {
                            if (isEmpty) {
                                return CompletableFuture.completedFuture(
                                        createResult(sweep.movedAmount(), /* heldAmount= */ 0));
                            }
                            if (remainingRounds == 1) {
                                throw new CallFailedException(
                                        ErrorCode.UNAVAILABLE,
                                        "moved %d, but the funds of this key keep changing; repeat the sweep"
                                                .formatted(sweep.movedAmount()));
                            }
                            return runRounds(recipient, sweep.movedAmount(), remainingRounds - 1);
                        }));
    }

    /** A refresh waits only briefly for the key's payments, any of which may be an open hold. Other remaining funds already call for a repetition. */
    private CompletableFuture<?> readKeyHistory(long movedAmount) {
        return refresher.getRestorer().readCurrentTransfers().handle((_, failure) -> {
            if (failure != null && sumFunds() == 0) {
                throw new CallFailedException(
                        ErrorCode.UNAVAILABLE,
                        "moved %d, but cannot read this key's holds from the ledger; repeat the sweep (%s)"
                                .formatted(movedAmount, Futures.unwrap(failure).getMessage()));
            }
            return movedAmount;
        });
    }

    private Sweep createResult(long movedAmount, long heldAmount) {
        Balance balance = BalanceCalculator.computeBalance(context);
        List<Wait> waits = new ArrayList<>(balance.waits());
        if (balance.owed() > 0) {
            waits.add(new Wait(Wait.Reason.MERCHANT_DEBT, balance.owed(), null, null));
        }
        if (heldAmount > 0) {
            waits.add(new Wait(Wait.Reason.OPEN_HOLD, heldAmount, null, null));
        }
        return new Sweep(movedAmount, sumFunds() + balance.owed() + heldAmount, List.copyOf(waits));
    }

    private long sumFunds() {
        Balance balance = BalanceCalculator.computeBalance(context);
        long waitingAmount = balance.waits().stream().mapToLong(Wait::amount).sum();
        return balance.spendable() + balance.account() + balance.blocked() + balance.reserved() + waitingAmount;
    }

    /**
     * No query shows a top-up or a credit in transit until its batch is sealed, so this reads the funds again after those batches.
     * A further top-up in the meantime would be a new movement of the account.
     */
    private CompletableFuture<Boolean> verifyEmptyWallet() {
        return fetchMovementCount()
                .thenCompose(earlierCount -> awaitCredits()
                        .thenCompose(_ -> refresher.refresh())
                        .thenCompose(_ -> fetchMovementCount())
                        .thenApply(count ->
                                count.equals(earlierCount) && sumFunds() == 0 && !refresher.hasSkippedPartition()));
    }

    private CompletableFuture<Long> fetchMovementCount() {
        LedgerClient ledger = context.ledger();
        PublicKey owner = context.store().state.owner;
        var query = new MovementQuery(owner, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, 1);
        return Futures.<MovementPage>call(callback ->
                        ledger.getMovements(ledger.getRouting().getAccountPartition(owner), query, callback))
                .thenApply(MovementPage::newestIndex);
    }

    /** A refund of the open batch is paid in the next one. */
    private CompletableFuture<List<PartitionStatus>> awaitCredits() {
        LedgerClient ledger = context.ledger();
        return callEachPartition(ledger::getClosedHeight)
                .thenCompose(heights -> this.<PartitionStatus>callEachPartition((partition, callback) ->
                        ledger.awaitSealed(partition, Collections.max(heights) + 2, callback)));
    }

    private <R> CompletableFuture<List<R>> callEachPartition(BiConsumer<Integer, Consumer<CallResult<R>>> starter) {
        return Futures.collect(IntStream.range(0, context.ledger().getRouting().getPartitionCount())
                .mapToObj(partition -> Futures.<R>call(callback -> starter.accept(partition, callback)))
                .toList());
    }

    private CompletableFuture<Long> moveFunds(PublicKey recipient) {
        return transfers
                .sendEverything(recipient)
                .thenApply(sent -> sent.stream()
                        .filter(Transfer::isAccepted)
                        .mapToLong(transfer -> transfer.spend().amount())
                        .sum())
                .thenCombine(refresher.runTask(() -> moveAccount(recipient)), Long::sum);
    }

    private CompletableFuture<Long> moveAccount(PublicKey recipient) {
        long amount = context.store().state.accountBalance;
        if (amount <= 0) {
            return CompletableFuture.completedFuture(0L);
        }
        SignedOperation transfer =
                context.ledger().signOperation(new Operation.Transfer(recipient, amount), context.key());
        return Futures.<Decision>call(callback -> context.ledger().submitOperation(transfer, callback))
                .thenApply(decision -> {
                    if (decision.outcome().isRefusal()) {
                        return 0L;
                    }
                    var entry = new HistoryEntry(
                            HistoryEntry.Kind.TRANSFER_SENT,
                            transfer.id(),
                            context.store().clock.estimateTimeMillis(context.environment()),
                            amount,
                            recipient,
                            HistoryEntry.State.COMPLETED,
                            0);
                    context.store().history.appendRecord(new HistoryRecord(entry, null));
                    context.store().state.debitAccount(amount);
                    context.store().saveCheckpoint();
                    return amount;
                });
    }

    private CompletableFuture<Void> awaitSettlement(int remainingPolls) {
        return remainingPolls == 0
                        || context.store().state.listActiveTransfers().isEmpty()
                ? CompletableFuture.completedFuture(null)
                : Futures.delay(context.environment(), SETTLEMENT_POLL_INTERVAL)
                        .thenCompose(_ -> refresher.refresh())
                        .thenCompose(_ -> awaitSettlement(remainingPolls - 1));
    }
}
