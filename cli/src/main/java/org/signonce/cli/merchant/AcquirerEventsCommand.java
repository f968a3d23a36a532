package org.signonce.cli.merchant;

import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.api.ApiClient;
import org.signonce.protocol.api.ledger.AcquirerFeedQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signonce acquirer events}. */
@Command(name = "events", description = "List the events of all merchants, oldest first. JSON has one event a line.")
public final class AcquirerEventsCommand extends AcquirerApiCommand {
    @Mixin
    private final FeedOptions feed = new FeedOptions();

    @Option(names = "--partition", paramLabel = "INDEX", description = "Only the events of this ledger partition.")
    private @Nullable Integer partition;

    @Override
    void execute() throws IOException, InterruptedException {
        feed.printFeed(
                this,
                "/v1/acquirer/events",
                "&limit=" + AcquirerFeedQuery.MAX_LIMIT + ApiClient.formatParameter("partition", partition),
                Stream.concat(Stream.of("merchant"), FeedOptions.COLUMNS.stream())
                        .toList());
    }
}
