package org.signonce.watchtower;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Sends a query to one ledger partition: to its mirror, and if that fails or is slow also to its primary, until one answers. After an
 * answer of the primary, the order is reversed for a while, so that a silent mirror does not delay each query.
 */
final class PartitionCaller {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(500);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final long PRIMARY_PREFERENCE_MILLIS = 5_000;

    private final Environment environment;
    private final NetworkDirectory.LedgerPartition nodes;
    private long primaryPreferenceEndMillis = Long.MIN_VALUE;

    PartitionCaller(Environment environment, NetworkDirectory.LedgerPartition nodes) {
        this.environment = environment;
        this.nodes = nodes;
    }

    /** Repeats the query until it succeeds or is cancelled. */
    <Q, R> Cancellable sendQuery(Method<Q, R> method, Q request, Consumer<R> callback) {
        var query = new Query<>(EncodedRequest.of(method, request), callback);
        Endpoint mirror = nodes.mirror();
        if (mirror != null) {
            query.unaskedNodes.add(mirror);
        }
        if (environment.getMonotonicMillis() < primaryPreferenceEndMillis) {
            query.unaskedNodes.addFirst(nodes.primary());
        } else {
            query.unaskedNodes.addLast(nodes.primary());
        }
        query.start();
        return query;
    }

    private final class Query<R> implements Cancellable {
        private final ArrayDeque<Endpoint> unaskedNodes = new ArrayDeque<>(2);
        private final EncodedRequest<R> request;
        private final Consumer<R> callback;
        private Cancellable hedgeTimer = () -> {};
        private boolean isFinished;

        Query(EncodedRequest<R> request, Consumer<R> callback) {
            this.request = request;
            this.callback = callback;
        }

        void start() {
            hedgeTimer = environment.schedule(HEDGE_DELAY, this::askNextNode);
            askNextNode();
        }

        @Override
        public void cancel() {
            isFinished = true;
            hedgeTimer.cancel();
        }

        private void askNextNode() {
            if (!unaskedNodes.isEmpty()) {
                askNode(unaskedNodes.removeFirst());
            }
        }

        private void askNode(Endpoint node) {
            if (!isFinished) {
                environment.getNetwork().call(node, request, CALL_TIMEOUT, result -> handleResult(node, result));
            }
        }

        private void handleResult(Endpoint node, CallResult<R> result) {
            if (isFinished) {
                return;
            }
            if (result instanceof CallResult.Success<R>(R answer)) {
                cancel();
                if (unaskedNodes.isEmpty()) {
                    primaryPreferenceEndMillis = node.equals(nodes.primary())
                            ? environment.getMonotonicMillis() + PRIMARY_PREFERENCE_MILLIS
                            : Long.MIN_VALUE;
                }
                callback.accept(answer);
            } else {
                askNextNode();
                environment.schedule(LedgerLink.RETRY_DELAY, () -> askNode(node));
            }
        }
    }
}
