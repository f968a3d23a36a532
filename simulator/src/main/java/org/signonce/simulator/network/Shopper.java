package org.signonce.simulator.network;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.Futures;
import org.signonce.client.wallet.WalletAgent;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedCrash;

/** An honest owner whose wallets fund, renew and reclaim by themselves. */
final class Shopper {
    static final long INITIAL_FUNDS = 60_000;
    private static final long MAX_PRICE = 300;

    /** How the owner keeps its wallet. Only a wallet that is intact knows every range that its key has signed. */
    enum Usage {
        INTACT,
        /** The disk may be lost or rolled back, after which the wallet is restored from its key. */
        RESTORED,
        TWO_DEVICES
    }

    private record Instance(Environment environment, WalletAgent wallet) {}

    private final Testbed testbed;
    private final SigningKey key;
    private final Usage usage;
    private final Map<String, Instance> instancesByHost = new TreeMap<>();
    private final Map<String, Set<String>> offsetLiarsByHost = new TreeMap<>();

    Shopper(Testbed testbed, int index, Usage usage) {
        this.testbed = testbed;
        this.usage = usage;
        this.key = SigningKey.generate(testbed.random);
        testbed.simulation.getNetwork().addObserver(this::observeOffsets);
        addDevice("wallet-" + index);
        if (usage == Usage.TWO_DEVICES) {
            addDevice("wallet-" + index + "b");
        }
    }

    PublicKey getKey() {
        return key.getPublicKey();
    }

    SigningKey getSigningKey() {
        return key;
    }

    /** Returns whether the committee and the owner's usage leave no excuse for a stranded coin. */
    boolean mustRecoverEveryCoin() {
        NetworkScenario.Operators operators = testbed.scenario.operators();
        return usage == Usage.INTACT
                && operators.getQuorumOverlap() >= NetworkScenario.SAFE_QUORUM_OVERLAP
                && operators.hasHonestQuorum(0);
    }

    /** Returns whether every device can pay, or has skipped its coins because more than n - k members reported them as signed. */
    boolean hasLockedFunds() {
        NetworkScenario.Operators operators = testbed.scenario.operators();
        return instancesByHost.entrySet().stream().allMatch(device -> {
            Balance balance = device.getValue().wallet().getBalance();
            int liarCount =
                    offsetLiarsByHost.getOrDefault(device.getKey(), Set.of()).size();
            return balance.spendable() > 0
                    || (liarCount > operators.committeeSize() - operators.threshold()
                            && balance.locks().stream().anyMatch(lock -> lock.nextOffset() == lock.amount()));
        });
    }

    /** Returns whether only a disk that may be lost holds the bytes of {@code spend}, as for a pending transfer. */
    boolean mayLoseSpend(Spend spend) {
        return usage == Usage.RESTORED
                && switch (spend.payee()) {
                    case Payee.NewLock _ -> true;
                    case Payee.Account _ -> false;
                };
    }

    /** Returns the balance that each device shows. */
    List<Balance> listBalances() {
        return instancesByHost.values().stream()
                .map(instance -> instance.wallet().getBalance())
                .toList();
    }

    void payAt(PointOfSale terminal) {
        terminal.beginTap(
                testbed.random.nextLong(1, MAX_PRICE),
                (invoice, reader) -> runWalletTask(drawInstance(), wallet -> wallet.pay(invoice), reader));
    }

    void sendTo(Shopper recipient) {
        long amount =
                testbed.random.nextLong(1, testbed.hasLockLimit ? 3 * LockLimitCheck.LIMIT.maxAmount() : MAX_PRICE);
        Instance instance = drawInstance();
        RandomGenerator random = instance.environment().getRandom();
        runWalletTask(
                instance,
                wallet -> wallet.send(
                        recipient.getKey(), amount, new UUID(random.nextLong(), random.nextLong()).toString()),
                _ -> testbed.counters.increment("transfers"));
    }

    /** Makes each device lock the account's balance now, and not at its next maintenance. */
    void synchronizeWallets() {
        instancesByHost.values().forEach(instance -> runWalletTask(instance, WalletAgent::synchronize, _ -> {}));
    }

    /** Reads the ledger, as a shopper who opens the wallet application does. */
    void refreshWallets() {
        instancesByHost.values().forEach(instance -> runWalletTask(instance, WalletAgent::refresh, _ -> {}));
    }

    /** Before the first payment, every offset above 0 is false. */
    private void observeOffsets(Message message) {

        try {
            if (message.findResponse(GuarantorMethods.GET_OFFSETS).orElse(List.of()).stream()
                    .anyMatch(offset -> offset > 0)) {
                offsetLiarsByHost
                        .computeIfAbsent(message.destination().host(), _ -> new HashSet<>())
                        .add(message.source().organization());
            }
        } catch (DecodeException _) {
            // The wallet ignores a corrupt answer too.
        }
    }

    private void addDevice(String name) {
        WalletConfig config = WalletConfig.DEFAULT.withTopUpThreshold(INITIAL_FUNDS);
        new Host(
                testbed,
                testbed.simulation.addClientMachine(name),
                name,
                Host.Initializer.NONE,
                usage == Usage.RESTORED ? Host.Initializer.NONE : null,
                environment -> instancesByHost.put(
                        name,
                        new Instance(environment, WalletAgent.open(environment, testbed.directory, key, config))));
    }

    private Instance drawInstance() {
        return testbed.drawElement(List.copyOf(instancesByHost.values()));
    }

    private <T> void runWalletTask(
            Instance instance, Function<WalletAgent, CompletableFuture<T>> task, Consumer<T> onSuccess) {
        instance.environment().execute(() -> {
            var _ = task.apply(instance.wallet())
                    .whenComplete((result, failure) ->
                            instance.environment().execute(() -> finishTask(result, failure, onSuccess)));
        });
    }

    private <T> void finishTask(T result, @Nullable Throwable failure, Consumer<T> onSuccess) {
        Throwable cause = failure == null ? null : Futures.unwrap(failure);
        if (cause == null) {
            onSuccess.accept(result);
        } else if (cause instanceof WalletException refusal) {
            testbed.counters.increment("wallet", refusal.getCode());
        } else if (!(cause instanceof CallFailedException || cause instanceof SimulatedCrash)) {
            throw testbed.simulation.createFailure("a wallet operation failed: " + cause, cause);
        }
    }
}
