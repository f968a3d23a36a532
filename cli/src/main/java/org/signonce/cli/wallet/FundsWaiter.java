package org.signonce.cli.wallet;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.signonce.cli.common.Output;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.Wait;
import org.signonce.protocol.NetworkParameters;

/** Waits for a wallet's funds, and reports what they wait for and how long that will take. */
final class FundsWaiter {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
    private static final Duration SHORT_WAIT_LIMIT =
            WalletSubcommand.CONFIG.releaseDelay().multipliedBy(2);
    private static final Duration SHORT_WAIT_POLL_INTERVAL = Duration.ofMillis(500);

    private final Wallet wallet;
    private final NetworkParameters parameters;
    private final Output output;
    private long nextProgressNanos = System.nanoTime();

    FundsWaiter(Wallet wallet, NetworkParameters parameters, Output output) {
        this.wallet = wallet;
        this.parameters = parameters;
        this.output = output;
    }

    /** Runs maintenance until merges have ended, and each signed coin has settled or had its release ordered. */
    Balance finishShortWaits() {
        long deadlineNanos = System.nanoTime() + SHORT_WAIT_LIMIT.toNanos();
        Balance balance = wallet.synchronize();
        while (hasShortWait(balance) && System.nanoTime() - deadlineNanos < 0) {
            printProgress(balance);
            LockSupport.parkNanos(SHORT_WAIT_POLL_INTERVAL.toNanos());
            balance = wallet.synchronize();
        }
        return balance;
    }

    /** Runs maintenance after each confirmation until no funds are pending. */
    void finishMaintenance() {
        while (finishShortWaits().pending() > 0) {
            awaitPendingFunds();
        }
    }

    void awaitPendingFunds() {
        wallet.awaitBalance(
                balance -> {
                    if (balance.pending() > 0) {
                        printProgress(balance);
                    }
                    return balance.pending() == 0;
                },
                Duration.ofMillis(3 * parameters.getSettlementMarginMillis() + 30_000));
    }

    private static boolean hasShortWait(Balance balance) {
        long orderedAmount = balance.waitingRanges().stream()
                .mapToLong(waiting -> waiting.range().amount())
                .sum();
        return balance.sumWaits(Wait.Reason.NEW_LOCK) > 0 || balance.sumWaits(Wait.Reason.SETTLEMENT) > orderedAmount;
    }

    private void printProgress(Balance balance) {
        if (System.nanoTime() - nextProgressNanos >= 0) {
            nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
            balance.waits().forEach(wait -> output.printProgress("Waiting: " + wait.describe()));
        }
    }
}
