package org.signonce.simulator.network;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.terminal.TerminalObserver;
import org.signonce.protocol.Payment;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Environment;
import org.signonce.simulator.network.Sale.State;

/** A terminal of the SDK on a machine that can fail, and the record of what that terminal decided. */
final class Checkout implements PointOfSale, TerminalObserver {
    private static final Duration TAP_TIMEOUT = Duration.ofMillis(300);

    private record Instance(Environment environment, TerminalHost host) {}

    /** Gives the duration of each hold, or 0 for a purchase. */
    LongSupplier holdSeconds = () -> 0;

    private final Map<Hash, Sale> sales = new LinkedHashMap<>();
    private final Testbed testbed;
    private final VoteMonitor votes;
    private final Merchant merchant;
    private final Consumer<Payment> onReversing;
    private final GatewayCredential terminalCredential;
    private @Nullable Instance instance;

    Checkout(Testbed testbed, VoteMonitor votes, Merchant merchant, int index, Consumer<Payment> onReversing) {
        this.onReversing = onReversing;
        this.testbed = testbed;
        this.votes = votes;
        this.merchant = merchant;
        this.terminalCredential = merchant.issueTerminalCredential(index + 1L);
        String name = "terminal-" + index;
        new Host(
                testbed,
                testbed.simulation.addClientMachine(name),
                name,
                Host.Initializer.NONE,
                null,
                this::openTerminal);
    }

    private void openTerminal(Environment environment) {
        TerminalHost host = TerminalHost.open(
                environment, testbed.directory, TerminalConfig.DEFAULT, (_, _) -> terminalCredential, this);
        instance = new Instance(environment, host);
        // The log decides the taps that the crash interrupted: a sent intent that is no longer open was accepted.
        for (Sale sale : sales.values()) {
            if (sale.state == State.SENT) {
                acceptSale(sale);
            } else if (sale.state == State.SUBMITTED) {
                sale.state = State.FAILED;
            }
        }
    }

    @Override
    public void beginTap(long amount, BiConsumer<Invoice, Consumer<Payment>> payer) {
        Instance current = instance;
        if (current != null) {
            current.environment().execute(() -> {
                long seconds = holdSeconds.getAsLong();
                Tap tap = seconds == 0
                        ? current.host().beginTap(terminalCredential, amount)
                        : current.host().beginHold(terminalCredential, amount, Duration.ofSeconds(seconds));
                payer.accept(
                        tap.getInvoice(),
                        payment -> current.environment().execute(() -> submitPayment(current, tap, payment)));
            });
        }
    }

    private void submitPayment(Instance current, Tap tap, Payment payment) {
        if (!payment.spend().paymentId().equals(tap.getInvoice().paymentId())) {
            testbed.counters.increment("replays");
            current.host()
                    .submit(
                            tap,
                            payment,
                            TAP_TIMEOUT,
                            result ->
                                    testbed.require(!result.isAccepted(), () -> "P4: a replayed payment was accepted"));
            return;
        }
        Sale sale = merchant.addSale(payment);
        sales.put(payment.id(), sale);
        current.host().submit(tap, payment, TAP_TIMEOUT, result -> recordResult(sale, result));
        if (testbed.random.nextInt(15) == 0) {
            current.environment()
                    .schedule(testbed.drawDelay(30), () -> current.host().abort(tap));
        }
    }

    private void recordResult(Sale sale, TapResult result) {
        testbed.require(
                sale.state == State.SUBMITTED || sale.state == State.SENT,
                () -> "P4: the tap of spend %s was decided twice".formatted(sale.spend.id()));
        testbed.counters.increment("tap", result.status());
        if (result.refusal() != null) {
            testbed.counters.increment("refusal", result.refusal());
        }
        if (result.reversing()) {
            onReversing.accept(sale.payment);
        }
        if (result.isAccepted()) {
            acceptSale(sale);
        } else {
            sale.state = State.FAILED;
        }
    }

    private void acceptSale(Sale sale) {
        testbed.require(
                votes.countVoters(sale.spend) >= testbed.scenario.operators().threshold(),
                () -> "P4: spend %s was accepted without a quorum".formatted(sale.spend.id()));
        sale.state = State.ACCEPTED;
        sale.decisionMillis = testbed.simulation.getNowNanos() / 1_000_000;
    }

    @Override
    public boolean isIdle() {
        return instance != null
                && instance.host().getPendingReversalCount() == 0
                && sales.values().stream().allMatch(sale -> sale.state == State.ACCEPTED || sale.state == State.FAILED);
    }

    @Override
    public void onSent(Tap tap, Payment payment) {
        getSale(payment.id()).state = State.SENT;
    }

    @Override
    public void onIntentRecovered(SignedSpend signedSpend) {
        Sale sale = getSale(signedSpend.id());
        testbed.require(
                sale.state != State.ACCEPTED,
                () -> "P4: the terminal reverses the accepted spend %s after a restart".formatted(signedSpend.id()));
        sale.state = State.FAILED;
        onReversing.accept(sale.payment);
        testbed.counters.increment("intents_recovered");
    }

    private Sale getSale(Hash spendId) {
        return Objects.requireNonNull(sales.get(spendId), "the terminal reports an unknown spend");
    }
}
