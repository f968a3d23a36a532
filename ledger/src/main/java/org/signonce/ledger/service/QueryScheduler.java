package org.signonce.ledger.service;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Caller;

/**
 * Keeps queries from crowding out settlement or one another. Connections take turns, each has a bounded number of
 * queries outstanding, and queries get at most half of the event loop's time.
 */
final class QueryScheduler {
    /** Applies to each organization, and to all callers without a certificate together. */
    private static final int MAX_QUERIES = 8192;

    /** A node's connection carries the queries of all its clients. */
    private static final int MAX_QUERIES_PER_NODE_CONNECTION = 4096;

    private static final int MAX_QUERIES_PER_CONNECTION = 256;
    private static final long SLICE_NANOS = 2_000_000;

    /** A query, which calls {@code onFinished} once when it has been answered. */
    @FunctionalInterface
    interface Query {
        void run(Runnable onFinished);
    }

    private final Environment environment;
    private final Long2ObjectLinkedOpenHashMap<ArrayDeque<Runnable>> waitingByConnection =
            new Long2ObjectLinkedOpenHashMap<>();
    private final Long2IntOpenHashMap outstandingByConnection = new Long2IntOpenHashMap();
    private final Map<Optional<String>, Integer> outstandingByOrganization = new HashMap<>();
    private long busyNanos;
    private boolean isRunning;

    QueryScheduler(Environment environment) {
        this.environment = environment;
    }

    /** Queues {@code query}, or returns false if a limit is reached. */
    boolean tryAdd(Caller caller, Query query) {
        long connectionId = caller.connectionId();
        Optional<String> organization = Optional.ofNullable(caller.organization());
        if (outstandingByOrganization.getOrDefault(organization, 0) >= MAX_QUERIES
                || outstandingByConnection.get(connectionId)
                        >= (caller.isAnonymous() ? MAX_QUERIES_PER_CONNECTION : MAX_QUERIES_PER_NODE_CONNECTION)) {
            return false;
        }
        outstandingByOrganization.merge(organization, 1, Integer::sum);
        outstandingByConnection.addTo(connectionId, 1);
        waitingByConnection
                .computeIfAbsent(connectionId, (long _) -> new ArrayDeque<>())
                .add(() -> query.run(() -> finish(organization, connectionId)));
        if (!isRunning) {
            isRunning = true;
            environment.execute(this::runSlice);
        }
        return true;
    }

    private void runSlice() {
        long startNanos = environment.getMonotonicNanos();
        while (!waitingByConnection.isEmpty()
                && environment.getMonotonicNanos() - startNanos + busyNanos < SLICE_NANOS) {
            long connectionId = waitingByConnection.firstLongKey();
            ArrayDeque<Runnable> waiting = waitingByConnection.getAndMoveToLast(connectionId);
            Runnable query = waiting.remove();
            if (waiting.isEmpty()) {
                waitingByConnection.removeLast();
            }
            query.run();
        }
        busyNanos += environment.getMonotonicNanos() - startNanos;
        isRunning = busyNanos >= SLICE_NANOS;
        if (isRunning) {
            environment.schedule(Duration.ofNanos(busyNanos), this::runSlice);
            busyNanos = 0;
        }
    }

    private void finish(Optional<String> organization, long connectionId) {
        outstandingByOrganization.merge(organization, -1, Integer::sum);
        if (outstandingByConnection.addTo(connectionId, -1) == 1) {
            outstandingByConnection.remove(connectionId);
        }
    }
}
