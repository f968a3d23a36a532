package org.signonce.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.RetryRecord;
import org.signonce.cli.merchant.SampleMerchant;
import org.signonce.client.Invoice;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.OwnerRestriction;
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
    private static final Duration REVERSAL_TIMEOUT_MARGIN = Duration.ofSeconds(10);
    private static final long MIN_REVERSAL_TIMEOUT_MILLIS = 3_000;

    private record Paid(
            Hash spendId, long amount, PublicKey merchant, long latencyMillis, long spendable, boolean resumed) {}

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
            names = "--acquirer",
            paramLabel = "NAME",
            description = "The issuer of the API key, if the network has several acquirers.")
    private @Nullable String acquirer;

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
                printPayment(wallet, Invoice.CODEC.decode(network.parameters().networkId(), invoice));
            }
        }
    }

    private void payAtTerminal(NetworkDirectory network, Wallet wallet) throws IOException {
        GatewayCredential credential = apiKeyFile != null
                ? GatewayCredential.parseApiKey(
                        AtomicFiles.readPrivate(apiKeyFile).strip())
                : SampleMerchant.open(loadLocalCluster("use --api-key-file")).issueCredential(1);
        var terminals = new WalletTerminals(network, directory);
        try (Terminal terminal = terminals.openTerminal(
                new WalletTerminals.Access(credential.toApiKey(), network.resolveAcquirer(acquirer)))) {
            RetryRecord.runOnce(
                    directory,
                    List.of("pay", credential.merchant(), credential.terminalId(), price.amount),
                    output,
                    retry -> {
                        Payment earlier = retry.findValue("payment", String.class)
                                .map(hex -> Payment.CODEC.decode(
                                        network.parameters().networkId(),
                                        HexFormat.of().parseHex(hex)))
                                .orElse(null);
                        if (earlier != null && completeEarlierTap(terminal, credential, earlier)) {
                            printAcceptance(wallet, earlier, 0, /* isResumed= */ true);
                        } else {
                            retry.discardValues();
                            submitNewTap(wallet, terminals, terminal, retry);
                        }
                    });
        }
    }

    /** Returns whether the tap of an unfinished run is paid. The terminal reverses it unless it has logged the acceptance. */
    private boolean completeEarlierTap(Terminal terminal, GatewayCredential credential, Payment payment) {
        Duration timeout = Duration.ofMillis(timeoutMillis);
        try {
            terminal.awaitReversals(timeout.plus(REVERSAL_TIMEOUT_MARGIN));
        } catch (CallFailedException _) {
            throw describeUnknownOutcome(payment, "a reversal is pending");
        }
        SettlementOutcome status = terminal.getPaymentStatus(payment.spend());
        return switch (status.state()) {
            case VOIDED, REFUND_DUE, CANCELED, EXPIRED -> false;
            case RECEIVED, CONFIRMED, CLAIMED, REFUNDED, REFUND_OWED, HELD, CAPTURED -> true;
            // It was never submitted, or its certificate is on its way to the ledger.
            case UNKNOWN ->
                terminal.submit(Tap.resume(credential, payment.spend()), payment, timeout)
                        .isAccepted();
            case REFUSED ->
                throw describeUnknownOutcome(
                        payment, Objects.requireNonNull(status.refusal()).getDescription());
        };
    }

    private static CommandException describeUnknownOutcome(Payment payment, String reason) {
        return new CommandException(
                ExitCode.UNAVAILABLE,
                "pending",
                "the outcome of spend %s of an earlier run is not known yet (%s); repeat this command, which pays once"
                        .formatted(payment.id(), reason));
    }

    private void submitNewTap(Wallet wallet, WalletTerminals terminals, Terminal terminal, RetryRecord retry)
            throws IOException {
        Tap tap = terminal.beginTap(price.amount);
        if (terminal.connect() == 0) {
            throw new CommandException(ExitCode.UNAVAILABLE, "unavailable", "no gateway is ready; nothing was signed");
        }
        Balance balance = wallet.getBalance();
        if (balance.spendable() < price.amount && balance.awaitingReclaim() > 0) {
            // Offline, the wallet cannot tell an expired lock from a wrong clock, and would sign with it.
            resynchronizeOffsets(wallet);
        }
        Payment payment = signWithCurrentFunds(wallet, () -> wallet.pay(tap.getInvoice()));
        retry.storeIfAbsent("payment", String.class, HexFormat.of().formatHex(payment.encode()));
        long startNanos = System.nanoTime();
        TapResult result = terminal.submit(tap, payment, Duration.ofMillis(timeoutMillis));
        long latencyMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        if (!result.isAccepted()) {
            retry.discardValues();
        }
        if (!terminals.finishReversals(
                terminal,
                tap.getCredential(),
                Duration.ofMillis(Math.max(timeoutMillis, MIN_REVERSAL_TIMEOUT_MILLIS)))) {
            output.printProgress("A failed tap is not reversed yet; 'signonce wallet sync' resumes the reversal.");
        }
        if (result.refusal() == RefusalCode.CONFLICT) {
            resynchronizeOffsets(wallet);
            OwnerRestriction restriction = wallet.getBalance().restriction();
            if (restriction.isRestricted()) {
                throw WalletException.ofRestriction(restriction);
            }
        }
        requireAccepted(result);
        printAcceptance(wallet, payment, latencyMillis, /* isResumed= */ false);
    }

    private void printAcceptance(Wallet wallet, Payment payment, long latencyMillis, boolean isResumed) {
        long spendable = wallet.getBalance().spendable();
        String summary = isResumed
                ? "Accepted %d in an earlier run; to pay a second time, run the command again.".formatted(price.amount)
                : "Accepted %d in %d ms;".formatted(price.amount, latencyMillis);
        output.printResult(
                new Paid(
                        payment.id(), price.amount, payment.spend().payee().key(), latencyMillis, spendable, isResumed),
                "%s %d left to spend.%nSpend %s".formatted(summary, spendable, payment.id()));
    }

    /** Reads the ledger time, and how far another device may have signed the locks. */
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
