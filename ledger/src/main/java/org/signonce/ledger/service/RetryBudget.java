package org.signonce.ledger.service;

/**
 * Bounds the further attempts for spends that operators have refused. Each costs a release at every operator, and thousands may wait
 * for one dead operator. Attempts that fail must not cause more attempts, so only a returned spend raises the rate.
 */
final class RetryBudget {
    /** Also the most that an idle budget holds. */
    static final int ATTEMPTS_PER_INTERVAL = 24;

    static final int ATTEMPTS_PER_RETURN = 8;

    private static final int MAX_ATTEMPTS = 2_048;

    private final double attemptsPerMillisecond;
    private double availableAttempts = ATTEMPTS_PER_INTERVAL;
    private long refillMillis;

    RetryBudget(long intervalMillis) {
        attemptsPerMillisecond = (double) ATTEMPTS_PER_INTERVAL / intervalMillis;
    }

    boolean tryAcquire(long nowMillis) {
        double refilled = availableAttempts + Math.max(0, nowMillis - refillMillis) * attemptsPerMillisecond;
        availableAttempts = Math.max(availableAttempts, Math.min(refilled, ATTEMPTS_PER_INTERVAL));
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
