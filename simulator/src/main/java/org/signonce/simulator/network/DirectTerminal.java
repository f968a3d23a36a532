package org.signonce.simulator.network;

import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.signonce.client.Invoice;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/**
 * A terminal without the SDK, which calls random gateways of any group. It reverses every tap, some in flight and some
 * after the reversal window, and submits each again once the reversal is final.
 */
final class DirectTerminal implements PointOfSale {
    private static final long TERMINAL_ID = 100;
    private static final int PAYMENT_TIMEOUT_MILLIS = 1_000;
    private static final Duration REVERSAL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final long MAX_RESUBMISSION_DELAY_MILLIS = 8_000;
    private static final Set<RefusalCode> DOUBLE_SPEND_CODES =
            EnumSet.of(RefusalCode.CONFLICT, RefusalCode.WRONG_PAYMENT_ID, RefusalCode.REVERSED);

    private final Testbed testbed;
    private final Merchant merchant;
    private final Consumer<Payment> onReversing;
    private final GatewayCredential credential;
    private final Environment environment;
    private final GatewayClient gateways;
    private int openTapCount;

    DirectTerminal(Testbed testbed, Merchant merchant, int index, Consumer<Payment> onReversing) {
        this.testbed = testbed;
        this.merchant = merchant;
        this.onReversing = onReversing;
        this.credential = merchant.issueTerminalCredential(TERMINAL_ID);
        this.environment =
                testbed.simulation.addClientMachine("direct-terminal-" + index).boot();
        this.gateways = new GatewayClient(environment);
    }

    @Override
    public void beginTap(long amount, BiConsumer<Invoice, Consumer<Payment>> payer) {
        Invoice invoice = createInvoice(amount);
        payer.accept(invoice, payment -> {
            if (payment.spend().paymentId().equals(invoice.paymentId())) {
                environment.execute(() -> runTap(payment));
            }
        });
    }

    @Override
    public boolean isIdle() {
        return openTapCount == 0;
    }

    Invoice createInvoice(long amount) {
        return new Invoice(merchant.getAccount(), amount, PaymentId.createRandom(TERMINAL_ID, testbed.random));
    }

    /** Sends {@code payment} once. The caller must later pass it to {@link #reversePayment}. */
    void submitPayment(Endpoint gateway, Payment payment, Consumer<PaymentOutcome> callback) {
        var request =
                PaymentRequest.ofTerminal(credential, payment, payment.spend().amount(), PAYMENT_TIMEOUT_MILLIS);
        gateways.submitPayments(gateway, List.of(request), (_, outcome) -> callback.accept(outcome));
    }

    /** Records the tap as failed, and repeats its reversal until the answer is final. */
    void reversePayment(Payment payment, Consumer<SettlementOutcome> onFinal) {
        merchant.addSale(payment).state = Sale.State.FAILED;
        onReversing.accept(payment);
        openTapCount++;
        sendReversal(payment, testbed.simulation.getNowNanos(), outcome -> {
            openTapCount--;
            onFinal.accept(outcome);
        });
    }

    /**
     * Shows a finished purchase at a new tap of the same terminal, which refuses it for its payment ID and then reverses
     * what it was shown.
     */
    void replayIntoReversal() {
        List<Sale> accepted = merchant.listAcceptedSales();
        if (accepted.isEmpty()) {
            return;
        }
        Sale sale = testbed.drawElement(accepted);
        long terminalId = sale.spend.paymentId().terminalId();
        var reversal = new NamedReversal(
                PaymentId.createRandom(terminalId, testbed.random),
                new ReversalRequest(merchant.issueTerminalCredential(terminalId), sale.payment),
                testbed.random.nextBoolean());
        gateways.reverseTaps(drawGateway(), List.of(reversal), REVERSAL_TIMEOUT, (_, outcome) -> {
            testbed.counters.increment("replayed_reversals");
            testbed.require(
                    !outcome.isReversed(),
                    () -> Rule.NAMED_REVERSAL.describeViolation("another tap reversed %s", sale));
        });
    }

    /** Repeats an accepted payment at any gateway. Its own settlement must not make it look like a double spend. */
    void repeatAcceptedPayment(VoteMonitor votes) {
        List<Sale> accepted = merchant.listAcceptedSales();
        // An erratic guarantor refuses with any code.
        if (accepted.isEmpty() || testbed.scenario.operators().behavior() == NetworkScenario.Behavior.ERRATIC) {
            return;
        }
        Sale sale = testbed.drawElement(accepted);
        var request = PaymentRequest.ofTerminal(
                merchant.issueTerminalCredential(sale.spend.paymentId().terminalId()),
                sale.payment,
                sale.spend.amount(),
                PAYMENT_TIMEOUT_MILLIS);
        gateways.submitPayments(drawGateway(), List.of(request), (_, outcome) -> {
            testbed.counters.increment("repetition", outcome.status());
            testbed.require(
                    !DOUBLE_SPEND_CODES.contains(outcome.refusal())
                            || votes.listRequestedSpends().stream().anyMatch(sale.spend::conflictsWith),
                    () -> Rule.ACCEPTED_RETRY.describeViolation("the repetition of %s got %s", sale, outcome));
        });
    }

