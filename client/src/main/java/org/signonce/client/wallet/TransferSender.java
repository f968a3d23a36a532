package org.signonce.client.wallet;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.dispatch.PaymentDispatcher;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;

/** Submits the spends that no terminal submits. Each synchronization repeats those that are not yet on the ledger. */
final class TransferSender {
    private static final int ATTEMPT_TIMEOUT_MILLIS = 3_000;
    private static final int HEDGE_DELAY_MILLIS = 1_000;
    private static final int MAX_ATTEMPTS = 4;

    private final Environment environment;
    private final WalletStore store;
    private final SpendSigner signer;
    private final PaymentDispatcher dispatcher;
    private final Map<Spend, CompletableFuture<PaymentOutcome>> outcomeBySpend = new HashMap<>();

    private record Answer(PaymentOutcome outcome, int attemptIndex) {}

    TransferSender(Environment environment, GatewayRouter router, WalletStore store, SpendSigner signer) {
        this.environment = environment;
        this.store = store;
        this.signer = signer;
        this.dispatcher = new PaymentDispatcher(environment, router, HEDGE_DELAY_MILLIS);
    }

    /**
     * Completes with {@code ACCEPTED}, with a refusal if the spend can never settle, or with {@code PENDING}.
     *
     * @param firstSubmission whether the spend has never been sent; only the refusal of its first attempt is final
     */
    CompletableFuture<PaymentOutcome> send(Spend spend, boolean firstSubmission) {
        CompletableFuture<PaymentOutcome> running = outcomeBySpend.get(spend);
        if (running != null) {
            return running;
        }
        Backoff backoff = new Backoff(Duration.ofMillis(200), Duration.ofSeconds(2), environment.getRandom());
        CompletableFuture<PaymentOutcome> outcome = signer.signPayment(spend)
                .thenCompose(payment -> Futures.<Answer>capture(callback -> attemptSend(payment, backoff, 0, callback)))
                .thenCompose(
                        answer -> finishSend(spend, answer.outcome(), firstSubmission && answer.attemptIndex() == 0));
        outcomeBySpend.put(spend, outcome);
        return outcome;
    }

    private void attemptSend(Payment payment, Backoff backoff, int attemptIndex, Consumer<Answer> callback) {
        PaymentRequest request =
                PaymentRequest.ofWallet(payment, ATTEMPT_TIMEOUT_MILLIS).withCertificate();
        dispatcher.dispatch(request, environment.getMonotonicMillis() + ATTEMPT_TIMEOUT_MILLIS, outcome -> {
            RefusalCode refusal = outcome.refusal();
            if (outcome.isAccepted() || (refusal != null && !refusal.isRetryable())) {
                callback.accept(new Answer(outcome, attemptIndex));
            } else if (attemptIndex + 1 == MAX_ATTEMPTS) {
                callback.accept(new Answer(PaymentOutcome.PENDING, attemptIndex));
            } else {
                environment.schedule(
                        backoff.nextDelay(), () -> attemptSend(payment, backoff, attemptIndex + 1, callback));
            }
        });
    }

    /** A refusal is reported only once a restart cannot submit the spend again. */
    private CompletableFuture<PaymentOutcome> finishSend(Spend spend, PaymentOutcome outcome, boolean onlyAttempt) {
        outcomeBySpend.remove(spend);
        OpenSpend open = store.state.openSpends.get(spend.paymentId());
        if (outcome.refusal() == null) {
            if (open != null) {
                open.isAccepted |= outcome.isAccepted();
            }
            return CompletableFuture.completedFuture(outcome);
        }
        if (open != null) {
            open.abandonTransfer();
        }
        return store.commitState().thenApply(_ -> onlyAttempt ? outcome : PaymentOutcome.PENDING);
    }
}
