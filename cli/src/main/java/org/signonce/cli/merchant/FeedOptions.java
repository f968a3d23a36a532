package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandExecution;
import org.signonce.cli.common.Output;
import org.signonce.client.api.ApiClient;
import org.signonce.cluster.KeyFiles;
import org.signonce.runtime.config.AtomicFiles;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of the commands that print an event feed. */
final class FeedOptions {
    static final List<String> COLUMNS =
            List.of("ledger_time", "type", "amount", "payment_id", "order_reference", "refund_id");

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

    /** {@code parameters} continue the query string, and {@code columns} are the fields of the text output. */
    void printFeed(GatewayCommand command, String feedPath, String parameters, List<String> columns)
            throws IOException, InterruptedException {
        Output output = command.output;
        String path = feedPath + dates.formatQuery() + parameters + ApiClient.formatParameter("type", type);
        if (cursorFile != null) {
            KeyFiles.requireNoSecret(cursorFile);
            CommandExecution.lockCursorFile(cursorFile);
        }
        String cursor = cursorFile != null && Files.exists(cursorFile)
                ? AtomicFiles.readPublic(cursorFile).strip()
                : null;
        try (ApiClient client = command.openClient()) {
            while (true) {
                JsonNode page = client.fetchJson(path + ApiClient.formatParameter("cursor", cursor), null);
                printEvents(output, page.path("events"), columns);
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

    private void printEvents(Output output, JsonNode events, List<String> columns) {
        if (output.isJson()) {
            events.forEach(event -> output.printResult(event, ""));
        } else if (!events.isEmpty()) {
            String table = GatewayCommand.formatTable(events, columns.toArray(String[]::new));
            output.printResult(events, hasPrinted ? table.substring(table.indexOf('\n') + 1) : table);
        }
        hasPrinted |= !events.isEmpty();
    }
}
