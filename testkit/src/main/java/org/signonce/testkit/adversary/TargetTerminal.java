package org.signonce.testkit.adversary;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.checker.history.SenderKind;
import org.signonce.checker.history.TapOutcome;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.terminal.TerminalObserver;
import org.signonce.protocol.Committee;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.testkit.run.RunContext;

/** The honest terminals at which a scenario's owners pay, and direct access to their gateways. Thread-safe. */
final class TargetTerminal implements TerminalObserver {
    /** Above the terminal IDs of the honest traffic. */
    static final long TERMINAL_ID = 1L << 40;

    private static final Duration SETTLEMENT_TIMEOUT = Duration.ofSeconds(5);
    private static final long REVERSAL_DRAIN_TIMEOUT_SECONDS = 180;

    /** A terminal's invoice and the payment that answers it. */
    record Purchase(Tap tap, Payment payment) {}

    private final ProductionEnvironment environment;
    private final RunContext context;
    private final HistoryWriter history;
    private final GatewayCredential credential;
    private final Duration tapTimeout;
    private final TerminalHost terminals;
    private final GatewayClient gatewayClient;

    TargetTerminal(ProductionEnvironment environment, RunContext context, HistoryWriter history) {
        this.environment = environment;
        this.context = context;
        this.history = history;
        this.credential = context.getMerchants().issueTerminalCredential(0, TERMINAL_ID);
        this.tapTimeout = Duration.ofMillis(context.getWorkload().traffic().tapTimeoutMillis());
        this.gatewayClient = new GatewayClient(environment);
        this.terminals = environment.callOnLoop(() -> {
            return TerminalHost.open(environment, context.getDirectory(), TerminalConfig.DEFAULT, (_, _) -> null, this);
        });
    }

    GatewayCredential getCredential() {
        return credential;
    }

    /** Returns the credential of a second terminal of the merchant at {@code merchantIndex}. */
    GatewayCredential issueOtherCredential(int merchantIndex) {
        return context.getMerchants().issueTerminalCredential(merchantIndex, TERMINAL_ID + 1);
    }

    List<Purchase> beginPurchases(List<Coins> coinsList) throws InterruptedException {
        List<Tap> taps = Attacker.awaitResult(environment.submit(onComplete -> onComplete.accept(coinsList.stream()
                .map(coins -> terminals.beginTap(credential, coins.sumAmount()))
                .toList())));
        return IntStream.range(0, taps.size())
                .mapToObj(index -> {
                    Tap tap = taps.get(index);
                    return new Purchase(
                            tap,
                            coinsList
                                    .get(index)
                                    .signPayment(getPayee(), tap.getInvoice().paymentId()));
                })
                .toList();
    }

    Purchase beginPurchase(Coins coins) throws InterruptedException {
        return beginPurchases(List.of(coins)).getFirst();
    }

    /** Signs a payment to the merchant for which no terminal waits. */
    Payment signPayment(Coins coins) {
        return coins.signPayment(getPayee(), PaymentId.createRandom(TERMINAL_ID, ThreadLocalRandom.current()));
    }

    /** Taps at the terminal, which reverses the spend unless it accepts it. */
    CompletableFuture<TapResult> submitTap(Purchase purchase, SenderKind sender) {
        return environment.submit(onComplete ->
                terminals.submit(purchase.tap(), purchase.payment(), tapTimeout, result -> {
                    TapOutcome outcome = TapOutcome.valueOf(result.status().name());
                    // Only a wallet recovers a spend that the terminal never sent, and these owners run none.
                    boolean isUnsent = !result.isAccepted() && !result.reversing();
                    recordTap(
                            purchase.payment(),
                            purchase.tap().getInvoice().amount(),
                            isUnsent && sender == SenderKind.HONEST ? SenderKind.CHEATING : sender,
                            outcome,
                            0,
                            System.currentTimeMillis());
                    onComplete.accept(result);
                }));
    }

    TapResult runTap(Purchase purchase, SenderKind sender) throws InterruptedException {
        return Attacker.awaitResult(submitTap(purchase, sender));
    }

    /** Taps and walks away at once, so the terminal reverses the spend. */
    void abortTap(Purchase purchase) throws InterruptedException {
        CompletableFuture<TapResult> result = submitTap(purchase, SenderKind.CHEATING);
        environment.execute(() -> terminals.abort(purchase.tap()));
        Attacker.awaitResult(result);
    }

    PaymentRequest createRequest(GatewayCredential terminalCredential, Payment payment, long price) {
        return PaymentRequest.ofTerminal(terminalCredential, payment, price, (int) tapTimeout.toMillis());
    }

