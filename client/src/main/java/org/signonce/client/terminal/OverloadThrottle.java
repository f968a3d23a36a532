package org.signonce.client.terminal;

import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;

/**
 * Limits a host's undecided taps while many of them fail for overload or time out. A tap that is sent and fails costs an
 * intent, a reversal and a completion; one refused here costs nothing. The limit follows the latency that the terminal
 * sees, so it also bounds the queues that no gateway can measure. See journal/gateway-overload.md.
 */
final class OverloadThrottle {
    private static final long TARGET_LATENCY_MILLIS = 150;
    private static final int MIN_LIMIT = 16;
    /** A host is overloaded while more than this share of roughly its last 200 taps has failed. */
    private static final double MAX_FAILURE_RATIO = 0.25;

    private static final double FAILURE_GAIN = 0.005;
    /** Throttling starts after an overload of this length. After a stall or a failover it would only delay recovery. */
    private static final long ONSET_MILLIS = 3_000;

    /** Throttling ends when the limit has refused nothing for this long. */
    private static final long QUIET_MILLIS = 1_000;

    /** What one tap adds to the limit. The limit settles where a third of the taps are slower than the target. */
    private static final double IDLE_STEP = 0.25;

    private static final double FAST_STEP = 0.05;
    private static final double SLOW_STEP = -0.1;
    private static final double FAILURE_STEP = -0.6;

    private double failureRatio;
    private double limit;
    private long overloadStartMillis;
    private long overloadedUntilMillis = Long.MIN_VALUE;
    private long throttledUntilMillis = Long.MIN_VALUE;

    /** Returns whether another tap may join {@code undecidedCount} others. */
    boolean tryAdmit(long nowMillis, int undecidedCount) {
        if (nowMillis >= throttledUntilMillis || undecidedCount < limit) {
            return true;
        }
        throttledUntilMillis = nowMillis + QUIET_MILLIS;
        return false;
    }

    void recordOutcome(long nowMillis, PaymentOutcome outcome, long latencyMillis, int undecidedCount) {
        boolean isFailure =
                outcome.refusal() == RefusalCode.OVERLOADED || outcome.status() == PaymentOutcome.Status.TIMED_OUT;
        failureRatio += FAILURE_GAIN * ((isFailure ? 1 : 0) - failureRatio);
        if (isFailure && failureRatio > MAX_FAILURE_RATIO) {
            recordOverload(nowMillis, undecidedCount);
        }
        limit = Math.max(MIN_LIMIT, limit + getStep(isFailure, latencyMillis, undecidedCount));
    }

    private void recordOverload(long nowMillis, int undecidedCount) {
        if (nowMillis >= overloadedUntilMillis) {
            overloadStartMillis = nowMillis;
        }
        overloadedUntilMillis = nowMillis + QUIET_MILLIS;
        boolean isThrottling = nowMillis < throttledUntilMillis;
        if (isThrottling || nowMillis - overloadStartMillis >= ONSET_MILLIS) {
            limit = isThrottling ? Math.min(limit, undecidedCount + MIN_LIMIT) : undecidedCount;
            throttledUntilMillis = nowMillis + QUIET_MILLIS;
        }
    }

    private double getStep(boolean isFailure, long latencyMillis, int undecidedCount) {
        if (isFailure || latencyMillis > TARGET_LATENCY_MILLIS) {
            return isFailure ? FAILURE_STEP : SLOW_STEP;
        }
        if (2 * undecidedCount < limit) {
            return 0;
        }
        return 2 * latencyMillis < TARGET_LATENCY_MILLIS ? IDLE_STEP : FAST_STEP;
    }
}
