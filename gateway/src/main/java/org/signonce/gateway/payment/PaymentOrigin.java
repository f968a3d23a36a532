package org.signonce.gateway.payment;

/**
 * What the transport knows about a request for payments.
 *
 * @param connectionId distinguishes callers that have no credential
 * @param arrivalNanos the monotonic time at which the request reached this machine; its timeouts run from then
 * @param followedPercent the share of its taps that the terminal takes, or {@link #UNSTATED_PERCENT}
 */
public record PaymentOrigin(long connectionId, long arrivalNanos, int followedPercent) {
    public static final int UNSTATED_PERCENT = 0;

    long getArrivalMillis() {
        return Math.floorDiv(arrivalNanos, 1_000_000L);
    }
}
