package org.signonce.gateway.settlement;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Environment;

/** The reversals that a request may join: unfinished ones, and as many recently completed ones as there is space for. */
final class ReversalTable {
    private static final long RETENTION_MILLIS = 60_000;

    private final Environment environment;
    private final Map<Reversal.Key, Reversal> unfinished = new HashMap<>();
    private final SequencedMap<Reversal.Key, Reversal> completed = new LinkedHashMap<>();

    ReversalTable(Environment environment) {
        this.environment = environment;
        environment
                .getMetrics()
                .registerGauge(
                        "signonce_gateway_unfinished_reversals",
                        "Reversals that await the ledger or a quorum.",
                        unfinished::size);
    }

    @Nullable
    Reversal findReversal(Reversal.Key key) {
        long minFinishMillis = environment.getMonotonicMillis() - RETENTION_MILLIS;
        while (!completed.isEmpty()
                && (completed.firstEntry().getValue().getFinishMillis() < minFinishMillis
                        || completed.size() + unfinished.size() > ReversalLimits.MAX_REVERSALS)) {
            completed.pollFirstEntry();
        }
        Reversal reversal = unfinished.get(key);
        return reversal == null ? completed.get(key) : reversal;
    }

    void addReversal(Reversal reversal) {
        unfinished.put(reversal.key, reversal);
    }

    /** Moves {@code reversal} to FINISHED. Unless it {@code isCompleted}, the next request starts a new one. */
    void finishReversal(Reversal reversal, boolean isCompleted) {
        if (unfinished.remove(reversal.key, reversal) && isCompleted) {
            completed.put(reversal.key, reversal);
        }
        reversal.transitionToFinished(environment.getMonotonicMillis());
    }

    boolean isFull() {
        return unfinished.size() >= ReversalLimits.MAX_REVERSALS;
    }

    boolean isNearlyFull() {
        return unfinished.size() >= ReversalLimits.MAX_REVERSALS - ReversalLimits.MAX_OPEN_REQUESTS;
    }
}
