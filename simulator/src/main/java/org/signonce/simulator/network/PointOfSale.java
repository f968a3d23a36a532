package org.signonce.simulator.network;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.signonce.client.Invoice;
import org.signonce.protocol.Payment;

/** A terminal, as a payer and the audit see it. */
interface PointOfSale {
    /** Starts a tap if the terminal is up. {@code payer} receives the invoice and may answer with a payment. */
    void beginTap(long amount, BiConsumer<Invoice, Consumer<Payment>> payer);

    /** Returns whether every tap is decided and every reversal has its answer. */
    boolean isIdle();
}
