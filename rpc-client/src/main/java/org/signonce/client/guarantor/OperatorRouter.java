package org.signonce.client.guarantor;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** The cached routing table of one operator. The table is untrusted, and can name only the operator's own servers. */
final class OperatorRouter {
    private static final long MIN_REFRESH_INTERVAL_MILLIS = 50;
    private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(5);

    /** An operator is silent once no node has answered for this long after a failure. It is then polled at this interval. */
    private static final long SILENCE_MILLIS = 500;

    /** Applies between a failure and the silence, so that several nodes are asked. */
    private static final long FAILURE_POLL_INTERVAL_MILLIS = 100;

    private static final long NO_FAILURE = Long.MAX_VALUE;

    /** An operator that asks for a proof again, such as one with a reopened shard, gets all proofs for this long. */
    private static final long OMISSION_SUSPENSION_MILLIS = 10_000;

    private final Environment environment;
    private final NetworkDirectory.Operator operator;
    private final long holderBit;
    private final NodeFeatureLevels featureLevels;
    private final Set<Runnable> tableListeners = new LinkedHashSet<>();
    private final Set<Endpoint> endpointsWithOpenFetch = new HashSet<>();
    private @Nullable OperatorMetrics metrics;
    private @Nullable RoutingTable table;
    private List<Endpoint> seedEndpoints;
    private List<Endpoint> tableEndpoints = List.of();
    /** The seeds and the nodes of the table. */
    private List<Endpoint> knownEndpoints;

    private int refreshIndex;
    private long lastRefreshMillis = Long.MIN_VALUE;
    private long lastVoteResponseMillis = Long.MIN_VALUE;

    /** The time of the first failure that no answer has followed. */
    private long firstFailureMillis = NO_FAILURE;

    private long omissionSuspendedUntilMillis = Long.MIN_VALUE;

    OperatorRouter(Environment environment, NetworkDirectory.Operator operator, int operatorIndex) {
        Arguments.requirePositive(
                "seed endpoint count", operator.seedEndpoints().size());
        this.environment = environment;
        this.operator = operator;
        this.holderBit = 1L << (operatorIndex % Long.SIZE);
        this.featureLevels = new NodeFeatureLevels(environment);
        this.seedEndpoints = operator.seedEndpoints();
        this.knownEndpoints = operator.seedEndpoints();
    }

    PublicKey getOperatorKey() {
        return operator.key();
    }

    NodeFeatureLevels getFeatureLevels() {
        return featureLevels;
    }

    /** Creates the series at the first call, so that a client that requests no votes has none. */
    OperatorMetrics getMetrics() {
        if (metrics == null) {
            metrics = new OperatorMetrics(environment.getMetrics(), operator.organization());
        }
        return metrics;
    }

    /** Returns the operator's bit in {@link KnownLocks}. */
    long getHolderBit() {
        return holderBit;
    }

    boolean allowsProofOmission() {
        return environment.getMonotonicMillis() >= omissionSuspendedUntilMillis;
    }

    void suspendProofOmission() {
        omissionSuspendedUntilMillis = environment.getMonotonicMillis() + OMISSION_SUSPENSION_MILLIS;
    }

    List<Endpoint> getKnownEndpoints() {
        return knownEndpoints;
    }

    long getVersion() {
        return table == null ? 0 : table.version();
    }

    int findShardIndex(long partitionKey) {
        return table == null ? 0 : table.findRouteIndex(partitionKey);
    }

    /** Returns the shard's primary or, without a table, a seed, whose response carries the table. */
    Endpoint getEndpoint(int shardIndex) {
        return table == null
                ? knownEndpoints.get(refreshIndex)
                : tableEndpoints.get(table.routes().get(shardIndex).addressIndex());
    }

    /** Adopts {@code candidate} if it is newer than the cached table and its addresses are well-formed. */
    void update(RoutingTable candidate) {
        if (candidate.version() <= getVersion()) {
            return;
        }
        try {
            tableEndpoints = candidate.addresses().stream()
                    .map(address -> Endpoint.of(operator.organization(), address))
                    .toList();
        } catch (IllegalArgumentException malformedAddress) {
            return;
        }
        table = candidate;
        updateKnownEndpoints();
        List.copyOf(tableListeners).forEach(Runnable::run);
    }

