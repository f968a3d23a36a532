package org.signonce.client.wallet;

import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.crypto.PublicKey;

/** The ledger times at which a wallet acts on a lock, derived from the network's margins. */
record LockSchedule(NetworkParameters parameters) {
    private static final long MIN_RETENTION_MILLIS = 10_000;
    private static final long MAX_IDLE_INTERVAL_MILLIS = 300_000;

    LockTerms createTerms(PublicKey owner, int committeeId, long timeMillis) {
        return new LockTerms(owner, committeeId, timeMillis + parameters.lockLifetimeMillis());
    }

    /** A receiver's bound runs up to two intervals ahead of the newest batch. */
    boolean isSpendable(Lock lock, long timeMillis) {
        return getSpendableMillis(lock, timeMillis) > 0;
    }

    /** A lock is also due once it could not outlast a consent of {@code consentMillis}, but never in the first quarter of its spendable life. */
    boolean isDueForRenewal(Lock lock, long timeMillis, long consentMillis) {
        long newLockMillis = parameters.lockLifetimeMillis()
                - parameters.acceptMarginMillis()
                - 3 * parameters.batchIntervalMillis();
        long consentLeadMillis =
                consentMillis == 0 ? 0 : Math.min(consentMillis + getRenewalStepMillis(), newLockMillis * 3 / 4);
        return getSpendableMillis(lock, timeMillis) <= Math.max(getRenewalLeadMillis(), consentLeadMillis);
    }

    /** Returns whether the lock expires before another renewal step could be confirmed. */
    boolean isLastRenewalStep(Lock lock, long timeMillis) {
        return getSpendableMillis(lock, timeMillis) <= getRenewalStepMillis();
    }

    /** Returns how long the wallet keeps a finished payment, so that a retry of its invoice gets the same bytes. */
    long getRetentionMillis() {
        return Math.max(MIN_RETENTION_MILLIS, parameters.getSettlementMarginMillis());
    }

    long getIdleIntervalMillis() {
        return Math.max(
                parameters.batchIntervalMillis(), Math.min(MAX_IDLE_INTERVAL_MILLIS, getRenewalLeadMillis() / 8));
    }

    private long getSpendableMillis(Lock lock, long timeMillis) {
        return lock.fallbackTimeMillis()
                - parameters.acceptMarginMillis()
                - 2 * parameters.batchIntervalMillis()
                - timeMillis;
    }

    private long getRenewalStepMillis() {
        return parameters.getSettlementMarginMillis() + parameters.batchIntervalMillis();
    }

    /** A quarter of a lock's spendable life, or up to half of it if that is needed for three steps. */
    private long getRenewalLeadMillis() {
        long lifeMillis = parameters.lockLifetimeMillis() - parameters.acceptMarginMillis();
        return Math.max(lifeMillis / 4, Math.min(lifeMillis / 2, 3 * getRenewalStepMillis()));
    }
}