    /** Bypasses the terminal's own checks. */
    CompletableFuture<PaymentOutcome> sendToGateway(PaymentRequest request, int gatewayOffset) {
        Endpoint gateway = selectGateway(request.payment(), gatewayOffset);
        return environment.submit(onComplete ->
                gatewayClient.submitPayments(gateway, List.of(request), (_, outcome) -> onComplete.accept(outcome)));
    }

    int countGateways() {
        return context.getDirectory().gatewayGroups().stream()
                .mapToInt(group -> group.members().size())
                .sum();
    }

    /** Submits a valid payment at a chosen gateway, and records the submission but no tap. */
    CompletableFuture<PaymentOutcome> submitAtGateway(Payment payment, int gatewayOffset) {
        long sendTimeMillis = System.currentTimeMillis();
        return sendToGateway(
                        createRequest(credential, payment, payment.spend().amount())
                                .withCertificate(),
                        gatewayOffset)
                .thenApply(outcome -> {
                    history.recordSubmission(payment.spend().encode(), sendTimeMillis, outcome.isAccepted());
                    return outcome;
                });
    }

    /** Pays at a chosen gateway, and records the votes that it accepted as shown at the time of its answer. */
    CompletableFuture<PaymentOutcome> payAtGateway(Payment payment, int gatewayOffset) {
        return submitAtGateway(payment, gatewayOffset).thenApply(outcome -> {
            if (outcome.certificate() != null) {
                Committee committee = context.getDirectory()
                        .findCommittee(payment.spend().committeeId())
                        .orElseThrow();
                var accepted = new CertificateBuilder(payment, committee, MemberSet.EMPTY);
                outcome.certificate().votes().stream().filter(Vote::verify).forEach(accepted::addVote);
                recordTap(
                        payment,
                        payment.spend().amount(),
                        SenderKind.CHEATING,
                        TapOutcome.ACCEPTED,
                        accepted.getVoters().bits(),
                        System.currentTimeMillis());
            }
            return outcome;
        });
    }

    /** Refunds as the merchant. */
    SettlementOutcome refundPayment(Spend spend, long refundId) throws InterruptedException {
        var request =
                new RefundRequest(context.getMerchants().issueMerchantCredential(0), spend, refundId, spend.amount());
        return Attacker.awaitResult(
                environment.submit(onComplete -> terminals.refund(request, SETTLEMENT_TIMEOUT, onComplete)));
    }

    /** Asks once for the final reversal of {@code payment}, as the terminal that issued {@code paymentId} for its tap. */
    SettlementOutcome reverseTap(
            GatewayCredential terminalCredential, PaymentId paymentId, Payment payment, int gatewayOffset)
            throws InterruptedException {
        var reversal = new NamedReversal(
                paymentId, new ReversalRequest(terminalCredential, payment), /* awaitsFinality= */ true);
        Endpoint gateway = selectGateway(payment, gatewayOffset);
        return Attacker.awaitResult(environment.submit(onComplete -> gatewayClient.reverseTaps(
                gateway, List.of(reversal), SETTLEMENT_TIMEOUT, (_, outcome) -> onComplete.accept(outcome))));
    }

    void awaitReversals() throws InterruptedException {
        Attacker.awaitResult(environment
                .<Boolean>submit(onComplete -> terminals.awaitReversals(() -> onComplete.accept(true)))
                .orTimeout(REVERSAL_DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    }

    @Override
    public void onReversalFinished(SignedSpend signedSpend, SettlementOutcome outcome) {
        if (outcome.isReversed()) {
            history.recordReversalReceipt(signedSpend.spend().encode(), System.currentTimeMillis());
        }
    }

    /** Offset 0 selects the preferred gateway, the next ones the rest of its group, and larger ones the other groups. */
    private Endpoint selectGateway(Payment payment, int gatewayOffset) {
        NetworkDirectory directory = context.getDirectory();
        long partitionKey = payment.spend().partitionKey();
        int groupSize = directory.gatewayGroups().getFirst().members().size();
        int groupIndex = directory.getGatewayGroupIndex(partitionKey) + gatewayOffset / groupSize;
        List<Endpoint> group = directory
                .gatewayGroups()
                .get(groupIndex % directory.gatewayGroups().size())
                .members();
        return group.get((directory.getGatewayMemberIndex(partitionKey) + gatewayOffset) % group.size());
    }

    private Payee getPayee() {
        return new Payee.Account(credential.merchant());
    }

    private void recordTap(
            Payment payment, long price, SenderKind sender, TapOutcome outcome, long voterMask, long timeMillis) {
        history.recordTap(payment.spend().encode(), price, sender, outcome, voterMask, timeMillis);
    }
}
