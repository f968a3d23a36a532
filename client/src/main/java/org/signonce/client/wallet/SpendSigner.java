package org.signonce.client.wallet;

import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    /** Logs a spend that a terminal submits. */
    Spend createPayment(List<Input> inputs, Payee payee, PaymentId paymentId) {
        return createSpend(inputs, payee, paymentId, OpenSpend.Kind.PAYMENT);
    }

    /** Logs a spend that the wallet submits. */
    Spend createTransfer(List<Input> inputs, Payee payee) {
        return createSpend(inputs, payee, PaymentId.createRandom(0, environment.getRandom()), OpenSpend.Kind.TRANSFER);
    }

    /** Returns the same bytes on every call for a logged spend whose locks the wallet still holds. */
    CompletableFuture<Payment> release(Spend spend) {
        List<ProvenLock> locks = spend.inputs().stream()
                .map(input -> store.state.getLock(input).getProvenLock())
                .toList();
        return store.awaitDurable().thenApply(_ -> new Payment(spend.sign(key), locks));
    }

    long estimateTimeMillis() {
        return store.clock.estimateTimeMillis(environment.getWallMillis());
    }

    private Spend createSpend(List<Input> inputs, Payee payee, PaymentId paymentId, OpenSpend.Kind kind) {
        WalletState state = store.state;
        int committeeId = state.getLock(inputs.getFirst()).lock.committeeId();
        Spend spend = new Spend(state.networkId, state.owner, committeeId, inputs, payee, paymentId);
        store.appendSpend(new OpenSpend(spend, kind, estimateTimeMillis()));
        return spend;
    }
}
