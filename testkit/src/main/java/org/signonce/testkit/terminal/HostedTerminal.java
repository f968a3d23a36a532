package org.signonce.testkit.terminal;

import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TapStages;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.terminal.TerminalObserver;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.CaptureRequest;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.StatusRequest;

/** One credential on a production {@link TerminalHost}, which other terminals may share. */
record HostedTerminal(TerminalHost host, GatewayCredential credential, int holdSeconds) implements LoadTerminal {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);

    /** Returns an observer that passes a host's events to {@code listener}, except those for {@code onSent}. */
    static TerminalObserver createObserver(BiConsumer<GatewayCredential, Payment> onSent, TerminalListener listener) {
        return new TerminalObserver() {
            @Override
            public void onSent(Tap tap, Payment payment) {
                onSent.accept(tap.getCredential(), payment);
            }

            @Override
            public void onAccepted(Tap tap, TapStages stages) {
                listener.onAccepted(stages);
            }

            @Override
            public void onReversalFinished(SignedSpend signedSpend, SettlementOutcome outcome) {
                listener.onReversalFinished(signedSpend, outcome.isReversed());
            }
        };
    }

    @Override
    public boolean hasCapacity() {
        return host.hasCapacity();
    }

    @Override
    public Runnable submitTap(
            long amount, Function<Invoice, Payment> wallet, Duration timeout, BiConsumer<Payment, TapResult> callback) {
        Tap tap = holdSeconds == 0
                ? host.beginTap(credential, amount)
                : host.beginHold(credential, amount, Duration.ofSeconds(holdSeconds));
        Payment payment = wallet.apply(tap.getInvoice());
        host.submit(tap, payment, timeout, result -> callback.accept(payment, result));
        return () -> host.abort(tap);
    }

    @Override
    public void captureHold(Capture capture, Consumer<@Nullable RefusalCode> callback) {
        host.getCaptureSender()
                .captureHold(
                        new CaptureRequest(credential, capture),
                        QUERY_TIMEOUT,
                        outcome -> callback.accept(outcome.refusal()));
    }

    @Override
    public void queryStatus(Spend spend, Runnable onAnswered) {
        host.getPaymentStatus(new StatusRequest(credential, spend), QUERY_TIMEOUT, _ -> onAnswered.run());
    }
}
