package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.Output;
import org.signonce.client.api.ApiClient;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.PaymentId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce merchant hold}. */
@Command(
        name = "hold",
        description = "Reserve an amount, and later capture a part of it or cancel it.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            HoldCommand.CreateId.class,
            HoldCommand.Authorize.class,
            HoldCommand.CaptureHold.class,
            HoldCommand.CancelHold.class
        })
final class HoldCommand {
    private static final String HOLD_HELP = "The id that 'hold authorize' printed, which starts with pay_.";

    private static String formatPath(String holdId, String action) {
        return "/v1/holds/" + ApiClient.encodeComponent(holdId) + "/" + action;
    }

    @Command(
            name = "id",
            description = "Print a new payment ID for a hold or an increment, which the wallet then signs.")
    static final class CreateId implements Runnable {
        @Mixin
        private final Output output = new Output();

        @Option(
                names = "--terminal",
                paramLabel = "N",
                description = "The terminal whose API key will authorize the hold (default: ${DEFAULT-VALUE}).")
        private long terminalId = 1;

        @Option(
                names = "--seconds",
                required = true,
                paramLabel = "N",
                description = "The time after which the hold expires.")
        private long seconds;

        @Override
        public void run() {
            Arguments.requireNonNegative("--terminal", terminalId);
            Arguments.requireInRange("--seconds", seconds, 1, PaymentId.MAX_HOLD_SECONDS);
            String paymentId = PaymentId.createRandom(terminalId, new SecureRandom())
                    .toHoldId(seconds)
                    .toString();
            output.printResult(Map.of("payment_id", paymentId), paymentId);
        }
    }

    @Command(
            name = "authorize",
            description = "Submit a wallet's payment as a hold, or as an increment of one. It is safe to repeat.")
    static final class Authorize extends ApiCommand {
        @Option(names = "--payment", required = true, paramLabel = "HEX", description = "What the wallet has signed.")
        private String paymentHex = "";

        @Option(
                names = "--payment-id",
                required = true,
                paramLabel = "ID",
                description = "What 'hold id' printed for this tap.")
        private String paymentId = "";

        @Option(
                names = "--amount",
                required = true,
                paramLabel = "N",
                description = "The amount to hold, in minor units.")
        private long amount;

        @Option(
                names = "--increment-of",
                paramLabel = "ID",
                description = "The id of the hold to which this amount is added.")
        private @Nullable String holdId;

        @Override
        void execute() throws IOException, InterruptedException {
            try (ApiClient client = openClient()) {
                JsonNode hold = client.fetchJson(
                        holdId == null ? "/v1/holds" : formatPath(holdId, "increments"),
                        Map.of("payment", paymentHex, "payment_id", paymentId, "amount", amount));
                output.printResult(hold, hold.path("id").asText());
            }
        }
    }

    /** Names a hold with its increments. */
    abstract static class Closure extends ApiCommand {
        @Parameters(paramLabel = "ID", description = HOLD_HELP)
        String holdId = "";

        @Option(
                names = "--increment",
                paramLabel = "ID",
                description = "The id of an increment of the hold; repeatable.")
        List<String> incrementIds = new ArrayList<>();

        void closeHold(String action, Map<String, Object> body) throws IOException, InterruptedException {
            try (ApiClient client = openClient()) {
                JsonNode result = client.fetchJson(formatPath(holdId, action), body);
                output.printResult(result, formatTable(List.of(result), "status", "captured_amount", "payment_id"));
            }
        }
    }

    @Command(name = "capture", description = "Take part or all of a hold, and return the rest.")
    static final class CaptureHold extends Closure {
        @Option(names = "--amount", required = true, paramLabel = "N", description = "In minor units.")
        private long amount;

        @Option(
                names = "--capture-id",
                required = true,
                paramLabel = "TEXT",
                description = "A repetition with this ID succeeds, and moves no money.")
        private String captureId = "";

        @Override
        void execute() throws IOException, InterruptedException {
            closeHold("capture", Map.of("capture_id", captureId, "amount", amount, "increments", incrementIds));
        }
    }

    @Command(name = "cancel", description = "Return all of a hold.")
    static final class CancelHold extends Closure {
        @Override
        void execute() throws IOException, InterruptedException {
            closeHold("cancel", Map.of("increments", incrementIds));
        }
    }
}
