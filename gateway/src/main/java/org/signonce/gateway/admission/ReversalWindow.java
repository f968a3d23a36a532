package org.signonce.gateway.admission;

/**
 * The number of reversals on which a gateway works at once. The others cost nothing while they wait at their terminals, so the window halves
 * while the event loop is saturated, and otherwise grows until it limits nothing. See journal/decisions/yielding-to-payments.md.
 */
final class ReversalWindow {
    static final int MAX_SIZE = 1 << 15;

    private static final int MIN_SIZE = 32;

    /** The usual time until a reversal has its receipt. */
    private static final double REVERSAL_SECONDS = 0.15;

    private static final long DECREASE_INTERVAL_MILLIS = 100;
    private static final double DOUBLING_MILLIS = 500;

    private double size = MAX_SIZE;
    private long lastUpdateMillis;
    private long nextDecreaseMillis = Long.MIN_VALUE;

    /** Call this for each payment, so that the window does not grow during a saturation without reversals. */
    void recordLoad(long nowMillis, boolean isSaturated) {
        if (!isSaturated && size < MAX_SIZE) {
            size = Math.min(MAX_SIZE, size * StrictMath.pow(2, (nowMillis - lastUpdateMillis) / DOUBLING_MILLIS));
        }
        lastUpdateMillis = nowMillis;
    }

    /** Returns the size, which suffices for at least {@code minPerSecond} reversals. {@code openCount} of them have no answer yet. */
    int computeSize(long nowMillis, boolean isSaturated, int openCount, double minPerSecond) {
        recordLoad(nowMillis, isSaturated);
        if (isSaturated && nowMillis >= nextDecreaseMillis) {
            nextDecreaseMillis = nowMillis + DECREASE_INTERVAL_MILLIS;
            size = Math.max(MIN_SIZE, Math.min(size, openCount) / 2);
        }
        return (int) Math.max(size, REVERSAL_SECONDS * minPerSecond);
    }
}
