package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import org.signonce.runtime.config.AtomicFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "events",
        description = "List payments, reversals, refunds and claims, oldest first. JSON has one event a line.")
final class EventsCommand extends ApiCommand {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    @Mixin
    private final DateOptions dates = new DateOptions();

    @Option(
            names = "--type",
            paramLabel = "TYPE",
            description = "Only received, reversed, returned, refunded, claimed, held, captured, canceled or expired.")
    private @Nullable String type;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description = "Continue after the events that earlier runs with this file printed.")
    private @Nullable Path cursorFile;

    @Option(names = "--follow", description = "Print new events until Ctrl-C.")
    private boolean isFollowing;

    private boolean hasPrinted;

    @Override
    void execute() throws IOException, InterruptedException {
        String path = "/v1/events" + dates.formatQuery() + "&limit=" + PaymentFeedQuery.MAX_LIMIT
                + DateOptions.formatParameter("type", type);
        if (cursorFile != null) {
            KeyFiles.requireNoSecret(cursorFile);
        }
        String cursor = cursorFile != null && Files.exists(cursorFile)
                ? AtomicFiles.readPublic(cursorFile).strip()
                : null;
        try (ApiClient client = openClient()) {
            while (true) {
                JsonNode page = client.fetchJson(path + DateOptions.formatParameter("cursor", cursor), null);
                printEvents(page.path("events"));
                String nextCursor = page.path("next_cursor").asText();
                if (cursorFile != null && !nextCursor.equals(cursor)) {
                    AtomicFiles.writePublic(cursorFile, nextCursor + "\n");
                }
                cursor = nextCursor;
                if (!page.path("has_more").asBoolean()) {
                    if (!isFollowing) {
                        break;
                    }
                    Thread.sleep(POLL_INTERVAL);
                }
            }
        }
        if (!hasPrinted) {
            output.printProgress("No events.");
        }
    }

    private void printEvents(JsonNode events) {
        if (output.isJson()) {
            events.forEach(event -> output.printResult(event, ""));
        } else if (!events.isEmpty()) {
            String table =
                    formatTable(events, "ledger_time", "type", "amount", "payment_id", "order_reference", "refund_id");
            output.printResult(events, hasPrinted ? table.substring(table.indexOf('\n') + 1) : table);
        }
        hasPrinted |= !events.isEmpty();
    }
}
