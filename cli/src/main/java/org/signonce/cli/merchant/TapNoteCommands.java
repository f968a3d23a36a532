package org.signonce.cli.merchant;

import java.io.IOException;
import java.util.Map;
import org.signonce.cli.common.IdConverter;
import org.signonce.client.api.ApiClient;
import org.signonce.client.api.MerchantClient;
import org.signonce.protocol.PaymentId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that attach an order reference or a tip to a tap. */
@SuppressWarnings("NullAway.Init") // picocli injects the required parameters.
final class TapNoteCommands {
    private TapNoteCommands() {}

    @Command(name = "add-reference", description = "Store the order reference of a tap. It cannot be changed.")
    static final class AddReference extends ApiCommand {
        @Parameters(index = "0", paramLabel = "PAYMENT_ID", description = "The tap's payment_id.")
        private String paymentId;

        @Parameters(
                index = "1",
                paramLabel = "TEXT",
                converter = IdConverter.class,
                description = "Up to 255 characters.")
        private String reference;

        @Override
        void execute() throws IOException, InterruptedException {
            try (ApiClient client = openClient()) {
                new MerchantClient(client).addOrderReference(PaymentId.parse(paymentId), reference);
            }
            output.printResult(Map.of("payment_id", paymentId, "order_reference", reference), "Stored.");
        }
    }

    @Command(name = "add-tip", description = "Record which part of a tap's amount is a tip. It cannot be changed.")
    static final class AddTip extends ApiCommand {
        @Parameters(paramLabel = "PAYMENT_ID", description = "The tap's payment_id.")
        private String paymentId;

        @Option(names = "--amount", required = true, paramLabel = "N", description = "The tap's amount, with the tip.")
        private long amount;

        @Option(names = "--tip-amount", required = true, paramLabel = "N", description = "The tip, in minor units.")
        private long tipAmount;

        @Override
        void execute() throws IOException, InterruptedException {
            try (ApiClient client = openClient()) {
                new MerchantClient(client).addTip(PaymentId.parse(paymentId), amount, tipAmount);
            }
            output.printResult(Map.of("payment_id", paymentId, "amount", amount, "tip_amount", tipAmount), "Stored.");
        }
    }
}
