package org.signonce.gateway.store;

/** Detects a disk queue that has work and finishes none. */
final class StallDetector {
    private static final long TIMEOUT_MILLIS = 2_000;

    private long lastProgress = -1;
    private long lastProgressMillis;

    /** Returns whether the queue is stalled. {@code progress} is not negative, and grows with each finished operation. */
    boolean detectStall(boolean isBusy, long progress, long nowMillis) {
        if (!isBusy || progress != lastProgress) {
            lastProgress = isBusy ? progress : -1;
            lastProgressMillis = nowMillis;
        }
        return nowMillis - lastProgressMillis > TIMEOUT_MILLIS;
    }
}
