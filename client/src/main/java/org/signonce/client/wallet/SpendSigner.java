package org.signonce.client.wallet;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;

/** Creates a wallet's spends. No signature leaves this class before the spend's offsets are durable. */
final class SpendSigner {
    private static final Domain RECOVERY_DOMAIN = new Domain("wallet/recovery");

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

    /** Like {@link #createTransfer}. One checkpoint holds both the spend and its request, so a crash cannot separate them. */
    Spend createRequestedTransfer(List<Input> inputs, Payee payee, String requestKey) {
        Spend spend = buildSpend(inputs, payee, PaymentId.createRandom(0, environment.getRandom()));
        store.state.addSpend(createOpenSpend(spend, OpenSpend.Kind.TRANSFER));
        store.state.requests.addRequest(requestKey, new RequestTable.Request(spend, null, false));
        store.saveCheckpoint();
        return spend;
    }

    /** Logs the spend of {@code range} to the owner's account. */
    void createRecovery(Input range) {
        store.appendSpend(createOpenSpend(deriveRecovery(range), OpenSpend.Kind.TRANSFER));
    }

    /** Depends only on the key and {@code range}, so retries, other devices and restores never sign competing ones. */
    Spend deriveRecovery(Input range) {
        Hash nonce = store.state.networkId.hash(RECOVERY_DOMAIN, range);
        return buildSpend(
                List.of(range), new Payee.Account(store.state.owner), new PaymentId(0, nonce.word0(), nonce.word1()));
    }

    /** Returns false for the recovery spends of the first release, which no probe can derive again. */
    boolean isRecovery(Spend spend) {
        return store.state.holdsLocks(spend)
                && spend.equals(deriveRecovery(spend.inputs().getFirst()));
    }

    /** Returns the same bytes on every call for a logged spend whose locks the wallet still holds. */
    CompletableFuture<Payment> release(Spend spend) {
        List<ProvenLock> locks = spend.inputs().stream()
                .map(input -> store.state.getLock(input).getProvenLock())
                .toList();
        return store.awaitDurable().thenApply(_ -> new Payment(spend.sign(key), locks));
    }

    long estimateTimeMillis() {
        return store.clock.estimateTimeMillis(environment);
    }

    private OpenSpend createOpenSpend(Spend spend, OpenSpend.Kind kind) {
        return new OpenSpend(spend, kind, store.clock.estimateReleaseTimeMillis(environment));
    }

    private Spend createSpend(List<Input> inputs, Payee payee, PaymentId paymentId, OpenSpend.Kind kind) {
        Spend spend = buildSpend(inputs, payee, paymentId);
        store.appendSpend(createOpenSpend(spend, kind));
        return spend;
    }

    private Spend buildSpend(List<Input> inputs, Payee payee, PaymentId paymentId) {
        WalletState state = store.state;
        int committeeId = state.getLock(inputs.getFirst()).lock.committeeId();
        return new Spend(state.networkId, state.owner, committeeId, inputs, payee, paymentId);
    }
}
