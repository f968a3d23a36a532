package org.signonce.client.wallet;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;

/** Delays a wallet's new transfers until it knows every earlier one, any of which may have the same request ID. */
record RestoreBarrier(WalletContext context, WalletRefresher refresher, RangeRecovery recovery) {
    /** Covers the default release delay and a release. */
    private static final long TIMEOUT_MILLIS = 15_000;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Completes early once {@code isRequestKnown}. Fails with {@code UNAVAILABLE} while coins that were signed elsewhere stay unsettled. */
    CompletableFuture<Void> awaitEarlierTransfers(BooleanSupplier isRequestKnown) {
        long deadlineMillis = context.environment().getMonotonicMillis() + TIMEOUT_MILLIS;
        if (context.store().state.lacksEarlierTransfers || isRequestKnown.getAsBoolean()) {
            return pollLedger(isRequestKnown, deadlineMillis);
        }
        // The transfer needs the time next, so an unreachable ledger costs one timeout.
        var _ = refresher.readRecentTime();
        return refresher.getRestorer().tryRead().thenCompose(_ -> pollLedger(isRequestKnown, deadlineMillis));
    }

    static CallFailedException createFailure() {
        return new CallFailedException(
                ErrorCode.UNAVAILABLE,
                "coins that this key signed before the restore, or on another device, are not settled, and may pay this request;"
                        + " repeat it later with the same request ID");
    }

    private CompletableFuture<Void> pollLedger(BooleanSupplier isRequestKnown, long deadlineMillis) {
        if (!context.store().state.lacksEarlierTransfers || isRequestKnown.getAsBoolean()) {
            return CompletableFuture.completedFuture(null);
        }
        return refresher.readEarlierTransfers().thenCompose(isComplete -> {
            if (isComplete || isRequestKnown.getAsBoolean()) {
                return CompletableFuture.completedFuture(null);
            }
            if (context.environment().getMonotonicMillis() >= deadlineMillis) {
                throw createFailure();
            }
            return recovery.recoverRanges(/* repeatsAll= */ false)
                    .thenCompose(_ -> Futures.delay(context.environment(), POLL_INTERVAL))
                    .thenCompose(_ -> pollLedger(isRequestKnown, deadlineMillis));
        });
    }
}
