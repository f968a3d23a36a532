package org.signonce.ledger.service;

/**
 * Bounds the further attempts for spends that operators have refused. Each costs a release at every operator, and thousands may wait
 * for one dead operator. Attempts that fail must not cause more attempts, so only a returned spend raises the rate.
 */
final class RetryBudget {
    /** Also the most that an idle budget holds. */
    static final int ATTEMPTS_PER_SECOND = 24;

    static final int ATTEMPTS_PER_RETURN = 8;

    private static final int MAX_ATTEMPTS = 2_048;

    private double availableAttempts = ATTEMPTS_PER_SECOND;
    private long refillMillis;

    boolean tryAcquire(long nowMillis) {
        double refilled = availableAttempts + Math.max(0, nowMillis - refillMillis) * (ATTEMPTS_PER_SECOND / 1000.0);
        availableAttempts = Math.max(availableAttempts, Math.min(refilled, ATTEMPTS_PER_SECOND));
        refillMillis = nowMillis;
        if (availableAttempts < 1) {
            return false;
        }
        availableAttempts--;
        return true;
    }

    void recordReturn() {
        availableAttempts = Math.min(availableAttempts + ATTEMPTS_PER_RETURN, MAX_ATTEMPTS);
    }
}
