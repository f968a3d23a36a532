package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;
import org.signonce.client.api.ApiClient;
import picocli.CommandLine.Command;

@Command(
        name = "committees",
        description = "Show each committee's strength, and the bonds and claims of its operators.")
final class CommitteesCommand extends ApiCommand {
    @Override
    void execute() throws IOException, InterruptedException {
        try (ApiClient client = openClient()) {
            JsonNode answer = client.fetchJson("/v1/committees", null);
            var text = new StringJoiner("\n");
            for (JsonNode committee : answer.path("committees")) {
                text.add(formatTable(
                        List.of(committee),
                        "id",
                        "state",
                        "threshold",
                        "size",
                        "collusion_threshold",
                        "tolerated_failures",
                        "min_bond_cover"));
                text.add(formatTable(
                        committee.path("members"),
                        "name",
                        "convicted",
                        "bond",
                        "pending_claim_amount",
                        "paid_claim_amount",
                        "revoked"));
            }
            output.printResult(answer, text.toString());
        }
    }
}