    /** Once a payment is accepted, sends another spend for its invoice to any gateway. Both are then reversed. */
    void payInvoiceTwice(CheaterWallet wallet) {
        Invoice invoice = createInvoice(1);
        Supplier<Payment> signPayment =
                () -> wallet.signPayment(List.of(wallet.allocateCoins(wallet.getLastingLock(), 1)), invoice);
        Payment first = signPayment.get();
        openTapCount++;
        submitPayment(drawGateway(), first, firstOutcome -> {
            reversePayment(first, _ -> {});
            if (!firstOutcome.isAccepted()) {
                openTapCount--;
                return;
            }
            Payment second = signPayment.get();
            submitPayment(drawGateway(), second, outcome -> {
                testbed.counters.increment("reused_payment_id", outcome.status());
                testbed.require(
                        !outcome.isAccepted(),
                        () -> Rule.UNIQUE_PAYMENT_ID.describeViolation(
                                "spends %s and %s were both accepted", first.id(), second.id()));
                reversePayment(second, _ -> openTapCount--);
            });
        });
    }

    private void runTap(Payment payment) {
        boolean isSubmitted = testbed.random.nextInt(4) > 0;
        if (isSubmitted) {
            submitPayment(drawGateway(), payment, _ -> {});
        }
        long maxDelayMillis = isSubmitted ? testbed.drawElement(List.of(5L, 30L, 1_500L, 16_000L)) : 30;
        openTapCount++;
        environment.schedule(
                testbed.drawDelay(maxDelayMillis),
                () -> reversePayment(payment, _ -> {
                    resubmitPayment(payment);
                    environment.schedule(testbed.drawDelay(MAX_RESUBMISSION_DELAY_MILLIS), () -> {
                        openTapCount--;
                        resubmitPayment(payment);
                    });
                }));
    }

    private void sendReversal(Payment payment, long startNanos, Consumer<SettlementOutcome> onFinal) {
        var reversal =
                NamedReversal.ofCheckedSpend(new ReversalRequest(credential, payment), /* awaitsFinality= */ true);
        gateways.reverseTaps(drawGateway(), List.of(reversal), REVERSAL_TIMEOUT, (_, outcome) -> {
            if (outcome.refusal() == RefusalCode.REVERSAL_NOT_FINAL && isFinalityWithheld(payment, startNanos)) {
                testbed.counters.increment("final_reversal.withheld");
                onFinal.accept(outcome);
                return;
            }
            if (outcome.isRetryable()) {
                environment.schedule(RETRY_DELAY, () -> sendReversal(payment, startNanos, onFinal));
                return;
            }
            testbed.require(
                    outcome.isReversed(), () -> "P4: the reversal of spend %s got %s".formatted(payment.id(), outcome));
            testbed.counters.increment("final_reversal", outcome.state());
            onFinal.accept(outcome);
        });
    }

    /** Finality needs the marks of k members, which more than n - k erratic ones can withhold for ever. */
    private boolean isFinalityWithheld(Payment payment, long startNanos) {
        NetworkScenario.Operators operators = testbed.scenario.operators();
        long nowNanos = testbed.simulation.getNowNanos();
        return operators.behavior() == NetworkScenario.Behavior.ERRATIC
                && !operators.hasHonestQuorum(payment.spend().committeeId())
                && testbed.faultHistory.isHealthySince(nowNanos)
                && nowNanos - startNanos > FaultHistory.RECOVERY_TIME.toNanos();
    }

    private void resubmitPayment(Payment payment) {
        Spend spend = payment.spend();
        for (Endpoint gateway : testbed.listGateways()) {
            submitPayment(gateway, payment, outcome -> {
                testbed.counters.increment("resubmission", outcome.status());
                testbed.require(
                        !outcome.isAccepted()
                                || testbed.scenario.operators().allowsDoubleCertificates(spend.committeeId()),
                        () -> Rule.FINAL_REVERSAL.describeViolation(
                                "%s accepted spend %s after its reversal", gateway.host(), spend.id()));
            });
        }
    }

    private Endpoint drawGateway() {
        return testbed.drawElement(testbed.listGateways());
    }
}
