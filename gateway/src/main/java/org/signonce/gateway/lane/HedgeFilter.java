package org.signonce.gateway.lane;

import org.signonce.gateway.health.HealthReporter;
import org.signonce.protocol.api.gateway.PaymentRequest;

/**
 * Finds the hedges that would only add load. A terminal that gets no weights hedges after a fixed time, so in a slow network each of its
 * taps would be voted twice. A hedge is not marked. It shows by a timeout that is far shorter than that of the other taps.
 */
final class HedgeFilter {
    private static final double MAX_HEDGE_SHARE = 0.6;
    private static final double TIMEOUT_GAIN = 0.02;

    private final HealthReporter health;
    private final int deadlineMillis;
    private double meanTimeoutMillis;

    HedgeFilter(HealthReporter health, int deadlineMillis) {
        this.health = health;
        this.deadlineMillis = deadlineMillis;
    }

    /** Call this once for each request of a client. */
    boolean isHedge(PaymentRequest request) {
        if (request.credential() == null) {
            return false;
        }
        int timeoutMillis = request.timeoutMillis();
        meanTimeoutMillis += TIMEOUT_GAIN * (Math.min(timeoutMillis, deadlineMillis) - meanTimeoutMillis);
        return hasShortTimeout(request);
    }

    /** Returns whether {@code request} is a second attempt, of a terminal or a forwarding gateway, that a slow lane would finish too late. */
    boolean isTooLate(PaymentRequest request) {
        return !health.allowsHedges()
                && hasShortTimeout(request)
                && health.getMeanLatencyMillis() > request.timeoutMillis();
    }

    boolean isUseless(PaymentRequest hedge) {
        return isTooLate(hedge) || (!health.allowsHedges() && !health.hasImpairedPeer());
    }

    private boolean hasShortTimeout(PaymentRequest request) {
        return request.credential() != null && request.timeoutMillis() < MAX_HEDGE_SHARE * meanTimeoutMillis;
    }
}
