package org.signonce.ledger.service;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.signonce.runtime.Environment;

/** Tells whether a partition is behind with the certificates of gateways. */
final class SettlementLag {
    /** About ten times the usual wait for a receipt. */
    static final long MAX_WAIT_MILLIS = 500;

    /** Bridges the pauses of a gateway that drains its outbox, and outlasts the delay of the {@link SettlementFeed}. */
    static final long MEMORY_MILLIS = SettlementFeed.DELAY_MILLIS + 1_000;

    private final Environment environment;
    private final NavigableMap<Long, Long> arrivalMillisBySequence = new TreeMap<>();
    private long nextSequence;
    private long lateUntilMillis = Long.MIN_VALUE;

    SettlementLag(Environment environment) {
        this.environment = environment;
    }

    /** Records the arrival of a bundle, and returns the task that records its answer. */
    Runnable trackBundle() {
        long sequence = nextSequence++;
        arrivalMillisBySequence.put(sequence, environment.getMonotonicMillis());
        return () -> {
            checkOldestBundle();
            arrivalMillisBySequence.remove(sequence);
        };
    }

    boolean isLate() {
        checkOldestBundle();
        return environment.getMonotonicMillis() < lateUntilMillis;
    }

    private void checkOldestBundle() {
        long nowMillis = environment.getMonotonicMillis();
        if (!arrivalMillisBySequence.isEmpty()
                && nowMillis - arrivalMillisBySequence.firstEntry().getValue() > MAX_WAIT_MILLIS) {
            lateUntilMillis = nowMillis + MEMORY_MILLIS;
        }
    }
}
