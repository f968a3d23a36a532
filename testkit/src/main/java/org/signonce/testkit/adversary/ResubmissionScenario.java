package org.signonce.testkit.adversary;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.testkit.workload.CheatingSpec;

/**
 * A terminal obtains the final reversal of a payment, and then submits that payment to every gateway. Before that, it
 * repeats an accepted payment and reuses its payment ID.
 */
final class ResubmissionScenario extends PeriodicScenario {
    private static final int MAX_REVERSAL_REQUESTS = 600;
    private static final long RETRY_DELAY_MILLIS = 200;
    /** Long enough for the gateways to settle the spend and to drop it from their outboxes. */
    private static final int LATE_BATCH_COUNT = 4;

    /** The state of the payment when its reversal is sent. */
    private enum Stage {
        UNSENT,
        VOTED,
        IN_FLIGHT,
        ACCEPTED
    }

    private static final List<Stage> STAGES = List.of(Stage.values());

    ResubmissionScenario(CheatingSpec.Rate spec) {
        super("resubmissions", spec.ratePerSecond());
    }

    @Override
    boolean sharesRounds() {
        return false;
    }

    @Override
    Attack createAttack(Attacker attacker) throws InterruptedException {
        CoinPool pool = CoinPool.fundLastingLocks(attacker, 1);
        return _ -> runAttempt(attacker, pool);
    }

    private static void runAttempt(Attacker attacker, CoinPool pool) throws InterruptedException {
        TargetTerminal terminal = attacker.getTerminal();
        Payment payment = terminal.signPayment(pool.allocateCoins());
        Stage stage = STAGES.get(attacker.getRandom().nextInt(STAGES.size()));
        int gatewayOffset = attacker.getRandom().nextInt(terminal.countGateways());
        CompletableFuture<?> submission = switch (stage) {
            case UNSENT -> CompletableFuture.completedFuture(payment);
            case VOTED ->
                CompletableFuture.completedFuture(attacker.collectVotes(
                        payment, attacker.getResponsiveMembers(payment.spend().committeeId())));
            case IN_FLIGHT, ACCEPTED -> terminal.submitAtGateway(payment, gatewayOffset);
        };
        if (stage == Stage.ACCEPTED
                && Attacker.awaitResult(submission) instanceof PaymentOutcome outcome
                && outcome.isAccepted()) {
            Payment second = pool.allocateCoins()
                    .signPayment(payment.spend().payee(), payment.spend().paymentId());
            reusePaymentId(attacker, second);
            retryPayment(attacker, payment);
        }
        reverseFinally(attacker, payment, gatewayOffset + attacker.getRandom().nextInt(2));
        submitToAllGateways(attacker, payment);
        Attacker.awaitResult(submission);
        Thread.sleep(LATE_BATCH_COUNT * attacker.getParameters().batchIntervalMillis());
        submitToAllGateways(attacker, payment);
        attacker.addCount("resubmissions", 1);
        attacker.addCount("resubmissions.stage." + stage.name().toLowerCase(Locale.ROOT), 1);
    }

    private static void reusePaymentId(Attacker attacker, Payment second) throws InterruptedException {
        int gatewayCount = attacker.getContext().getDirectory().gatewayGroups().stream()
                .mapToInt(group -> group.members().size())
                .sum();
        int offset = attacker.getRandom().nextInt(gatewayCount);
        PaymentOutcome outcome = Attacker.awaitResult(attacker.getTerminal().submitAtGateway(second, offset));
        attacker.getHistory().recordInvalidRequest("a second spend for an accepted payment ID", outcome.isAccepted());
        attacker.countOutcome("resubmissions.reused_payment_id", outcome);
        reverseFinally(attacker, second, offset);
    }

    private static void retryPayment(Attacker attacker, Payment accepted) throws InterruptedException {
        TargetTerminal terminal = attacker.getTerminal();
        long sendTimeMillis = System.currentTimeMillis();
        PaymentOutcome outcome = Attacker.awaitResult(
                terminal.submitAtGateway(accepted, attacker.getRandom().nextInt(terminal.countGateways())));
        attacker.countOutcome("resubmissions.retry", outcome);
        RefusalCode refusal = outcome.refusal();
        if (refusal != null && !refusal.isRetryable()) {
            attacker.getHistory().recordRefusedRetry(accepted.spend().encode(), sendTimeMillis);
        }
    }

    private static void reverseFinally(Attacker attacker, Payment payment, int firstOffset)
            throws InterruptedException {
        TargetTerminal terminal = attacker.getTerminal();
        for (int count = 0; count < MAX_REVERSAL_REQUESTS; count++) {
            SettlementOutcome outcome = terminal.reverseTap(
                    terminal.getCredential(), payment.spend().paymentId(), payment, firstOffset + count);
            if (outcome.isReversed()) {
                attacker.getHistory().recordFinalReversal(payment.spend().encode(), System.currentTimeMillis());
                return;
            }
            if (!outcome.isRetryable()) {
                throw new IllegalStateException(
                        "the reversal of spend %s has outcome=%s".formatted(payment.id(), outcome));
            }
            Thread.sleep(RETRY_DELAY_MILLIS);
        }
        throw new IllegalStateException("the reversal of spend %s is not final after %d requests"
                .formatted(payment.id(), MAX_REVERSAL_REQUESTS));
    }

    private static void submitToAllGateways(Attacker attacker, Payment payment) throws InterruptedException {
        List<CompletableFuture<PaymentOutcome>> outcomes = IntStream.range(
                        0, attacker.getTerminal().countGateways())
                .mapToObj(offset -> attacker.getTerminal().submitAtGateway(payment, offset))
                .toList();
        for (CompletableFuture<PaymentOutcome> outcome : outcomes) {
            attacker.countOutcome("resubmissions.gateway", Attacker.awaitResult(outcome));
        }
    }
}
