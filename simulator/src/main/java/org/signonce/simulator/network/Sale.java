package org.signonce.simulator.network;

import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;

/** One tap that received a payment, and what its terminal and its merchant decided. */
final class Sale {
    enum State {
        SUBMITTED,
        SENT,
        ACCEPTED,
        FAILED
    }

    final Payment payment;
    final Spend spend;
    State state = State.SUBMITTED;
    long decisionMillis;
    long requestedRefund;
    long acknowledgedRefund;

    Sale(Payment payment) {
        this.payment = payment;
        this.spend = payment.spend();
    }

    @Override
    public String toString() {
        return "spend %s, %s at time_ms=%d".formatted(spend.id(), state, decisionMillis);
    }
}
