package org.signonce.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.Transfer;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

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
            WalletCommand.Send.class,
            WalletCommand.ShowBalance.class,
            WalletCommand.Synchronize.class,
            WalletCommand.Reclaim.class,
            WalletCommand.Restore.class,
        })
public final class WalletCommand {
    @Command(name = "create", description = "Create a wallet with a new key.")
    static final class Create extends WalletSubcommand {
        private record Created(PublicKey publicKey, String keyFile) {}

        @Mixin
        private final NetworkOptions network = new NetworkOptions();

        @Override
        void execute() throws IOException {
            try (Wallet wallet = createWallet(network, SigningKey.generate(new SecureRandom()), CONFIG)) {
                var created = new Created(
                        wallet.getPublicKey(),
                        directory.resolve(Wallet.KEY_FILE_NAME).toString());
                output.printResult(
                        created,
                        "Created wallet %s%nBack up %s; it is all that 'wallet restore' needs."
                                .formatted(created.publicKey(), created.keyFile()));
            }
        }
    }

    @Command(name = "restore", description = "Create a wallet from its key and find its locks on the ledger.")
    @SuppressWarnings("NullAway.Init") // picocli injects the required option.
    static final class Restore extends WalletSubcommand {
        @Mixin
        private final NetworkOptions network = new NetworkOptions();

        @Option(names = "--key-file", required = true, paramLabel = "FILE", description = "A copy of owner.key.")
        private Path keyFile;

        @Override
        void execute() throws IOException {
            try (Wallet wallet = createWallet(network, Wallet.readKey(keyFile), CONFIG)) {
                printBalance(wallet.refresh());
            }
        }
    }

    @Command(name = "send", description = "Pay another wallet. This cannot be reversed.")
    @SuppressWarnings("NullAway.Init") // picocli injects the required option.
    static final class Send extends WalletSubcommand {
        private record Sent(Hash spendId, long amount, PublicKey recipient) {}

        @Option(names = "--to", required = true, paramLabel = "KEY", description = "The recipient's public key.")
        private String recipientHex;

        @Option(names = "--amount", required = true, paramLabel = "N", description = "The amount.")
        private long amount;

        @Override
        void execute() {
            PublicKey recipient = PublicKey.fromHex(recipientHex);
            try (Wallet wallet = openWallet()) {
                Transfer transfer = wallet.send(recipient, amount);
                Hash spendId = transfer.spend().id();
                if (!transfer.isAccepted()) {
                    throw new CommandException(
                            ExitCode.UNAVAILABLE,
                            "pending",
                            "spend %s is pending; do not send again, but run 'signonce wallet sync'"
                                    .formatted(spendId));
                }
                output.printResult(
                        new Sent(spendId, amount, recipient),
                        "Sent %d in spend %s. The recipient can pay with it once it is confirmed."
                                .formatted(amount, spendId));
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
                    "Run the wallet's maintenance: recover unused ranges and failed taps, repeat pending transfers, "
                            + "renew and reclaim expiring locks, and leave a retired or compromised committee.")
    static final class Synchronize extends WalletSubcommand {
        @Option(names = "--wait", description = "Repeat after each confirmation until no funds are pending.")
        private boolean waiting;

        @Override
        void execute() {
            try (Wallet wallet = openWallet()) {
                while (wallet.synchronize().pending() > 0 && waiting) {
                    output.printProgress("Waiting for the ledger to confirm the pending funds");
                    wallet.awaitPendingFunds(getConfirmationTimeout());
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
                printBalance(wallet.reclaim());
            }
        }
    }
}
