package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.signonce.client.api.ApiClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "payment", description = "Look up a tap, also a failed or reversed one.")
final class PaymentCommand extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "Its payment_id, spend_id or id.")
    String id = "";

    @Override
    void execute() throws IOException, InterruptedException {
        try (ApiClient client = openClient()) {
            JsonNode payment = client.fetchJson("/v1/payments/" + ApiClient.encodeComponent(id), null);
            String summary = formatTable(
                    List.of(payment),
                    "status",
                    "amount",
                    "paid_amount",
                    "refunded_amount",
                    "owed_amount",
                    "order_reference");
            String events = payment.has("events")
                    ? formatTable(payment.path("events"), "ledger_time", "type", "amount", "refund_id")
                    : "";
            output.printResult(
                    payment, summary + "\n" + formatTable(List.of(payment), "payment_id", "spend_id") + "\n" + events);
        }
    }
}
