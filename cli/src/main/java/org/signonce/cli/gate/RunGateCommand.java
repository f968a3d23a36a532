package org.signonce.cli.gate;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.client.Invoice;
import org.signonce.client.Terminal;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.client.deferred.OfflineRefusal;
import org.signonce.client.deferred.OfflineStatus;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.deferred.OfflinePayment;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        description =
                "Decide taps until stdin ends. Each line is 'invoice AMOUNT', 'pay HEX' for the last invoice, or 'status', "
                        + "and gets one line as its answer.")
final class RunGateCommand implements Callable<Integer> {
    private record InvoiceView(String invoice, String paymentId, boolean offline) {}

    private record OutcomeView(
            String outcome, @Nullable String code, @Nullable String message) {}

    @Mixin
    private final GateOptions gate = new GateOptions();

    @Mixin
    private final Output output = new Output();

    @Option(
            names = "--max-tap-amount",
            paramLabel = "N",
            required = true,
            description = "The largest price of an offline tap, in minor units.")
    private long maxTapAmount;

    @Option(
            names = "--max-total-amount",
            paramLabel = "N",
            required = true,
            description = "The largest sum of uncollected taps, which is what cheaters can gain in one outage.")
    private long maxTotalAmount;

    @Option(
            names = "--consent-seconds",
            paramLabel = "N",
            description = "For how long wallets are asked to keep the coins (default: ${DEFAULT-VALUE}).")
    private long consentSeconds = OfflineLimits.DEFAULT_CONSENT_DURATION.toSeconds();

    @Option(
            names = "--timeout-ms",
            paramLabel = "N",
            description = "The deadline of an online tap (default: ${DEFAULT-VALUE}).")
    private long timeoutMillis = Terminal.DEFAULT_TAP_TIMEOUT.toMillis();

    private @Nullable Tap tap;

    @Override
    public Integer call() throws IOException {
        Arguments.requirePositive("--max-tap-amount", maxTapAmount);
        Arguments.requireInRange("--max-total-amount", maxTotalAmount, maxTapAmount, Long.MAX_VALUE);
        Arguments.requireInRange(
                "--consent-seconds",
                consentSeconds,
                OfflineLimits.MIN_CONSENT_SECONDS,
                OfflineLimits.MAX_CONSENT_SECONDS);
        Arguments.requireInRange("--timeout-ms", timeoutMillis, 1, PaymentRequest.MAX_TIMEOUT_MILLIS);
        NetworkId networkId = gate.readNetwork().parameters().networkId();
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        try (Terminal terminal = gate.openTerminal(
                new OfflineLimits(maxTapAmount, maxTotalAmount, Duration.ofSeconds(consentSeconds)))) {
            output.printProgress("%d gateways take payments.".formatted(terminal.connect()));
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                try {
                    runLine(terminal, networkId, line.strip().split("\\s+", 2));
                } catch (IllegalArgumentException | DecodeException exception) {
                    printOutcome("error", "malformed", exception.getMessage());
                }
            }
        }
        return ExitCode.OK;
    }

    private void runLine(Terminal terminal, NetworkId networkId, String[] words) {
        String argument = words.length > 1 ? words[1] : "";
        switch (words[0]) {
            case "invoice" -> issueInvoice(terminal, argument);
            case "pay" -> decideTap(terminal, networkId, HexFormat.of().parseHex(argument));
            case "status" -> {
                OfflineStatus status = terminal.getOfflineStatus();
                output.printResult(status, CollectCommand.describeStatus(status));
            }
            default -> throw new IllegalArgumentException("expected 'invoice AMOUNT', 'pay HEX' or 'status'");
        }
    }

    private void issueInvoice(Terminal terminal, String amountText) {
        if (!amountText.matches("[1-9][0-9]{0,17}")) {
            throw new IllegalArgumentException("AMOUNT must be a positive number of minor units");
        }
        long amount = Long.parseLong(amountText);
        tap = terminal.hasCapacity() ? terminal.beginTap(amount) : null;
        OfflineStatus status = terminal.getOfflineStatus();
        if (status.isOffline()
                && (tap == null || (status.hasPolicy() && !tap.getInvoice().isOffline()))) {
            tap = null;
            printRefusal(
                    !status.hasPolicy()
                            ? OfflineRefusal.NO_POLICY
                            : amount > maxTapAmount ? OfflineRefusal.TAP_LIMIT : OfflineRefusal.TOTAL_LIMIT);
        } else if (tap == null) {
            printOutcome("refused", RefusalCode.OVERLOADED.getExternalName(), "the gateways are overloaded or silent");
        } else {
            Invoice invoice = tap.getInvoice();
            String hex = HexFormat.of().formatHex(invoice.encode());
            output.printResult(new InvoiceView(hex, invoice.paymentId().toString(), invoice.isOffline()), hex);
        }
    }

    private void decideTap(Terminal terminal, NetworkId networkId, byte[] payment) {
        if (tap == null) {
            throw new IllegalArgumentException("'pay' must follow an 'invoice'");
        }
        if (tap.getInvoice().isOffline()) {
            OfflineRefusal refusal = terminal.defer(tap, OfflinePayment.CODEC.decode(networkId, payment))
                    .refusal();
            if (refusal == null) {
                printOutcome("deferred", null, null);
            } else {
                printRefusal(refusal);
            }
        } else {
            TapResult result =
                    terminal.submit(tap, Payment.CODEC.decode(networkId, payment), Duration.ofMillis(timeoutMillis));
            RefusalCode refusal = result.refusal();
            printOutcome(
                    result.status().name().toLowerCase(Locale.ROOT),
                    refusal == null ? null : refusal.getExternalName(),
                    refusal == null ? null : refusal.getDescription());
        }
        tap = null;
    }

    private void printRefusal(OfflineRefusal refusal) {
        printOutcome("refused", refusal.getExternalName(), refusal.getDescription());
    }

    private void printOutcome(String outcome, @Nullable String code, @Nullable String message) {
        output.printResult(
                new OutcomeView(outcome, code, message),
                code == null ? outcome : "%s %s: %s".formatted(outcome, code, message));
    }
}
