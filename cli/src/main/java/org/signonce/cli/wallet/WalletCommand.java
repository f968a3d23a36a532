package org.signonce.cli.wallet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.PassphraseInput;
import org.signonce.cli.common.SelfCheckingKeys;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.Balance;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.KeyEncryption;
import org.signonce.runtime.config.KeyReader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code wallet} command and its smaller subcommands. */
@Command(
        name = "wallet",
        description = "Create, fund and use a wallet. Amounts are in minor units.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            WalletCommand.Create.class,
            FundCommand.class,
            PayCommand.class,
            SignCommand.class,
            ProveCommand.class,
            SendCommand.class,
            RedeemCommand.class,
            WalletCommand.ShowKey.class,
            WalletCommand.ShowBalance.class,
            HistoryCommand.class,
            WalletCommand.Synchronize.class,
            WalletCommand.Reclaim.class,
            WalletCommand.Restore.class,
            SweepCommand.class,
            WalletCommand.SetRecoveryKey.class,
        })
public final class WalletCommand {
    /** The option of the commands that write a key file. */
    @SuppressWarnings("NullAway.Init") // picocli injects the specification.
    static final class EncryptionOption {
        @Spec(Spec.Target.MIXEE)
        private CommandSpec command;

        @Option(names = "--encrypt", description = "Store the key only encrypted with a passphrase.")
        private boolean isRequested;

        /** Reads the passphrase now, so that a missing one leaves no files. */
        UnaryOperator<String> createEncryptor() {
            if (!isRequested) {
                return UnaryOperator.identity();
            }
            String passphrase = PassphraseInput.ofCommand(command).readNewPassphrase();
            return text -> KeyEncryption.encryptText(text, passphrase);
        }
    }

    @Command(name = "create", description = "Create a wallet with a new key.")
    static final class Create extends WalletSubcommand {
        private record Created(PublicKey publicKey, String checksummedKey, String keyFile) {}

        @Mixin
        private final NetworkOptions network = new NetworkOptions();

        @Mixin
        private final EncryptionOption encryption = new EncryptionOption();

        @Override
        void execute() throws IOException {
            try (Wallet wallet = createWallet(
                    network, SelfCheckingKeys.generateKey(), /* isKeyNew= */ true, encryption.createEncryptor())) {
                var created = new Created(
                        wallet.getPublicKey(),
                        wallet.getPublicKey().toChecksummedHex(),
                        getKeyFile().toString());
                output.printResult(
                        created,
                        "Created wallet %s%nBack up %s; it is all that 'wallet restore' needs."
                                .formatted(created.checksummedKey(), created.keyFile()));
            }
        }
    }

    @Command(name = "restore", description = "Create a wallet from its key and find its locks on the ledger.")
    @SuppressWarnings("NullAway.Init") // picocli injects the required option.
    static final class Restore extends WalletSubcommand {
        @Mixin
        private final NetworkOptions network = new NetworkOptions();

        @Option(
                names = "--key-file",
                required = true,
                paramLabel = "FILE",
                description = "A copy of owner.key. If it is encrypted, the wallet keeps its passphrase.")
        private Path keyFile;

        @Mixin
        private final EncryptionOption encryption = new EncryptionOption();

        @Override
        void execute() throws IOException {
            SigningKey key = Wallet.readKey(keyFile);
            boolean isRepeated = Files.exists(getKeyFile())
                    && Wallet.readKey(getKeyFile()).getPublicKey().equals(key.getPublicKey())
                    && readNetwork().parameters().equals(network.readNetwork().parameters());
            try (Wallet wallet =
                    isRepeated ? openWallet() : createWallet(network, key, /* isKeyNew= */ false, createEncryptor())) {
                printBalance(wallet.refresh());
            }
        }

        private UnaryOperator<String> createEncryptor() {
            return KeyEncryption.isEncrypted(AtomicFiles.readPrivate(keyFile))
                    ? text -> KeyReader.getCurrent().encryptLikeFile(text, keyFile)
                    : encryption.createEncryptor();
        }
    }

