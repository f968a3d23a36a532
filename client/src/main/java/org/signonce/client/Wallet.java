package org.signonce.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.HistoryEntry;
import org.signonce.client.wallet.Payout;
import org.signonce.client.wallet.Redemption;
import org.signonce.client.wallet.Sweep;
import org.signonce.client.wallet.Transfer;
import org.signonce.client.wallet.WalletAgent;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Challenge;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.KeyEncryption;
import org.signonce.runtime.config.KeyReader;
import org.signonce.runtime.config.PassphraseException;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.storage.StorageException;

/**
 * A shopper's wallet in a directory, which one process holds at a time. Thread-safe. Methods block; they throw {@link
 * WalletException} for a refusal and {@link CallFailedException} if the ledger does not answer. A call that moves money throws
 * {@link UnknownOutcomeException} if the wallet stops before its result, as on a full disk.
 *
 * {@snippet :
 * try (Wallet wallet = Wallet.create(network, Path.of("alice"))) {
 *     wallet.fund(5_000);
 *     wallet.awaitPendingFunds(Duration.ofMinutes(15));
 *     Payment payment = wallet.pay(invoice);
 * }
 * }
 */
public final class Wallet implements AutoCloseable {
    /** The file with the owner's key, as a hex seed or encrypted. It is all that a restore needs. */
    public static final String KEY_FILE_NAME = "owner.key";

    private final BlockingLoop loop;
    private final WalletAgent agent;
    private final PublicKey owner;

    private Wallet(BlockingLoop loop, WalletAgent agent, PublicKey owner) {
        this.loop = loop;
        this.agent = agent;
        this.owner = owner;
    }

    /** Creates a wallet with a new key and the default settings. */
    public static Wallet create(NetworkDirectory network, Path directory) {
        return create(
                network,
                directory,
                SigningKey.generate(new SecureRandom()),
                WalletConfig.DEFAULT,
                /* isKeyNew= */ true);
    }

    /** Like {@link #create(NetworkDirectory, Path)}. The key is only ever stored encrypted with {@code passphrase}. */
    public static Wallet createEncrypted(NetworkDirectory network, Path directory, String passphrase) {
        return create(
                network,
                directory,
                SigningKey.generate(new SecureRandom()),
                WalletConfig.DEFAULT,
                /* isKeyNew= */ true,
                text -> KeyEncryption.encryptText(text, passphrase));
    }

    /** Creates a wallet for {@code key}. If the key has locks or transfers, the first {@link #refresh} restores them. */
    public static Wallet create(NetworkDirectory network, Path directory, SigningKey key, WalletConfig config) {
        return create(network, directory, key, config, /* isKeyNew= */ false);
    }

    /**
     * Like {@link #create(NetworkDirectory, Path, SigningKey, WalletConfig)}.
     *
     * @param isKeyNew true only if {@code key} has never signed. Otherwise the first transfer needs the key's earlier ones from the ledger
     */
    public static Wallet create(
            NetworkDirectory network, Path directory, SigningKey key, WalletConfig config, boolean isKeyNew) {
        return create(network, directory, key, config, isKeyNew, UnaryOperator.identity());
    }

    /**
     * Like {@link #create(NetworkDirectory, Path, SigningKey, WalletConfig, boolean)}.
     *
     * @param keyEncryptor turns the plain text of the key file into the stored one, as {@link KeyEncryption#encryptText} does
     */
    public static Wallet create(
            NetworkDirectory network,
            Path directory,
            SigningKey key,
            WalletConfig config,
            boolean isKeyNew,
            UnaryOperator<String> keyEncryptor) {
        String keyText = keyEncryptor.apply(HexFormat.of().formatHex(key.exportSeed()) + "\n");
        BlockingLoop loop = new BlockingLoop(ProductionEnvironment.builder("wallet", network)
                .createDataDirectory(directory)
                .build());
        return loop.initialize(() -> {
            if (Files.exists(directory.resolve(KEY_FILE_NAME))) {
                throw new IllegalArgumentException("directory " + directory + " already holds a wallet");
            }
            AtomicFiles.writePrivate(directory.resolve(KEY_FILE_NAME), keyText);
            try {
                return start(loop, network, key, config, isKeyNew);
            } catch (RuntimeException exception) {
                // Without the key file, the call can be repeated. A generated key has no funds yet.
                try {
                    Files.delete(directory.resolve(KEY_FILE_NAME));
                } catch (IOException deletionFailure) {
                    exception.addSuppressed(deletionFailure);
                }
                throw exception;
            }
        });
    }

