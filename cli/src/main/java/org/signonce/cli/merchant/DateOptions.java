package org.signonce.cli.merchant;

import org.jspecify.annotations.Nullable;
import org.signonce.client.api.ApiClient;
import picocli.CommandLine.Option;

/** The options that select a range of ledger time. */
final class DateOptions {
    @Option(
            names = "--from",
            paramLabel = "DATE",
            description = "The first day, such as 2027-01-31, or an RFC 3339 time.")
    @Nullable
    String from;

    @Option(
            names = "--to",
            paramLabel = "DATE",
            description = "The last day, or the first time to exclude. Default: now.")
    @Nullable
    String to;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "Of the days, such as Europe/Berlin. Default: UTC.")
    String timeZone = "UTC";

    String formatQuery() {
        return "?time_zone=" + ApiClient.encodeComponent(timeZone) + ApiClient.formatParameter("from", from)
                + ApiClient.formatParameter("to", to);
    }
}
