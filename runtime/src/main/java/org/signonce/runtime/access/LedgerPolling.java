package org.signonce.runtime.access;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/** Keeps a copy of state current that every ledger node holds. */
final class LedgerPolling {
    static final Duration INTERVAL = Duration.ofSeconds(2);

    private LedgerPolling() {}

    /** Passes all of {@code ledgerNodes} to {@code fetcher} now, and then one after each interval, in turn. */
    static void startPolling(Environment environment, List<Endpoint> ledgerNodes, Consumer<Endpoint> fetcher) {
        if (!ledgerNodes.isEmpty()) {
            ledgerNodes.forEach(fetcher);
            schedulePoll(
                    environment, ledgerNodes, fetcher, environment.getRandom().nextInt(ledgerNodes.size()));
        }
    }

    private static void schedulePoll(
            Environment environment, List<Endpoint> ledgerNodes, Consumer<Endpoint> fetcher, int nodeIndex) {
        environment.schedule(INTERVAL, () -> {
            fetcher.accept(ledgerNodes.get(nodeIndex));
            schedulePoll(environment, ledgerNodes, fetcher, (nodeIndex + 1) % ledgerNodes.size());
        });
    }
}