    /** Runs {@code listener} after each change of the table, until it is removed. */
    void addTableListener(Runnable listener) {
        tableListeners.add(listener);
    }

    void removeTableListener(Runnable listener) {
        tableListeners.remove(listener);
    }

    void recordVoteResponse() {
        lastVoteResponseMillis = environment.getMonotonicMillis();
        firstFailureMillis = NO_FAILURE;
    }

    void recordFailure() {
        firstFailureMillis = Math.min(firstFailureMillis, environment.getMonotonicMillis());
        refresh();
    }

    /**
     * Returns for how long the operator has been silent, or 0 if it is not. Calling this keeps a failed operator polled, and a silence that
     * has not been polled starts again.
     */
    long pollSilenceMillis() {
        if (firstFailureMillis == NO_FAILURE) {
            return 0;
        }
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis > lastRefreshMillis + 2 * SILENCE_MILLIS) {
            firstFailureMillis = nowMillis;
        }
        long silenceMillis = nowMillis - firstFailureMillis;
        boolean isSilent = silenceMillis >= SILENCE_MILLIS;
        refresh(isSilent ? SILENCE_MILLIS : FAILURE_POLL_INTERVAL_MILLIS);
        return isSilent ? silenceMillis : 0;
    }

    void replaceSeeds(List<Endpoint> seeds) {
        seedEndpoints = seeds;
        updateKnownEndpoints();
    }

    private void updateKnownEndpoints() {
        List<Endpoint> previousEndpoints = knownEndpoints;
        knownEndpoints = Stream.concat(seedEndpoints.stream(), tableEndpoints.stream())
                .distinct()
                .toList();
        refreshIndex %= knownEndpoints.size();
        featureLevels.retainNodes(knownEndpoints);
        // Otherwise each new table could leave another socket open.
        Set<Endpoint> retained = Set.copyOf(knownEndpoints);
        previousEndpoints.stream()
                .filter(endpoint -> !retained.contains(endpoint))
                .forEach(environment.getNetwork()::closeIdleConnection);
    }

    /** Asks the next node in turn for its table, at a bounded rate. */
    void refresh() {
        refresh(MIN_REFRESH_INTERVAL_MILLIS);
    }

    /** Counts as a failure unless the operator is answering other requests, whose responses would carry any newer table. */
    void recordLateness(Duration roundAge) {
        long quietMillis = Math.min(roundAge.toMillis(), MIN_REFRESH_INTERVAL_MILLIS);
        if (environment.getMonotonicMillis() >= lastVoteResponseMillis + quietMillis) {
            recordFailure();
        }
    }

    /** Skips the nodes that have not answered their last fetch, such as a paused primary, unless that applies to all. */
    private void refresh(long minIntervalMillis) {
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis < lastRefreshMillis + minIntervalMillis) {
            return;
        }
        lastRefreshMillis = nowMillis;
        boolean isEveryFetchOpen = endpointsWithOpenFetch.containsAll(knownEndpoints);
        do {
            refreshIndex = (refreshIndex + 1) % knownEndpoints.size();
        } while (!isEveryFetchOpen && endpointsWithOpenFetch.contains(knownEndpoints.get(refreshIndex)));
        fetchTable(knownEndpoints.get(refreshIndex));
    }

    void refreshFromAll() {
        knownEndpoints.forEach(this::fetchTable);
    }

    private void fetchTable(Endpoint endpoint) {
        endpointsWithOpenFetch.add(endpoint);
        environment
                .getNetwork()
                .call(endpoint, GuarantorMethods.GET_ROUTING_TABLE, Empty.INSTANCE, REFRESH_TIMEOUT, result -> {
                    endpointsWithOpenFetch.remove(endpoint);
                    if (result instanceof CallResult.Success<RoutingTable> success) {
                        firstFailureMillis = NO_FAILURE;
                        update(success.value());
                    }
                });
    }
}
