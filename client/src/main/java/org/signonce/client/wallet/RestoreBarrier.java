package org.signonce.client.wallet;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;

/**
 * Delays a wallet's new transfers until it knows every earlier one, any of which may have the same request ID. Nothing in a store
 * shows that it is an older copy, so each opening passes this barrier with the ledger's help once.
 */
record RestoreBarrier(WalletContext context, WalletRefresher refresher, RangeRecovery recovery) {
    /** Covers the default release delay and a release. */
    private static final long TIMEOUT_MILLIS = 15_000;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Completes early once {@code isRequestKnown}. Fails with {@code UNAVAILABLE} while the transfers cannot be read, or coins that were signed elsewhere stay unsettled. */
    CompletableFuture<Void> awaitEarlierTransfers(BooleanSupplier isRequestKnown) {
        long deadlineMillis = context.environment().getMonotonicMillis() + TIMEOUT_MILLIS;
        if (context.store().state.mayLackTransfers() || isRequestKnown.getAsBoolean()) {
            return pollLedger(isRequestKnown, deadlineMillis);
        }
        // The transfer needs the time next, so an unreachable ledger costs one timeout.
        var _ = refresher.readRecentTime();
        return refresher.checkOtherStores().thenCompose(_ -> pollLedger(isRequestKnown, deadlineMillis));
    }

    /** Completes at once, unless the wallet is restored and has never read its key's payments. Fails with {@code UNAVAILABLE} while it cannot. */
    CompletableFuture<?> awaitPaidInvoices() {
        return context.store().state.lacksPaidInvoices()
                ? refresher
                        .readEarlierTransfers()
                        .exceptionallyCompose(
                                failure -> explainFailure(
                                        failure,
                                        "a restored wallet must read its key's paid invoices from the ledger before it pays; this call signed nothing"))
                : CompletableFuture.completedFuture(null);
    }

    static CallFailedException createFailure() {
        return new CallFailedException(
                ErrorCode.UNAVAILABLE,
                "coins that this key signed before the restore, or on another device, are not settled, and may pay this request;"
                        + " repeat it later with the same request ID");
    }

    private static CompletableFuture<Boolean> explainFailure(Throwable failure, String explanation) {
        if (Futures.unwrap(failure) instanceof CallFailedException cause
                && cause.getCode().isRetryable()) {
            return CompletableFuture.failedFuture(new CallFailedException(
                    ErrorCode.UNAVAILABLE, "%s (%s)".formatted(explanation, cause.getMessage())));
        }
        return CompletableFuture.failedFuture(failure);
    }

    private CompletableFuture<Void> pollLedger(BooleanSupplier isRequestKnown, long deadlineMillis) {
        if (!context.store().state.mayLackTransfers() || isRequestKnown.getAsBoolean()) {
            return CompletableFuture.completedFuture(null);
        }
        return refresher
                .readEarlierTransfers()
                .exceptionallyCompose(failure -> explainFailure(
                        failure,
                        "the wallet must read its key's earlier transfers from the ledger before it sends; this call sent nothing,"
                                + " so repeat it later with the same request ID"))
                .thenCompose(isComplete -> {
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
