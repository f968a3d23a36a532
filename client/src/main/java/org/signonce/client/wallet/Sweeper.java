package org.signonce.client.wallet;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;

/** Moves all funds of a wallet to another key. It needs no request ID, because a repetition finds only what is left. */
record Sweeper(
        WalletContext context,
        WalletRefresher refresher,
        Maintenance maintenance,
        TransferService transfers,
        LockFunder funder) {
    private static final Duration SETTLEMENT_POLL_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_SETTLEMENT_POLLS = 20;

    /** Sends first and recovers afterward, because whoever holds the lost device may be spending too. */
    CompletableFuture<Sweep> sweep(PublicKey recipient) {
        recipient.requireValidPoint();
        if (recipient.equals(context.store().state.owner)) {
            throw new IllegalArgumentException(
                    "recipient is the wallet's own key; a sweep needs the key of a new wallet");
        }
        return refresher
                .refresh()
                .thenCompose(_ -> moveFunds(recipient))
                .thenCompose(firstAmount -> maintenance
                        .synchronize()
                        .thenCompose(_ -> moveFunds(recipient))
                        .thenApply(secondAmount -> firstAmount + secondAmount))
                .thenCompose(movedAmount -> awaitSettlement(MAX_SETTLEMENT_POLLS)
                        .thenApply(_ -> {
                            Balance balance = BalanceCalculator.computeBalance(context);
                            long waitingAmount = balance.waits().stream()
                                    .mapToLong(Wait::amount)
                                    .sum();
                            return new Sweep(
                                    movedAmount,
                                    balance.spendable() + balance.account() + balance.reserved() + waitingAmount,
                                    balance.waits());
                        }));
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
        return funder.submitOperation(new Operation.Transfer(recipient, amount)).thenApply(decision -> {
            if (decision.outcome().isRefusal()) {
                return 0L;
            }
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
