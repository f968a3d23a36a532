package org.signonce.gateway.payment;

import org.signonce.protocol.api.gateway.PaymentOutcome;

/** Receives the outcome of one payment, on the event loop. */
@FunctionalInterface
public interface PaymentListener {
    /**
     * Returns false if the caller no longer listens. The service then keeps the outcome for a short time, and gives it
     * to the next equal request.
     */
    boolean onOutcome(PaymentOutcome outcome);

    /** Runs immediately before {@link #onOutcome} if the outcome ends an admitted attempt. */
    default void onTimeline(PaymentTimeline timeline) {}

    /** Replaces {@link #onTimeline} if another gateway has served the payment. See {@link PaymentTimeline#formatServerTiming}. */
    default void onServerTiming(String serverTiming) {}
}
