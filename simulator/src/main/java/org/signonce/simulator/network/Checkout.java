package org.signonce.simulator.network;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.terminal.TerminalObserver;
import org.signonce.protocol.Payment;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;

/** A merchant with one terminal host, and the record of what that terminal decided. */
final class Checkout implements TerminalObserver {
    private static final Duration TAP_TIMEOUT = Duration.ofMillis(300);

    enum State {
        SUBMITTED,
        SENT,
        ACCEPTED,
        FAILED
    }

    /** One tap that received a payment. */
    static final class Sale {
        final Payment payment;
        final Spend spend;
        State state = State.SUBMITTED;
        long decisionMillis;
        long requestedRefund;
        long acknowledgedRefund;

        private Sale(Payment payment) {
            this.payment = payment;
            this.spend = payment.spend();
        }

        @Override
        public String toString() {
            return "%s at time_ms=%d".formatted(state, decisionMillis);
        }
    }

    private record Instance(Environment environment, TerminalHost host) {}

    final SigningKey merchantKey;
    final Map<Hash, Sale> sales = new LinkedHashMap<>();
    private final Testbed testbed;
    private final VoteMonitor votes;
    private final Consumer<Payment> onReversing;
    private final GatewayCredential terminalCredential;
    private final GatewayCredential merchantCredential;
    private @Nullable Instance instance;

    Checkout(Testbed testbed, VoteMonitor votes, int index, Consumer<Payment> onReversing) {
        this.onReversing = onReversing;
        this.testbed = testbed;
        this.votes = votes;
        this.merchantKey = SigningKey.generate(testbed.random);
        TokenAuthority authority = new TokenAuthority(testbed.acquirerSecrets.tokenSecret());
        this.terminalCredential = authority.issueTerminalCredential(merchantKey.getPublicKey(), index + 1L);
        this.merchantCredential = authority.issueMerchantCredential(merchantKey.getPublicKey());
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

    /** Starts a tap if the terminal is up. {@code payer} receives the invoice and may answer with a payment. */
    void beginTap(long amount, BiConsumer<Invoice, Consumer<Payment>> payer) {
        Instance current = instance;
        if (current != null) {
            current.environment().execute(() -> {
                Tap tap = current.host().beginTap(terminalCredential, amount);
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
        Sale sale = new Sale(payment);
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

    /** Asks to refund part of a random accepted sale. A repetition uses the same refund ID and amount. */
    void refundSale() {
        Instance current = instance;
        List<Sale> accepted = listAcceptedSales();
        if (current == null || accepted.isEmpty()) {
            return;
        }
        Sale sale = testbed.drawElement(accepted);
        sale.requestedRefund = Math.ceilDiv(sale.spend.amount(), 2);
        RefundRequest request = new RefundRequest(merchantCredential, sale.spend, 1, sale.requestedRefund);
        current.environment()
                .execute(() -> current.host().refund(request, Duration.ofSeconds(3), outcome -> {
                    if (outcome.refusal() == null) {
                        sale.acknowledgedRefund = sale.requestedRefund;
                        testbed.counters.increment("refunds");
                    }
                }));
    }

    List<Sale> listAcceptedSales() {
        return sales.values().stream()
                .filter(sale -> sale.state == State.ACCEPTED)
                .toList();
    }

    /** Returns whether every tap is decided and every reversal has its receipt. */
    boolean isIdle() {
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
