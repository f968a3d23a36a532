package org.signonce.client.wallet;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.signonce.client.Futures;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.dispatch.PaymentDispatcher;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;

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

    TransferSender(Environment environment, NetworkDirectory directory, WalletStore store, SpendSigner signer) {
        this.environment = environment;
        this.store = store;
        this.signer = signer;
        this.dispatcher =
                new PaymentDispatcher(environment, new GatewayRouter(environment, directory, null), HEDGE_DELAY_MILLIS);
    }

    /** Completes with {@code ACCEPTED}, a final refusal, or {@code PENDING} after a bounded number of attempts. */
    CompletableFuture<PaymentOutcome> send(Spend spend) {
        CompletableFuture<PaymentOutcome> running = outcomeBySpend.get(spend);
        if (running != null) {
            return running;
        }
        Backoff backoff = new Backoff(Duration.ofMillis(200), Duration.ofSeconds(2), environment.getRandom());
        CompletableFuture<PaymentOutcome> outcome = signer.release(spend)
                .thenCompose(payment -> Futures.<PaymentOutcome>capture(
                        callback -> attemptSend(payment, backoff, MAX_ATTEMPTS, callback)))
                .thenApply(result -> finishSend(spend, result));
        outcomeBySpend.put(spend, outcome);
        return outcome;
    }

    private void attemptSend(Payment payment, Backoff backoff, int attemptCount, Consumer<PaymentOutcome> callback) {
        PaymentRequest request =
                PaymentRequest.ofWallet(payment, ATTEMPT_TIMEOUT_MILLIS).withCertificate();
        dispatcher.dispatch(request, environment.getMonotonicMillis() + ATTEMPT_TIMEOUT_MILLIS, outcome -> {
            RefusalCode refusal = outcome.refusal();
            if (outcome.isAccepted() || (refusal != null && !refusal.isRetryable())) {
                callback.accept(outcome);
            } else if (attemptCount == 1) {
                callback.accept(PaymentOutcome.PENDING);
            } else {
                environment.schedule(
                        backoff.nextDelay(), () -> attemptSend(payment, backoff, attemptCount - 1, callback));
            }
        });
    }

    private PaymentOutcome finishSend(Spend spend, PaymentOutcome outcome) {
        outcomeBySpend.remove(spend);
        if (outcome.refusal() != null) {
            store.state.removeSpend(spend);
            store.saveCheckpoint();
        }
        return outcome;
    }
}
