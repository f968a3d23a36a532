package org.signonce.testkit.terminal;

import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.terminal.TapResult;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;

/** One terminal of the load generator. All methods and callbacks run on its load thread's event loop. */
public interface LoadTerminal {
    /** Returns false if the terminal would now refuse a tap by itself. */
    boolean hasCapacity();

    /**
     * Issues an invoice, has {@code wallet} sign it and decides the tap within {@code timeout}. The callback runs once,
     * and never inside this call. Returns an action that aborts the tap if it is still undecided.
     */
    Runnable submitTap(
            long amount, Function<Invoice, Payment> wallet, Duration timeout, BiConsumer<Payment, TapResult> callback);

    /** The callback runs once, with null if the ledger has applied {@code capture}. */
    void captureHold(Capture capture, Consumer<@Nullable RefusalCode> callback);

    /** Asks a gateway for the status of {@code spend}. A terminal that cannot ask never runs {@code onAnswered}. */
    void queryStatus(Spend spend, Runnable onAnswered);
}
