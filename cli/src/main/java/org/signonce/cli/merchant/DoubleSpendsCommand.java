package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.signonce.client.api.ApiClient;
import org.signonce.protocol.Arguments;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "double-spends",
        description =
                "List the deferred taps of the last 30 days whose owners have spent the coins twice. JSON has the proofs.")
final class DoubleSpendsCommand extends ApiCommand {
    @Option(names = "--limit", paramLabel = "N", description = "At most 1000 (default: ${DEFAULT-VALUE}).")
    int limit = 100;

    @Override
    void execute() throws IOException, InterruptedException {
        Arguments.requireInRange("--limit", limit, 1, 1_000);
        try (ApiClient client = openClient()) {
            JsonNode answer = client.fetchJson("/v1/double-spends?limit=" + limit, null);
            output.printResult(answer, formatTable(answer.path("double_spends"), "amount", "payment_id", "owner"));
        }
    }
}
