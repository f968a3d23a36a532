package org.signonce.cli.wallet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.TextTable;
import org.signonce.client.Invoice;
import org.signonce.client.UnknownOutcomeException;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.Wait;
import org.signonce.client.wallet.WaitingRange;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.cluster.Deployment;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.storage.DirectoryLockedException;
import org.signonce.runtime.storage.StorageException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the wallet commands share: the wallet directory, which remembers its network, and the error codes. */
abstract class WalletSubcommand implements Callable<Integer> {
    /** A command ends too soon for background work, so maintenance runs only where a command asks for it. */
    static final WalletConfig CONFIG = WalletConfig.DEFAULT.withAutomaticMaintenance(false);

    private static final String NETWORK_FILE = "network.json";
    private static final String CLUSTER_LINK_FILE = "cluster.path";

    private record Signed(Hash spendId, String payment) {}

    @Mixin
    final Output output = new Output();

    @Option(
            names = {"-w", "--wallet"},
            paramLabel = "DIRECTORY",
            description = "The wallet's directory (default: ${DEFAULT-VALUE}).")
    Path directory = Path.of(".signonce", "wallet");

    abstract void execute() throws IOException;

    @Override
    public final Integer call() throws IOException {
        try {
            execute();
            return ExitCode.OK;
        } catch (DecodeException exception) {
            throw new CommandException(ExitCode.USAGE, "malformed", String.valueOf(exception.getMessage()));
        } catch (DirectoryLockedException exception) {
            throw exception;
        } catch (StorageException | UnknownOutcomeException exception) {
            throw new CommandException(ExitCode.ERROR, "storage_error", String.valueOf(exception.getMessage()));
        }
    }

    /** Writes the key last, so that the command can be repeated after a failed write. */
    Wallet createWallet(
            NetworkOptions networkOptions, SigningKey key, boolean isKeyNew, UnaryOperator<String> keyEncryptor)
            throws IOException {
        NetworkDirectory network = networkOptions.readNetwork();
        if (!Files.exists(getKeyFile())) {
            Json.write(directory.resolve(NETWORK_FILE), network);
            Path clusterDirectory = networkOptions.getClusterDirectory();
            if (clusterDirectory != null) {
                AtomicFiles.writePublic(directory.resolve(CLUSTER_LINK_FILE), clusterDirectory + "\n");
            }
        }
        return Wallet.create(network, directory, key, CONFIG, isKeyNew, keyEncryptor);
    }

    Path getKeyFile() {
        return directory.resolve(Wallet.KEY_FILE_NAME);
    }

    Wallet openWallet() {
        return openWallet(CONFIG);
    }

    Wallet openWallet(WalletConfig config) {
        return Wallet.open(readNetwork(), directory, config);
    }

    NetworkDirectory readNetwork() {
        if (!Files.exists(directory.resolve(NETWORK_FILE))) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "wallet_not_found",
                    "%s holds no wallet; create one with 'signonce wallet create'".formatted(directory));
        }
        return NetworkDirectory.read(directory.resolve(NETWORK_FILE));
    }

    /** Returns the local cluster for which the wallet was created; {@code remedy} is shown if there is none. */
    Deployment loadLocalCluster(String remedy) throws IOException {
        Path linkFile = directory.resolve(CLUSTER_LINK_FILE);
        if (!Files.exists(linkFile)) {
            throw new IllegalArgumentException("the wallet does not belong to a local cluster; " + remedy);
        }
        Deployment deployment =
                Deployment.load(Path.of(AtomicFiles.readPublic(linkFile).strip()));
        if (!deployment
                .readNetworkDirectory()
                .parameters()
                .networkId()
                .equals(readNetwork().parameters().networkId())) {
            throw new IllegalArgumentException(
                    "wallet %s belongs to a deleted cluster, not to the one now in %s; delete the wallet and create another"
                            .formatted(directory, deployment.directory()));
        }
        return deployment;
    }

    FundsWaiter createWaiter(Wallet wallet) {
        return new FundsWaiter(wallet, readNetwork().parameters(), output);
    }

    /** Calls {@code signer}, and once more after maintenance if funds are missing, since that receives, releases and merges. */
    <T> T signWithCurrentFunds(Wallet wallet, Supplier<T> signer) {
        try {
            return signer.get();
        } catch (WalletException exception) {
            boolean lacksFunds = switch (exception.getCode()) {
                case INSUFFICIENT_FUNDS, FRAGMENTED_FUNDS, AWAITING_RECLAIM, FROZEN -> true;
                case PAYMENT_ID_REUSED, REFERENCE_REUSED, REFUSED, NO_COMMITTEE, CONSENT_REFUSED, RECOVERED -> false;
            };
            if (!lacksFunds) {
                throw exception;
            }
            createWaiter(wallet).finishShortWaits();
            return signer.get();
        }
    }

    /** Signs {@code invoice}, with a consent if it is offline, and prints the bytes for its terminal. */
    void printPayment(Wallet wallet, Invoice invoice) {
        if (invoice.isOffline()) {
            OfflinePayment payment = wallet.payOffline(invoice);
            output.printProgress("The terminal is offline. The wallet keeps %d for it until %s."
                    .formatted(invoice.amount(), Instant.ofEpochSecond(payment.consentEndMillis() / 1000)));
            printSigned(payment.spend(), payment);
        } else {
            Payment payment = wallet.pay(invoice);
            printSigned(payment.spend(), payment);
        }
    }

    private void printSigned(Spend spend, Encodable payment) {
        String paymentHex = HexFormat.of().formatHex(payment.encode());
        output.printResult(new Signed(spend.id(), paymentHex), paymentHex);
    }

    void printBalance(Balance balance) {
        TextTable totals = new TextTable("spendable", "pending", "unsettled", "awaiting reclaim", "account");
        totals.addRow(
                balance.spendable(),
                balance.pending(),
                balance.unsettled(),
                balance.awaitingReclaim(),
                balance.account());
        TextTable locks = new TextTable("lock", "committee", "amount", "signed", "fallback time", "state");
        for (Balance.LockSummary lock : balance.locks()) {
            locks.addRow(
                    abbreviateHex(lock.lockId()),
                    lock.committeeId(),
                    lock.amount(),
                    lock.nextOffset(),
                    Instant.ofEpochSecond(lock.fallbackTimeMillis() / 1000),
                    lock.reclaimQueued() ? "reclaim queued" : lock.confirmed() ? "confirmed" : "pending");
        }
        StringBuilder text = new StringBuilder(balance.locks().isEmpty() ? totals.toString() : totals + "\n" + locks);
        if (balance.restriction().isRestricted()) {
            text.append("%nA further %d is blocked: %s."
                    .formatted(balance.blocked(), balance.restriction().describe()));
        }
        if (balance.reserved() > 0) {
            text.append("%nA further %d in the account is reserved for reversals.".formatted(balance.reserved()));
        }
        if (balance.owed() > 0) {
            text.append("%nMerchants owe a further %d for reversed payments.".formatted(balance.owed()));
        }
        for (Wait wait : balance.waits()) {
            text.append("%n%s.".formatted(wait.describe()));
        }
        for (WaitingRange waiting : balance.waitingRanges()) {
            text.append("%nThe range [%d, %d) of lock %s is waiting: %s."
                    .formatted(
                            waiting.range().offset(),
                            waiting.range().end(),
                            abbreviateHex(waiting.range().lockId()),
                            waiting.reason().getDescription()));
        }
        output.printResult(balance, text.toString());
    }

    static String abbreviateHex(Object hashOrKey) {
        return hashOrKey.toString().substring(0, 12);
    }
}
