package org.signonce.testkit.terminal;

import org.signonce.client.terminal.TapStages;
import org.signonce.protocol.Payment;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.GatewayCredential;

/** Receives the events of one load thread's terminals that a tap's own callback does not cover. */
public interface TerminalListener {
    /** The tap's intent is durable and {@code payment} goes to a gateway now. */
    void onSent(GatewayCredential credential, Payment payment);

    /** A tap's acceptance is durable. */
    default void onAccepted(TapStages stages) {}

    /** {@code count} payments or reversals were written to a connection. */
    void onRequestsSent(int count);

    /** A reversal has its receipt, or was refused for good. */
    void onReversalFinished(SignedSpend signedSpend, boolean isReversed);

    /** Counts an event under the name {@code counterName} of the report. */
    void countEvent(String counterName);
}
