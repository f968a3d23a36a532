package org.signonce.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.merchant.SampleMerchant;
import org.signonce.client.Invoice;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallFailedException;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "pay",
        description = "Pay a merchant. With --amount the command also acts as the terminal: that of --api-key-file, or "
                + "of the local cluster's sample merchant. With --invoice it only signs, offline.")
@SuppressWarnings("NullAway.Init") // picocli injects the required group.
final class PayCommand extends WalletSubcommand {
    private record Paid(Hash spendId, long amount, PublicKey merchant, long latencyMillis, long spendable) {}

    private static final class Price {
        @Option(names = "--amount", paramLabel = "N", description = "The price, in minor units: 280 for 2.80.")
        long amount;

        @Option(
                names = "--invoice",
                paramLabel = "HEX",
                description = "A terminal's invoice; prints the payment as hex.")
        @Nullable
        String invoiceHex;
    }

    @ArgGroup(multiplicity = "1")
    private Price price;

    @Option(names = "--api-key-file", paramLabel = "FILE", description = "A file with a terminal's API key.")
    private @Nullable Path apiKeyFile;

    @Option(
            names = "--timeout-ms",
            paramLabel = "N",
            description = "The terminal's deadline (default: ${DEFAULT-VALUE}).")
    private long timeoutMillis = 5_000;

    @Override
    void execute() throws IOException {
        // Terminal.submit checks this too, but only after the wallet has signed.
        Arguments.requireInRange("--timeout-ms", timeoutMillis, 1, PaymentRequest.MAX_TIMEOUT_MILLIS);
        NetworkDirectory network = readNetwork();
        try (Wallet wallet = openWallet()) {
            if (price.invoiceHex == null) {
                payAtTerminal(network, wallet);
            } else {
                byte[] invoice = HexFormat.of().parseHex(price.invoiceHex);
                printPayment(
                        wallet.pay(Invoice.CODEC.decode(network.parameters().networkId(), invoice)));
            }
        }
    }

    private void payAtTerminal(NetworkDirectory network, Wallet wallet) throws IOException {
        GatewayCredential credential = apiKeyFile != null
                ? GatewayCredential.parseApiKey(
                        AtomicFiles.readPrivate(apiKeyFile).strip())
                : SampleMerchant.open(loadLocalCluster("use --api-key-file")).issueCredential(1);
        Path terminalDirectory =
                directory.resolve("terminals").resolve(credential.merchant() + "-" + credential.terminalId());
        try (Terminal terminal = Terminal.open(network, terminalDirectory, credential)) {
            Tap tap = terminal.beginTap(price.amount);
            if (terminal.connect() == 0) {
                throw new CommandException(
                        ExitCode.UNAVAILABLE, "unavailable", "no gateway is ready; nothing was signed");
            }
            Payment payment = signWithCurrentFunds(wallet, () -> wallet.pay(tap.getInvoice()));
            long startNanos = System.nanoTime();
            TapResult result = terminal.submit(tap, payment, Duration.ofMillis(timeoutMillis));
            long latencyMillis =
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
            awaitReversals(terminal);
            if (result.refusal() == RefusalCode.CONFLICT) {
                resynchronizeOffsets(wallet);
            }
            requireAccepted(result);
            long spendable = wallet.getBalance().spendable();
            output.printResult(
                    new Paid(payment.id(), price.amount, credential.merchant(), latencyMillis, spendable),
                    "Accepted %d in %d ms; %d left to spend.%nSpend %s"
                            .formatted(price.amount, latencyMillis, spendable, payment.id()));
        }
    }

    private void awaitReversals(Terminal terminal) {
        try {
            terminal.awaitReversals(Duration.ofMillis(timeoutMillis));
        } catch (CallFailedException _) {
            output.printProgress("A failed tap is not reversed yet; the next 'wallet pay' resumes the reversal.");
        }
    }

    /** Another device has signed the same coins, and perhaps the next ones too. */
    private void resynchronizeOffsets(Wallet wallet) {
        try {
            wallet.refresh();
        } catch (CallFailedException _) {
            output.printProgress("The ledger does not answer; run 'signonce wallet sync' before the next payment.");
        }
    }

    private static void requireAccepted(TapResult result) {
        RefusalCode refusal = result.refusal();
        if (refusal != null) {
            throw new CommandException(
                    refusal.isRetryable() ? ExitCode.UNAVAILABLE : ExitCode.REFUSED,
                    refusal.getExternalName(),
                    "the payment was refused: " + refusal.getDescription());
        }
        if (!result.isAccepted()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    result.status().name().toLowerCase(Locale.ROOT),
                    "the payment was not accepted in time; the terminal reverses it");
        }
    }
}
