package org.signonce.client.wallet;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;

/** Creates a wallet's spends. No signature leaves this class before the spend's offsets are durable. */
final class SpendSigner {
    private final Environment environment;
    private final WalletStore store;
    private final SigningKey key;

    SpendSigner(Environment environment, WalletStore store, SigningKey key) {
        this.environment = environment;
        this.store = store;
        this.key = key;
    }

    /** Logs a spend that a terminal submits. {@code consentEndMillis} is 0 for an online tap. */
    Spend createPayment(List<Input> inputs, Payee payee, PaymentId paymentId, long consentEndMillis) {
        return createSpend(inputs, payee, paymentId, OpenSpend.Kind.PAYMENT, consentEndMillis, null);
    }

    /** Logs a spend that the wallet submits. */
    Spend createTransfer(List<Input> inputs, Payee payee, PaymentId paymentId) {
        return createTransfer(inputs, payee, paymentId, null);
    }

    /** See {@link OpenSpend#sharedId}. */
    Spend createTransfer(List<Input> inputs, Payee payee, PaymentId paymentId, @Nullable PaymentId sharedId) {
        return createSpend(inputs, payee, paymentId, OpenSpend.Kind.TRANSFER, 0, sharedId);
    }

    PaymentId createPaymentId() {
        return PaymentId.createRandom(0, environment.getRandom());
    }

    PaymentId createMaintenanceId() {
        return PaymentId.createForMaintenance(environment.getRandom());
    }

    RequestNonces getRequestNonces() {
        return new RequestNonces(store.state.networkId, key);
    }

    /** Returns the same bytes on every call for a logged spend whose locks the wallet still holds. */
    CompletableFuture<Payment> signPayment(Spend spend) {
        List<ProvenLock> locks = spend.inputs().stream()
                .map(input -> store.state.getLock(input).getProvenLock())
                .toList();
        return store.awaitDurable().thenApply(_ -> new Payment(spend.sign(key), locks));
    }

    long estimateTimeMillis() {
        return store.clock.estimateTimeMillis(environment);
    }

    /** Starts the release delay of a payment again, because its bytes go to a terminal again. */
    CompletableFuture<Payment> repeatPayment(OpenSpend open) {
        open.signingTime = new SigningTime(open.signingTime.ledgerTimeMillis(), environment.getMonotonicMillis());
        return signPayment(open.spend);
    }

    private Spend createSpend(
            List<Input> inputs,
            Payee payee,
            PaymentId paymentId,
            OpenSpend.Kind kind,
            long consentEndMillis,
            @Nullable PaymentId sharedId) {
        WalletState state = store.state;
        int committeeId = state.getLock(inputs.getFirst()).lock.committeeId();
        Spend spend = new Spend(state.networkId, state.owner, committeeId, inputs, payee, paymentId);
        var time =
                new SigningTime(store.clock.estimateSigningTimeMillis(environment), environment.getMonotonicMillis());
        var open = new OpenSpend(spend, kind, time, consentEndMillis);
        open.sharedId = paymentId.equals(sharedId) ? null : sharedId;
        store.appendSpend(open);
        return spend;
    }
}