    public static Wallet open(NetworkDirectory network, Path directory) {
        return open(network, directory, WalletConfig.DEFAULT);
    }

    /** Opens a wallet. A directory with only the key file is restored by the first {@link #refresh}. */
    public static Wallet open(NetworkDirectory network, Path directory, WalletConfig config) {
        return open(network, directory, config, KeyReader.getCurrent());
    }

    /** Opens a wallet whose key may be encrypted. A missing or wrong passphrase causes a {@link PassphraseException}. */
    public static Wallet open(NetworkDirectory network, Path directory, WalletConfig config, KeyReader keyReader) {
        SigningKey key = keyReader.readSigningKey(directory.resolve(KEY_FILE_NAME));
        BlockingLoop loop = new BlockingLoop(ProductionEnvironment.builder("wallet", network)
                .openDataDirectory(directory)
                .build());
        return loop.initialize(() -> start(loop, network, key, config, /* isKeyNew= */ false));
    }

    /** Reads a key file that only its owner may read, with the {@linkplain KeyReader#getCurrent current reader}. */
    public static SigningKey readKey(Path keyFile) {
        return SigningKey.fromSeed(KeyReader.getCurrent().readSecret(keyFile, IllegalArgumentException::new));
    }

    private static Wallet start(
            BlockingLoop loop, NetworkDirectory network, SigningKey key, WalletConfig config, boolean isKeyNew) {
        return new Wallet(
                loop,
                WalletAgent.open(loop.environment(), network, key, config).recordKeyOrigin(isKeyNew),
                key.getPublicKey());
    }

    /** Returns the owner's key, which also names its ledger account. */
    public PublicKey getPublicKey() {
        return owner;
    }

    /** Returns the balance without contacting the ledger. */
    public Balance getBalance() {
        return loop.environment().callOnLoop(agent::getBalance);
    }

    /** Signs a payment, offline. Concurrent calls get disjoint ranges; an invoice is signed only once. A restored wallet first needs the ledger once. */
    public Payment pay(Invoice invoice) {
        return loop.await(() -> agent.pay(invoice));
    }

    /** Proves the wallet's key to a terminal, offline. It moves no money, and shows the terminal the key, as a payment does. */
    public Challenge.Response signChallenge(Challenge challenge) {
        return loop.environment().callOnLoop(() -> agent.signChallenge(challenge));
    }

    /**
     * Like {@link #pay}, for an invoice that {@linkplain Invoice#isOffline is offline}. The wallet also consents to a late collection: it keeps
     * the coins for the merchant until the requested time, but for at most {@link WalletConfig#maxConsentDuration}.
     */
    public OfflinePayment payOffline(Invoice invoice) {
        return loop.await(() -> agent.payOffline(invoice));
    }

    /**
     * Pays another wallet. It is irreversible; if the result is not accepted yet, the wallet keeps trying. All calls with one
     * {@code requestId} pay once, so repeat the call for the outcome.
     *
     * @param requestId 1 to 64 characters that the caller chooses, such as an order number
     */
    public Transfer send(PublicKey recipient, long amount, String requestId) {
        return runTransaction(() -> loop.await(() -> agent.send(recipient, amount, requestId)));
    }

    /** Pays up to 50,000 wallets, and returns their results in order. All calls with one list and {@code requestId} pay each once. */
    public List<Payout.Result> sendAll(List<Payout> payouts, String requestId) {
        return runTransaction(() -> loop.await(() -> agent.sendAll(payouts, requestId)));
    }

