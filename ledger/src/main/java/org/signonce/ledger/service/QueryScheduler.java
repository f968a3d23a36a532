package org.signonce.ledger.service;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import org.signonce.runtime.Environment;

/**
 * Keeps queries from crowding out settlement or one another. Connections take turns, each has a bounded number of
 * queries outstanding, and queries get at most half of the event loop's time.
 */
final class QueryScheduler {
    private static final int MAX_QUERIES = 8192;
    private static final int MAX_QUERIES_PER_CONNECTION = 256;
    private static final long SLICE_NANOS = 2_000_000;

    /** A query, which calls {@code onFinished} once when it has been answered. */
    @FunctionalInterface
    interface Query {
        void run(Runnable onFinished);
    }

    private final Environment environment;
    private final Long2ObjectLinkedOpenHashMap<ArrayDeque<Query>> waitingByConnection =
            new Long2ObjectLinkedOpenHashMap<>();
    private final Long2IntOpenHashMap outstandingByConnection = new Long2IntOpenHashMap();
    private int outstandingCount;
    private long busyNanos;
    private boolean isRunning;

    QueryScheduler(Environment environment) {
        this.environment = environment;
    }

    /** Queues {@code query}, or returns false if a limit is reached. */
    boolean tryAdd(long connectionId, Query query) {
        if (outstandingCount >= MAX_QUERIES
                || outstandingByConnection.get(connectionId) >= MAX_QUERIES_PER_CONNECTION) {
            return false;
        }
        outstandingCount++;
        outstandingByConnection.addTo(connectionId, 1);
        waitingByConnection
                .computeIfAbsent(connectionId, (long _) -> new ArrayDeque<>())
                .add(query);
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
            ArrayDeque<Query> waiting = waitingByConnection.getAndMoveToLast(connectionId);
            Query query = waiting.remove();
            if (waiting.isEmpty()) {
                waitingByConnection.removeLast();
            }
            query.run(() -> finish(connectionId));
        }
        busyNanos += environment.getMonotonicNanos() - startNanos;
        isRunning = busyNanos >= SLICE_NANOS;
        if (isRunning) {
            environment.schedule(Duration.ofNanos(busyNanos), this::runSlice);
            busyNanos = 0;
        }
    }

    private void finish(long connectionId) {
        outstandingCount--;
        if (outstandingByConnection.addTo(connectionId, -1) == 1) {
            outstandingByConnection.remove(connectionId);
        }
    }
}
