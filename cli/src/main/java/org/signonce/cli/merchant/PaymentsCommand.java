package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.client.api.ApiClient;
import org.signonce.client.api.MerchantClient;
import org.signonce.client.api.PaymentList;
import org.signonce.runtime.config.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "payments",
        description = "List the payments of a period with their totals. A till can use its own key.")
final class PaymentsCommand extends ApiCommand {
    private record Summary(
            int paymentCount, long amount, long netAmount, long tipAmount, List<PaymentList.Item> payments) {}

    @Mixin
    private final DateOptions dates = new DateOptions();

    @Option(names = "--terminal", paramLabel = "ID", description = "Only the payments of this terminal.")
    private @Nullable Long terminalId;

    @Override
    void execute() throws IOException, InterruptedException {
        try (ApiClient client = openClient()) {
            PaymentList list =
                    new MerchantClient(client).listPayments(dates.from, dates.to, dates.timeZone, terminalId);
            var summary = new Summary(
                    list.payments().size(), list.sumAmounts(), list.sumNetAmounts(), list.sumTips(), list.payments());
            String table = formatTable(
                    Json.getMapper().<JsonNode>valueToTree(list.payments()),
                    "ledger_time",
                    "payment_id",
                    "status",
                    "amount",
                    "tip_amount",
                    "refunded_amount",
                    "order_reference");
            output.printResult(
                    summary,
                    table
                            + "%d payments of %d; %d after refunds and reversals, of which %d are tips"
                                    .formatted(
                                            summary.paymentCount(),
                                            summary.amount(),
                                            summary.netAmount(),
                                            summary.tipAmount()));
        }
    }
}
