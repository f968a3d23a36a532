package org.signonce.client.wallet;

import java.time.Duration;
import org.signonce.runtime.Environment;

/** Tells when signed coins are overdue. Ledger time is too coarse for that, and the wall clock may step. */
final class OverdueTimer {
    private final Environment environment;
    private final WalletStore store;
    private final long delayMillis;
    private final long batchIntervalMillis;
    private final long openedMillis;

    OverdueTimer(Environment environment, WalletStore store, Duration delay, long batchIntervalMillis) {
        this.environment = environment;
        this.store = store;
        this.delayMillis = delay.toMillis();
        this.batchIntervalMillis = batchIntervalMillis;
        this.openedMillis = environment.getMonotonicMillis();
    }

    SigningTime getCurrentTime() {
        return new SigningTime(store.clock.ledgerTimeMillis(), environment.getMonotonicMillis());
    }

    /** Returns whether the coins of {@code open} may be released. */
    boolean isOverdue(OpenSpend open) {
        return isOverdue(open.signingTime) && !open.isPromised(store.clock.ledgerTimeMillis());
    }

    boolean isOverdue(SigningTime time) {
        return getRemainingMillis(time) == 0;
    }

    long getRemainingMillis(SigningTime time) {
        Long startMillis = time.monotonicMillis();
        if (startMillis == null
                && store.clock.ledgerTimeMillis() - time.ledgerTimeMillis() >= delayMillis + batchIntervalMillis) {
            return 0;
        }
        return Math.max(
                0, (startMillis == null ? openedMillis : startMillis) + delayMillis - environment.getMonotonicMillis());
    }
}
