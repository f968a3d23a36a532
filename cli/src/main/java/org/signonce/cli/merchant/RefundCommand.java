package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.signonce.cli.common.IdConverter;
import org.signonce.client.api.ApiClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "refund", description = "Pay part or all of a payment back.")
final class RefundCommand extends ApiCommand {
    @Parameters(paramLabel = "ID", description = "Its payment_id, spend_id or id.")
    String id = "";

    @Option(names = "--amount", required = true, paramLabel = "N", description = "In minor units.")
    long amount;

    @Option(
            names = "--refund-id",
            converter = IdConverter.class,
            required = true,
            paramLabel = "TEXT",
            description = "Commands with one ID refund once.")
    String refundId = "";

    @Override
    void execute() throws IOException, InterruptedException {
        try (ApiClient client = openClient()) {
            JsonNode refund = client.fetchJson(
                    "/v1/payments/" + ApiClient.encodeComponent(id) + "/refunds",
                    Map.of("refund_id", refundId, "amount", amount));
            output.printResult(
                    refund, formatTable(List.of(refund), "status", "amount", "refunded_amount", "owed_amount"));
        }
    }
}
