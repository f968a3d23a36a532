package org.signonce.client.wallet;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;

/** Creates a wallet's spends. No signature leaves this class before the spend's offsets are durable. */
final class SpendSigner {
    private static final Domain REQUEST_DOMAIN = new Domain("wallet/request");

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
        return createSpend(inputs, payee, paymentId, OpenSpend.Kind.PAYMENT, consentEndMillis);
    }

    /** Logs a spend that the wallet submits. */
    Spend createTransfer(List<Input> inputs, Payee payee, PaymentId paymentId) {
        return createSpend(inputs, payee, paymentId, OpenSpend.Kind.TRANSFER, 0);
    }

    PaymentId createPaymentId() {
        return PaymentId.createRandom(0, environment.getRandom());
    }

    /** A transfer with this ID is the record of its own request. The secret key keeps others from guessing {@code requestKey}. */
    PaymentId derivePaymentId(String requestKey) {
        Hash nonce = store.state.networkId.hash(
                REQUEST_DOMAIN, new ByteWriter().writeRaw(key.exportSeed()).writeString(requestKey));
        return new PaymentId(0, nonce.word0(), nonce.word1());
    }

    /** A funding with this nonce is the record of its own request. */
    long deriveOperationNonce(String requestKey) {
        return derivePaymentId(requestKey).nonceHigh();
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
            List<Input> inputs, Payee payee, PaymentId paymentId, OpenSpend.Kind kind, long consentEndMillis) {
        WalletState state = store.state;
        int committeeId = state.getLock(inputs.getFirst()).lock.committeeId();
        Spend spend = new Spend(state.networkId, state.owner, committeeId, inputs, payee, paymentId);
        var time =
                new SigningTime(store.clock.estimateSigningTimeMillis(environment), environment.getMonotonicMillis());
        store.appendSpend(new OpenSpend(spend, kind, time, consentEndMillis));
        return spend;
    }
}
