package org.signonce.cluster.console;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The latest result of one query. At most one query runs, so a paused node neither blocks nor accumulates them. */
final class Poller<T> {
    /** Both components are null until the first query ends; a failure replaces the value. */
    record Result<T>(@Nullable T value, @Nullable String error) {}

    private final Callable<@Nullable T> query;
    private volatile Result<T> result = new Result<>(null, null);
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

    Result<T> getResult() {
        return result;
    }

    private void runQuery() {
        try {
            result = new Result<>(query.call(), null);
        } catch (Exception exception) {
            String message = exception.getMessage();
            result = new Result<>(null, message == null ? exception.toString() : message);
        }
    }
}
