package org.signonce.cli.merchant;

import java.io.IOException;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "events",
        description = "List payments, reversals, refunds and claims, oldest first. JSON has one event a line.")
final class EventsCommand extends ApiCommand {
    @Mixin
    private final FeedOptions feed = new FeedOptions();

    @Override
    void execute() throws IOException, InterruptedException {
        feed.printFeed(this, "/v1/events", "&limit=" + PaymentFeedQuery.MAX_LIMIT, FeedOptions.COLUMNS);
    }
}
