package org.signonce.simulator.network;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Futures;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.WalletAgent;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallFailedException;

/** An honest wallet that funds, renews and reclaims by itself. After a lost disk it is restored from its key. */
final class Shopper {
    static final long INITIAL_FUNDS = 20_000;
    private static final long MAX_PRICE = 300;

    private record Instance(Environment environment, WalletAgent wallet) {}

    private final Testbed testbed;
    private final SigningKey key;
    private @Nullable Instance instance;

    Shopper(Testbed testbed, int index) {
        this.testbed = testbed;
        this.key = SigningKey.generate(testbed.random);
        String name = "wallet-" + index;
        WalletConfig config = WalletConfig.DEFAULT.withTopUpThreshold(INITIAL_FUNDS);
        new Host(
                testbed,
                testbed.simulation.addClientMachine(name),
                name,
                Host.Initializer.NONE,
                index == 0 ? Host.Initializer.NONE : null,
                environment -> instance =
                        new Instance(environment, WalletAgent.open(environment, testbed.directory, key, config)));
    }

    PublicKey getKey() {
        return key.getPublicKey();
    }

    @Nullable
    Balance getBalance() {
        return instance == null ? null : instance.wallet().getBalance();
    }

    void payAt(Checkout checkout) {
        checkout.beginTap(
                testbed.random.nextLong(1, MAX_PRICE),
                (invoice, terminal) -> runWalletTask(wallet -> wallet.pay(invoice), terminal));
    }

    void sendTo(Shopper recipient) {
        long amount = testbed.random.nextLong(1, MAX_PRICE);
        runWalletTask(wallet -> wallet.send(recipient.getKey(), amount), _ -> testbed.counters.increment("transfers"));
    }

    /** Reads the ledger, as a shopper who opens the wallet application does. */
    void refreshWallet() {
        runWalletTask(WalletAgent::refresh, _ -> {});
    }

    private <T> void runWalletTask(Function<WalletAgent, CompletableFuture<T>> task, Consumer<T> onSuccess) {
        Instance current = instance;
        if (current == null) {
            return;
        }
        current.environment().execute(() -> {
            var _ = task.apply(current.wallet())
                    .whenComplete((result, failure) ->
                            current.environment().execute(() -> finishTask(result, failure, onSuccess)));
        });
    }

    private <T> void finishTask(T result, @Nullable Throwable failure, Consumer<T> onSuccess) {
        Throwable cause = failure == null ? null : Futures.unwrap(failure);
        if (cause == null) {
            onSuccess.accept(result);
        } else if (cause instanceof WalletException refusal) {
            testbed.counters.increment("wallet", refusal.getCode());
        } else if (!(cause instanceof CallFailedException)) {
            throw testbed.simulation.createFailure("a wallet operation failed: " + cause, cause);
        }
    }
}
