package org.signonce.ledger.service;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.CallerQueue;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Responder;

/**
 * Runs one kind of query within the {@link QueryBudget}. Organizations and their connections take turns, and each has a bounded number of queries
 * outstanding. A query that has started continues before a new one starts.
 */
final class QueryScheduler extends QueryBudget.Source {
    /** An older query is refused, so that no answer is computed for a caller that has timed out and asked again. */
    static final long MAX_WAIT_MILLIS = 1_000;

    /** Applies to each organization, and to all callers without a certificate together. */
    private static final int MAX_QUERIES = 8192;

    /** A node's connection carries the queries of all its clients. */
    private static final int MAX_QUERIES_PER_NODE_CONNECTION = 4096;

    private static final int MAX_QUERIES_PER_CONNECTION = 256;

    /** A query, which calls {@code onFinished} once when it has been answered. */
    @FunctionalInterface
    interface Query {
        void run(Runnable onFinished);
    }

    private record WaitingQuery(Query query, Responder<?> responder, long deadlineMillis, Runnable onFinished) {}

    private final Environment environment;
    private final QueryBudget budget;
    private final Counter overloadCounter;
    private final CallerQueue<WaitingQuery> waitingQueries = new CallerQueue<>();
    private final ArrayDeque<Runnable> continuations = new ArrayDeque<>();
    private final Long2IntOpenHashMap outstandingByConnection = new Long2IntOpenHashMap();
    private final Map<Optional<String>, Integer> outstandingByOrganization = new HashMap<>();

    QueryScheduler(Environment environment, QueryBudget budget) {
        this.environment = environment;
        this.budget = budget;
        overloadCounter = environment
                .getMetrics()
                .getCounter(
                        "signonce_ledger_overloaded_queries_total",
                        "Queries refused because too many were outstanding, or settlement was late");
        budget.addSource(this);
    }

    /** Queues {@code query}. It does not run if a limit is reached, which fails {@code responder}, or if that has closed. */
    void submitQuery(Caller caller, Responder<?> responder, Query query) {
        long connectionId = caller.connectionId();
        Optional<String> organization = Optional.ofNullable(caller.organization());
        if (outstandingByOrganization.getOrDefault(organization, 0) >= MAX_QUERIES
                || outstandingByConnection.get(connectionId)
                        >= (caller.isAnonymous() ? MAX_QUERIES_PER_CONNECTION : MAX_QUERIES_PER_NODE_CONNECTION)) {
            refuseQuery(responder, "too many queries are outstanding");
            return;
        }
        outstandingByOrganization.merge(organization, 1, Integer::sum);
        outstandingByConnection.addTo(connectionId, 1);
        waitingQueries.addItem(
                caller,
                new WaitingQuery(
                        query,
                        responder,
                        environment.getMonotonicMillis() + MAX_WAIT_MILLIS,
                        () -> finishQuery(organization, connectionId)));
        budget.requestSlice(this);
    }

    /** Queues the next step of a query that has waited for the history. */
    void continueQuery(Runnable continuation) {
        continuations.add(continuation);
        budget.requestSlice(this);
    }

    void refuseQuery(Responder<?> responder, String reason) {
        overloadCounter.increment();
        responder.fail(ErrorCode.OVERLOADED, reason);
    }

    @Override
    boolean hasStep() {
        return !continuations.isEmpty() || !waitingQueries.isEmpty();
    }

    @Override
    void runStep() {
        if (!continuations.isEmpty()) {
            continuations.remove().run();
            return;
        }
        WaitingQuery waiting = waitingQueries.removeNext();
        if (environment.getMonotonicMillis() > waiting.deadlineMillis) {
            refuseQuery(waiting.responder, "the query has waited for more than %d ms".formatted(MAX_WAIT_MILLIS));
        }
        if (waiting.responder.isOpen()) {
            waiting.query.run(waiting.onFinished);
        } else {
            waiting.onFinished.run();
        }
    }

    private void finishQuery(Optional<String> organization, long connectionId) {
        outstandingByOrganization.merge(organization, -1, Integer::sum);
        if (outstandingByConnection.addTo(connectionId, -1) == 1) {
            outstandingByConnection.remove(connectionId);
        }
    }
}
