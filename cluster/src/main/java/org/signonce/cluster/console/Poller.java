package org.signonce.cluster.console;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest result of one query. At most one query runs, so a paused node neither blocks nor accumulates them. */
final class Poller<T> {
    private static final Logger LOG = LoggerFactory.getLogger(Poller.class);

    private final Callable<@Nullable T> query;
    private volatile @Nullable T value;
    private volatile boolean hasFinished;
    private CompletableFuture<?> running = CompletableFuture.completedFuture(null);

    Poller(Callable<@Nullable T> query) {
        this.query = query;
    }

    /** Starts the query unless it is running, and returns its completion. */
    synchronized CompletableFuture<?> startQuery() {
        if (running.isDone()) {
            running = CompletableFuture.runAsync(this::runQuery, Thread::startVirtualThread);
        }
        return running;
    }

    synchronized void awaitQuery() {
        running.join();
    }

    /** Returns null until the first query has finished, and after one that failed. */
    @Nullable
    T getValue() {
        return value;
    }

    boolean hasFinished() {
        return hasFinished;
    }

    private void runQuery() {
        try {
            value = query.call();
        } catch (Exception exception) {
            LOG.debug("a query failed", exception);
            value = null;
        }
        hasFinished = true;
    }
}
