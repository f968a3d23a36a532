package org.signonce.client.terminal;

import org.signonce.protocol.Payment;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.SettlementOutcome;

/** Receives the events of a {@link TerminalHost} that a tap's own callback does not cover, on its event loop. */
public interface TerminalObserver {
    TerminalObserver NONE = new TerminalObserver() {};

    /** The tap's intent is durable and {@code payment} goes to a gateway now. */
    default void onSent(Tap tap, Payment payment) {}

    /** The tap's acceptance is durable, and its callback runs next. */
    default void onAccepted(Tap tap, TapStages stages) {}

    /** A previous process logged this spend's intent without accepting it. The host reverses it. */
    default void onIntentRecovered(SignedSpend signedSpend) {}

    /** A reversal has its ledger receipt, or was refused because the spend is invalid. May repeat after a restart. */
    default void onReversalFinished(SignedSpend signedSpend, SettlementOutcome outcome) {}
}
