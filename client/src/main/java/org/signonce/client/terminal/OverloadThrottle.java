package org.signonce.client.terminal;

import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.Environment;

/**
 * Refuses taps locally while their gateway refuses for overload, so that only a little more is sent than it serves. A
 * tap that is sent and refused costs an intent, a reversal and a completion; one refused here costs nothing. See
 * journal/gateway-overload.md.
 */
final class OverloadThrottle {
    /** How many taps are sent for each one that is served. The excess discovers spare capacity. */
    private static final double SEND_FACTOR = 1.05;
    /** Keeps a few refusals from throttling a terminal with little traffic. */
    private static final double TOLERATED_REFUSALS = 16;

    private static final long HALF_LIFE_MILLIS = 250;
    /** Throttling ends when the gateway has refused nothing for this long. */
    private static final long OVERLOAD_MEMORY_MILLIS = 500;

    private final Environment environment;
    private double tapCount;
    private double servedCount;
    private long lastDecayMillis;
    private long overloadedUntilMillis = Long.MIN_VALUE;

    OverloadThrottle(Environment environment) {
        this.environment = environment;
        this.lastDecayMillis = environment.getMonotonicMillis();
    }

    /** Returns whether to send a tap. If so, the caller passes its outcome to {@link #recordOutcome}. */
    boolean tryAdmit() {
        if (environment.getMonotonicMillis() >= overloadedUntilMillis
                || environment.getRandom().nextDouble() * tapCount < SEND_FACTOR * servedCount + TOLERATED_REFUSALS) {
            return true;
        }
        countTap();
        return false;
    }

    void recordOutcome(PaymentOutcome outcome) {
        countTap();
        if (outcome.refusal() == RefusalCode.OVERLOADED) {
            overloadedUntilMillis = environment.getMonotonicMillis() + OVERLOAD_MEMORY_MILLIS;
        } else {
            servedCount++;
        }
    }

    private void countTap() {
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis > lastDecayMillis) {
            double factor = StrictMath.pow(0.5, (double) (nowMillis - lastDecayMillis) / HALF_LIFE_MILLIS);
            tapCount *= factor;
            servedCount *= factor;
            lastDecayMillis = nowMillis;
        }
        tapCount++;
    }
}
