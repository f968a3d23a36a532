package org.signonce.client.dispatch;

import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Environment;

/**
 * Moves a terminal's next taps away from a gateway that is short of capacity, so that one slow machine does not throttle them. That adds no
 * request. If the other gateway advises against taps too, the whole network is overloaded, and the terminal returns. It is not used
 * while the gateways allow no hedges.
 */
final class OverloadFailover {
    private static final long AVOIDANCE_MILLIS = 1_500;

    /** In an overload of the whole network, a terminal tries another gateway once in this time. */
    private static final long SUSPENSION_MILLIS = 4_000;

    private final Environment environment;
    private @Nullable GatewayLink avoidedLink;
    private long nextAvoidanceMillis = Long.MIN_VALUE;

    OverloadFailover(Environment environment) {
        this.environment = environment;
    }

    /**
     * Records the answer of the gateway that a tap went to first.
     *
     * @param isShortOfCapacity whether {@code link} refused the tap for overload or did not decide it in time
     * @param isThrottled whether the latest advice is against some taps
     */
    void recordAnswer(GatewayLink link, boolean isShortOfCapacity, boolean isThrottled) {
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis >= nextAvoidanceMillis) {
            avoidedLink = null;
            if (isShortOfCapacity || isThrottled) {
                avoidedLink = link;
                nextAvoidanceMillis = nowMillis + AVOIDANCE_MILLIS;
                link.avoidUntil(nextAvoidanceMillis);
            }
        } else if (avoidedLink != null && !avoidedLink.equals(link) && isThrottled) {
            avoidedLink.avoidUntil(nowMillis);
            avoidedLink = null;
            nextAvoidanceMillis = nowMillis + SUSPENSION_MILLIS;
        }
    }
}
