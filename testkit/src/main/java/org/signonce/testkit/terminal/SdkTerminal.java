package org.signonce.testkit.terminal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;

/** A terminal with a production {@link TerminalHost} of its own. It can crash, and then recovers from its log. */
final class SdkTerminal implements SeparateTerminal {
    private static final long MAX_CRASH_DELAY_NANOS = 20_000_000;

    private static final class UndecidedTap {
        final BiConsumer<Payment, TapResult> callback;
        boolean isSent;

        UndecidedTap(BiConsumer<Payment, TapResult> callback) {
            this.callback = callback;
        }
    }

    private final TerminalContext context;
    private final GatewayCredential credential;
    private final TerminalStorage storage;
    private final IdentityHashMap<Payment, UndecidedTap> undecidedTaps = new IdentityHashMap<>(2);
    private final List<Consumer<@Nullable RefusalCode>> openCaptures = new ArrayList<>(0);
    private TerminalEnvironment environment;
    private HostedTerminal terminal;

    SdkTerminal(TerminalContext context, GatewayCredential credential, SharedLog log) {
        this.context = context;
        this.credential = credential;
        this.storage = new TerminalStorage(log);
        openHost();
    }

    @Override
    public boolean hasCapacity() {
        return !environment.isStopped() && terminal.hasCapacity();
    }

    @Override
    public Runnable submitTap(
            long amount, Function<Invoice, Payment> wallet, Duration timeout, BiConsumer<Payment, TapResult> callback) {
        RandomGenerator random = environment.getRandom();
        double crashRatio = context.traffic().terminals().crashRatio();
        if (crashRatio > 0 && random.nextDouble() < crashRatio) {
            environment.schedule(Duration.ofNanos(random.nextLong(MAX_CRASH_DELAY_NANOS)), this::crash);
        }
        return terminal.submitTap(
                amount,
                wallet.andThen(payment -> {
                    undecidedTaps.put(payment, new UndecidedTap(callback));
                    return payment;
                }),
                timeout,
                (payment, result) -> {
                    undecidedTaps.remove(payment);
                    callback.accept(payment, result);
                });
    }

    @Override
    public void captureHold(Capture capture, Consumer<@Nullable RefusalCode> callback) {
        if (environment.isStopped()) {
            callback.accept(RefusalCode.UNAVAILABLE);
            return;
        }
        openCaptures.add(callback);
        terminal.captureHold(capture, refusal -> {
            openCaptures.remove(callback);
            callback.accept(refusal);
        });
    }

    @Override
    public void queryStatus(Spend spend, Runnable onAnswered) {
        terminal.queryStatus(spend, onAnswered);
    }

    @Override
    public void connect(Runnable onFinished) {
        terminal.host().connect(_ -> onFinished.run());
    }

    @Override
    public void closeConnections() {
        environment.closeConnections();
    }

    @Override
    public int countConnections() {
        return environment.countConnections();
    }

    /** Until its restart, a crashed terminal may have intents in its log. */
    @Override
    public int countPendingReversals() {
        return environment.isStopped() ? 1 : terminal.host().getPendingReversalCount();
    }

    /** A payment is sent as soon as its intent is durable, so the restarted host reverses exactly those that were sent. */
    void crash() {
        environment.stop();
        storage.dropUnsyncedWrites();
        context.listener().countEvent("terminal_crashes");
        undecidedTaps.forEach((payment, tap) ->
                tap.callback.accept(payment, new TapResult(TapResult.Status.ABORTED, null, tap.isSent)));
        undecidedTaps.clear();
        openCaptures.forEach(callback -> callback.accept(RefusalCode.UNAVAILABLE));
        openCaptures.clear();
        context.environment()
                .schedule(Duration.ofMillis(context.traffic().terminals().restartDelayMillis()), () -> {
                    openHost();
                    connect(() -> {});
                });
    }

    private void openHost() {
        environment = new TerminalEnvironment(context, storage, /* splitsPaymentBatches= */ true);
        TerminalHost host = TerminalHost.open(
                environment,
                context.directory(),
                TerminalConfig.DEFAULT.withThrottle(context.traffic().terminalThrottle()),
                (_, _) -> credential,
                HostedTerminal.createObserver(this::handleSent, context.listener()));
        terminal =
                new HostedTerminal(host, credential, context.traffic().holds().durationSeconds());
    }

    private void handleSent(GatewayCredential sender, Payment payment) {
        Objects.requireNonNull(undecidedTaps.get(payment)).isSent = true;
        context.listener().onSent(sender, payment);
    }
}
