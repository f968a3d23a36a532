package org.signonce.gateway.payment;

import java.util.HexFormat;
import java.util.SplittableRandom;

/**
 * What the transport knows about a request for payments.
 *
 * @param connectionId distinguishes callers that have no credential
 * @param arrivalNanos the monotonic time at which the request reached this machine; its timeouts run from then
 * @param readyNanos the same, or the later end of the request behind which it was pipelined
 * @param followedPercent the share of its taps that the terminal takes, or {@link #UNSTATED_PERCENT}
 */
public record PaymentOrigin(long connectionId, long arrivalNanos, long readyNanos, int followedPercent) {
    public static final int UNSTATED_PERCENT = 0;

    public PaymentOrigin(long connectionId, long arrivalNanos, int followedPercent) {
        this(connectionId, arrivalNanos, arrivalNanos, followedPercent);
    }

    /** Returns an opaque ID for logs and HTTP responses. Requests that one socket read delivers share it. */
    public static String formatRequestId(long connectionId, long arrivalNanos) {
        return HexFormat.of().toHexDigits(new SplittableRandom(arrivalNanos * 31 + connectionId).nextLong());
    }

    long getReadyMillis() {
        return Math.floorDiv(readyNanos, 1_000_000L);
    }

    long getArrivalMillis() {
        return Math.floorDiv(arrivalNanos, 1_000_000L);
    }
}