    @Command(name = "key", description = "Print the wallet's public key with its checksum, for a sender.")
    static final class ShowKey extends WalletSubcommand {
        @Override
        void execute() {
            PublicKey key = Wallet.readKey(getKeyFile()).getPublicKey();
            output.printResult(
                    Map.of("public_key", key, "checksummed_key", key.toChecksummedHex()), key.toChecksummedHex());
        }
    }

    @Command(
            name = "set-recovery-key",
            description =
                    "Register the key, such as the provider's, that may move this wallet's money to a new key. Only that key can replace itself.")
    @SuppressWarnings("NullAway.Init") // picocli injects the required parameter.
    static final class SetRecoveryKey extends WalletSubcommand {
        @Parameters(paramLabel = "KEY", description = "The recovery key, in mixed case.")
        private String recoveryKey;

        @Override
        void execute() {
            PublicKey key = PublicKey.fromChecksummedHex(recoveryKey);
            try (Wallet wallet = openWallet()) {
                wallet.setRecoveryKey(key);
                output.printResult(
                        Map.of("owner", wallet.getPublicKey(), "recovery_key", key),
                        "Key %s can recover this wallet".formatted(key.toChecksummedHex()));
            }
        }
    }

    @Command(name = "balance", description = "Print the wallet's funds and locks.")
    static final class ShowBalance extends WalletSubcommand {
        @Option(names = "--offline", description = "Print the stored balance without asking the ledger.")
        private boolean offline;

        @Override
        void execute() {
            try (Wallet wallet = openWallet()) {
                printBalance(offline ? wallet.getBalance() : wallet.refresh());
            }
        }
    }

    @Command(
            name = "sync",
            description =
                    "Run the wallet's maintenance: reverse failed payments, release the coins of abandoned taps, merge locks, repeat pending transfers, "
                            + "renew and reclaim expiring locks, and leave a retired or compromised committee.")
    static final class Synchronize extends WalletSubcommand {
        @Option(names = "--wait", description = "Repeat until abandoned taps are released and no funds are pending.")
        private boolean waiting;

        @Option(
                names = "--api-key-file",
                paramLabel = "FILE",
                description = "A terminal's current API key, for the reversal of a failed 'wallet pay'.")
        private @Nullable Path apiKeyFile;

        @Option(
                names = "--acquirer",
                paramLabel = "NAME",
                description = "The issuer of the API key, if the network has several acquirers.")
        private @Nullable String acquirer;

        @Override
        void execute() throws IOException {
            try (Wallet wallet = openWallet()) {
                var terminals = new WalletTerminals(readNetwork(), directory);
                if (apiKeyFile != null) {
                    String apiKey = AtomicFiles.readPrivate(apiKeyFile).strip();
                    terminals
                            .openTerminal(new WalletTerminals.Access(
                                    apiKey, terminals.network().resolveAcquirer(acquirer)))
                            .close();
                }
                List<String> pendingTerminals = terminals.deliverReversals();
                if (waiting) {
                    createWaiter(wallet).finishMaintenance();
                } else {
                    wallet.synchronize();
                }
                if (!pendingTerminals.isEmpty()) {
                    throw new CommandException(
                            ExitCode.UNAVAILABLE,
                            "pending",
                            "a failed 'wallet pay' at terminals=%s is not reversed yet; repeat the command, and if that fails, add --api-key-file with the terminal's current key"
                                    .formatted(pendingTerminals));
                }
                printBalance(wallet.getBalance());
            }
        }
    }

    @Command(
            name = "reclaim",
            description = "Queue the return of every lock's unspent funds to the account. It runs at the lock's "
                    + "fallback time, even if the wallet is offline; until then the lock can pay.")
    static final class Reclaim extends WalletSubcommand {
        @Override
        void execute() {
            try (Wallet wallet = openWallet()) {
                Balance balance = wallet.reclaim();
                long unqueuedCount = balance.locks().stream()
                        .filter(lock -> !lock.reclaimQueued())
                        .count();
                if (unqueuedCount > 0) {
                    throw new CommandException(
                            ExitCode.UNAVAILABLE,
                            "pending",
                            "the reclaim of %d of %d locks is not queued; repeat the command once they are confirmed"
                                    .formatted(unqueuedCount, balance.locks().size()));
                }
                printBalance(balance);
            }
        }
    }
}
