package org.signonce.cli.evidence;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.Output;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.api.watchtower.EvidenceId;
import org.signonce.protocol.api.watchtower.FeedCursor;
import org.signonce.protocol.api.watchtower.FeedPage;
import org.signonce.protocol.api.watchtower.FeedQuery;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "list",
        description =
                "Print the verified evidence of all watchtowers. The JSON output is the input of 'evidence verify'.")
final class ListEvidenceCommand implements Callable<Integer> {
    private record Listing(NetworkId networkId, List<EvidenceEntry> entries) {}

    @Mixin
    private final Output output = new Output();

    @Mixin
    private final NetworkOptions networkOptions = new NetworkOptions();

    @Option(names = "--convictions", description = "Print only the first evidence against each operator.")
    private boolean convictionsOnly;

    @Option(names = "--follow", description = "Print one entry per line as it is published, until Ctrl-C.")
    private boolean following;

    @Override
    public Integer call() throws IOException {
        NetworkDirectory network = networkOptions.readNetwork();
        try (ProductionEnvironment environment =
                ProductionEnvironment.builder("evidence", network).build()) {
            WatchtowerClient client = new WatchtowerClient(environment, network);
            if (following) {
                followFeeds(environment, client, network);
            } else {
                List<EvidenceEntry> entries = readFeeds(environment, client).stream()
                        .map(evidence -> EvidenceEntry.of(evidence, network))
                        .toList();
                output.printResult(
                        new Listing(network.parameters().networkId(), entries),
                        entries.isEmpty() ? "No evidence." : EvidenceEntry.formatTable(entries));
            }
        }
        return ExitCode.OK;
    }

    private void followFeeds(ProductionEnvironment environment, WatchtowerClient client, NetworkDirectory network) {
        Consumer<Evidence> printer = evidence -> {
            EvidenceEntry entry = EvidenceEntry.of(evidence, network);
            output.printResult(
                    entry,
                    "operator %s voted for %s and %s"
                            .formatted(entry.operator(), entry.firstSpendId(), entry.secondSpendId()));
        };
        environment.callOnLoop(
                () -> convictionsOnly ? client.subscribeToConvictions(printer) : client.subscribeToEvidence(printer));
        environment.getTermination().join();
    }

    private List<Evidence> readFeeds(ProductionEnvironment environment, WatchtowerClient client) {
        Map<Object, Evidence> evidenceByKey = new LinkedHashMap<>();
        int answerCount = 0;
        for (Endpoint watchtower : client.listWatchtowers()) {
            try {
                readFeed(environment, client, watchtower, evidenceByKey);
                answerCount++;
            } catch (CallFailedException exception) {
                output.printProgress("watchtower %s did not answer: %s".formatted(watchtower, exception.getMessage()));
            }
        }
        if (answerCount == 0) {
            throw new CommandException(ExitCode.UNAVAILABLE, "unavailable", "no watchtower answered");
        }
        return List.copyOf(evidenceByKey.values());
    }

    /** Stops at a page with a forged entry, so a dishonest watchtower cannot invent an endless feed. */
    private void readFeed(
            ProductionEnvironment environment,
            WatchtowerClient client,
            Endpoint watchtower,
            Map<Object, Evidence> evidenceByKey) {
        FeedCursor cursor = FeedCursor.START;
        while (true) {
            FeedQuery query = new FeedQuery(cursor, convictionsOnly, 0);
            FeedPage page = environment
                    .<CallResult<FeedPage>>await(callback -> client.readFeed(watchtower, query, callback))
                    .getOrThrow();
            for (Evidence evidence : page.evidence()) {
                Object key = convictionsOnly ? evidence.operator() : EvidenceId.of(evidence);
                if (!evidenceByKey.containsKey(key) && !evidence.verify()) {
                    output.printProgress("watchtower %s published invalid evidence".formatted(watchtower));
                    return;
                }
                evidenceByKey.putIfAbsent(key, evidence);
            }
            if (page.evidence().size() < FeedPage.MAX_ENTRIES) {
                return;
            }
            cursor = page.nextCursor();
        }
    }
}
