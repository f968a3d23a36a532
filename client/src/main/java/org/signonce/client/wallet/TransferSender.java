package org.signonce.client.wallet;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.dispatch.PaymentDispatcher;
import org.signonce.client.wallet.TransferRegistry.Registration;
import org.signonce.protocol.Certificate;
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
    private final TransferRegistry registry;
    private final CommitteeSelector committees;
    private final PaymentDispatcher dispatcher;
    private final Map<Spend, CompletableFuture<PaymentOutcome>> outcomeBySpend = new HashMap<>();

    TransferSender(WalletContext context, GatewayRouter router, SpendSigner signer, TransferRegistry registry) {
        this.registry = registry;
        this.environment = context.environment();
        this.store = context.store();
        this.committees = context.committees();
        this.signer = signer;
        this.dispatcher = new PaymentDispatcher(environment, router, HEDGE_DELAY_MILLIS);
    }

    /**
     * Completes with {@code ACCEPTED} and a verified certificate, with {@code PENDING}, or with a refusal, which is
     * {@code CONFLICT} if another spend is registered for the request or has paid it.
     * A refusal proves nothing, because a gateway may hold the signed spend.
     */
    CompletableFuture<PaymentOutcome> send(Spend spend) {
        return startSend(spend, registry::registerTransfer);
    }

    /** Like {@link #send}, for a spend that an earlier call has signed. */
    CompletableFuture<PaymentOutcome> repeatSend(Spend spend) {
        return startSend(spend, registry::verifyRegistration);
    }

    private CompletableFuture<PaymentOutcome> startSend(
            Spend spend, Function<Payment, CompletableFuture<Registration>> registrar) {
        CompletableFuture<PaymentOutcome> running = outcomeBySpend.get(spend);
        if (running != null) {
            return running;
        }
        CompletableFuture<PaymentOutcome> outcome = signer.signPayment(spend)
                .thenCompose(payment -> registerAndSubmit(payment, registrar))
                .thenCompose(answer -> finishSend(spend, answer));
        outcomeBySpend.put(spend, outcome);
        return outcome;
    }

    /** Only a wallet without copies submits an unregistered transfer, and not one that it has given up, which may have lost its registration. */
    private CompletableFuture<PaymentOutcome> registerAndSubmit(
            Payment payment, Function<Payment, CompletableFuture<Registration>> registrar) {
        OpenSpend open = store.state.openSpends.get(payment.spend().paymentId());
        if (open != null && (open.paysOwner() || open.isAccepted)) {
            return submitPayment(payment);
        }
        return registrar.apply(payment).thenCompose(registration -> switch (registration) {
            case THIS_SPEND -> submitPayment(payment);
            case OTHER_SPEND -> CompletableFuture.completedFuture(PaymentOutcome.ofRefusal(RefusalCode.CONFLICT));
            case UNVERIFIED -> CompletableFuture.completedFuture(PaymentOutcome.PENDING);
            case UNDECIDED ->
                registry.isOptional() && open != null && open.isActiveTransfer()
                        ? submitPayment(payment)
                        : CompletableFuture.completedFuture(PaymentOutcome.PENDING);
        });
    }

    private CompletableFuture<PaymentOutcome> submitPayment(Payment payment) {
        Backoff backoff = new Backoff(Duration.ofMillis(200), Duration.ofSeconds(2), environment.getRandom());
        return Futures.capture(callback -> attemptSend(payment, backoff, 0, callback));
    }

    private void attemptSend(Payment payment, Backoff backoff, int attemptIndex, Consumer<PaymentOutcome> callback) {
        PaymentRequest request =
                PaymentRequest.ofWallet(payment, ATTEMPT_TIMEOUT_MILLIS).withCertificate();
        dispatcher.dispatch(request, environment.getMonotonicMillis() + ATTEMPT_TIMEOUT_MILLIS, outcome -> {
            RefusalCode refusal = outcome.refusal();
            if (hasValidCertificate(payment.spend(), outcome) || (refusal != null && !refusal.isRetryable())) {
                callback.accept(outcome);
            } else if (attemptIndex + 1 == MAX_ATTEMPTS) {
                callback.accept(PaymentOutcome.PENDING);
            } else {
                environment.schedule(
                        backoff.nextDelay(), () -> attemptSend(payment, backoff, attemptIndex + 1, callback));
            }
        });
    }

    private boolean hasValidCertificate(Spend spend, PaymentOutcome outcome) {
        Certificate certificate = outcome.certificate();
        return certificate != null && certificate.spend().equals(spend) && committees.hasQuorum(certificate);
    }

    /** After a refusal the coins are recovered, which makes the ledger decide the transfer. */
    private CompletableFuture<PaymentOutcome> finishSend(Spend spend, PaymentOutcome outcome) {
        outcomeBySpend.remove(spend);
        OpenSpend open = store.state.openSpends.get(spend.paymentId());
        if (outcome.refusal() == null) {
            if (open == null || open.isAccepted || !outcome.isAccepted()) {
                return CompletableFuture.completedFuture(outcome);
            }
            open.isAccepted = true;
            // A spend to the owner needs no registration.
            return open.paysOwner()
                    ? CompletableFuture.completedFuture(outcome)
                    : store.commitSpend(open).thenApply(_ -> outcome);
        }
        if (open != null) {
            open.abandonTransfer();
        }
        if (outcome.refusal() == RefusalCode.CONFLICT) {
            store.state.recordForeignOffset();
        }
        return store.commitState().thenApply(_ -> outcome);
    }
}