    /**
     * Moves the locks and the account to the key of a new wallet, as after the loss of a phone. Repeat it while funds remain. It
     * reports that none remain only after the ledger's open batch has ended.
     */
    public Sweep sweep(PublicKey recipient) {
        return runTransaction(() -> loop.await(() -> agent.sweep(recipient)));
    }

    /**
     * Destroys {@code amount} for the network's operator to pay out. It takes the account's money first. Coins of locks must reach the
     * account, which takes until the end of the batch. All calls with one {@code reference} redeem once, on any device.
     */
    public Redemption redeem(BankReference reference, long amount) {
        return runTransaction(() -> loop.await(() -> agent.redeem(reference, amount)));
    }

    /** Returns up to {@code limit} entries, at most 10,000, newest first and without contacting the ledger. */
    public List<HistoryEntry> getHistory(int limit) {
        return loop.await(() -> agent.getHistory(limit));
    }

    /** Like {@link #getHistory}, after a refresh and with the current reversals and refunds. */
    public List<HistoryEntry> fetchHistory(int limit) {
        return loop.await(() -> agent.fetchHistory(limit));
    }

    /**
     * Moves {@code amount} from the wallet's account into a new lock, which is spendable once it is confirmed. Above the network's
     * largest lock it creates several, and returns the first. After a {@link
     * CallFailedException}, a call with the same amount completes that funding. An interrupt does not end this call, because
     * a repetition could not find a funding that has completed in the meantime.
     */
    public Lock fund(long amount) {
        return runTransaction(() -> loop.awaitUninterruptibly(() -> agent.fund(amount)));
    }

    /** Like {@link #fund(long)}. All calls with one {@code requestId} create one lock. */
    public Lock fund(long amount, String requestId) {
        return runTransaction(() -> loop.await(() -> agent.fund(amount, requestId)));
    }

    /** Reads the wallet's locks and account from the ledger, and makes returned funds spendable. */
    public Balance refresh() {
        return loop.await(agent::refresh);
    }

    /** Runs one round of maintenance now: release of overdue coins, renewal, merging, reclaim and top-up. */
    public Balance synchronize() {
        return loop.await(agent::synchronize);
    }

    /** Queues the reclaim of every lock. Each stays spendable, and its rest returns at its fallback time. */
    public Balance reclaim() {
        return loop.await(agent::reclaim);
    }

    /**
     * Registers the key, such as the wallet provider's, that may move this wallet's money to a new key at any time. Only that key can
     * replace itself. A repetition changes nothing.
     */
    public void setRecoveryKey(PublicKey recoveryKey) {
        loop.await(() -> agent.setRecoveryKey(recoveryKey));
    }

    /** Reads the wallet's recovery key, its restriction and the network's compliance key from the ledger. */
    public OwnerStatus fetchStatus() {
        return loop.await(agent::fetchStatus);
    }

    /** Waits until no funds are pending. */
    public Balance awaitPendingFunds(Duration timeout) {
        return awaitBalance(balance -> balance.pending() == 0, timeout);
    }

    /** Refreshes after each ledger batch, and whenever funds arrive, until the balance meets {@code condition}. */
    public Balance awaitBalance(Predicate<Balance> condition, Duration timeout) {
        long startNanos = System.nanoTime();
        Balance balance = loop.await(agent::refresh, timeout);
        while (!condition.test(balance)) {
            balance = loop.await(agent::refreshAfterNextBatch, timeout.minusNanos(System.nanoTime() - startNanos));
        }
        return balance;
    }

    /** The next opening completes whatever {@code call} has stored before its disk failed or the wallet was closed. */
    private <T> T runTransaction(Supplier<T> call) {
        boolean wasStopped = loop.environment().isStopped();
        try {
            return call.get();
        } catch (IllegalStateException | StorageException exception) {
            if (wasStopped) {
                throw exception;
            }
            throw new UnknownOutcomeException(
                    "open the wallet again, and repeat the call with the same arguments", exception);
        }
    }

    @Override
    public void close() {
        try (ProductionEnvironment environment = loop.environment()) {
            if (!environment.isStopped()) {
                loop.await(agent::awaitDurable);
            }
        }
    }
}
