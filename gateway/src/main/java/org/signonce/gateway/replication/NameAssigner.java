package org.signonce.gateway.replication;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;

/**
 * Gives a name, such as a request ID, to the first value that any gateway proposes for it. The home of the first group decides, in its table of
 * payment IDs, so an assignment lasts as long as one of those. The acquirer's table must record it by then.
 */
public final class NameAssigner {
    private static final long TIMEOUT_MILLIS = 2_000;
    private static final Domain DOMAIN = new Domain("gateway/assigned-name");

    public enum Result {
        THIS_VALUE,
        OTHER_VALUE,
        UNDECIDED
    }

    private final Environment environment;
    private final NetworkId networkId;
    private final PaymentIdRouter router;

    NameAssigner(Environment environment, NetworkId networkId, PaymentIdRouter router) {
        this.environment = environment;
        this.networkId = networkId;
        this.router = router;
    }

    /** Passes the result for each name. The names share one call, so of two competing callers one normally gets all of them. */
    public void assignNames(SequencedMap<String, String> valuesByName, Consumer<Map<String, Result>> callback) {
        Map<String, Result> results = new HashMap<>();
        if (valuesByName.isEmpty()) {
            callback.accept(results);
        }
        long deadlineMillis = environment.getMonotonicMillis() + TIMEOUT_MILLIS;
        valuesByName.forEach((name, value) ->
                router.decideName(hashText(name), hashText(value), deadlineMillis, decision -> {
                    results.put(
                            name,
                            switch (decision) {
                                case THIS_SPEND -> Result.THIS_VALUE;
                                case OTHER_SPEND -> Result.OTHER_VALUE;
                                case UNASSIGNED, UNDECIDED -> Result.UNDECIDED;
                            });
                    if (results.size() == valuesByName.size()) {
                        callback.accept(results);
                    }
                }));
    }

    public void assignName(String name, String value, Consumer<Result> callback) {
        assignNames(
                new TreeMap<>(Map.of(name, value)), results -> results.values().forEach(callback));
    }

    private Hash hashText(String text) {
        return networkId.hash(DOMAIN, text.getBytes(StandardCharsets.UTF_8));
    }
}
