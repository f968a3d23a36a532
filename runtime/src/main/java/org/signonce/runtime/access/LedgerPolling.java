package org.signonce.runtime.access;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Keeps a copy of state current that every ledger node holds. */
public final class LedgerPolling {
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

    /** A node that lacks the method runs a release without this state, which is an answer too. */
    public static boolean isAnswer(CallResult<?> result) {
        return !(result instanceof CallResult.Failure<?> failure) || failure.code() == ErrorCode.UNKNOWN_METHOD;
    }

    private static void schedulePoll(
            Environment environment, List<Endpoint> ledgerNodes, Consumer<Endpoint> fetcher, int nodeIndex) {
        environment.schedule(INTERVAL, () -> {
            fetcher.accept(ledgerNodes.get(nodeIndex));
            schedulePoll(environment, ledgerNodes, fetcher, (nodeIndex + 1) % ledgerNodes.size());
        });
    }
}
