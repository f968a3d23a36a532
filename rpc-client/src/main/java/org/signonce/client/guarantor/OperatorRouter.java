package org.signonce.client.guarantor;

import java.time.Duration;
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
    private static final long MIN_REFRESH_INTERVAL_MILLIS = 100;
    private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(5);

    /** An operator that asks for a proof again, such as one with a reopened shard, gets all proofs for this long. */
    private static final long OMISSION_SUSPENSION_MILLIS = 10_000;

    private final Environment environment;
    private final NetworkDirectory.Operator operator;
    private final long holderBit;
    private final NodeFeatureLevels featureLevels;
    private @Nullable OperatorMetrics metrics;
    private @Nullable RoutingTable table;
    private List<Endpoint> seedEndpoints;
    private List<Endpoint> tableEndpoints = List.of();
    /** The seeds and the nodes of the table. */
    private List<Endpoint> knownEndpoints;

    private int refreshIndex;
    private long nextRefreshMillis = Long.MIN_VALUE;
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
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis >= nextRefreshMillis) {
            nextRefreshMillis = nowMillis + MIN_REFRESH_INTERVAL_MILLIS;
            refreshIndex = (refreshIndex + 1) % knownEndpoints.size();
            fetchTable(knownEndpoints.get(refreshIndex));
        }
    }

    void refreshFromAll() {
        knownEndpoints.forEach(this::fetchTable);
    }

    private void fetchTable(Endpoint endpoint) {
        environment
                .getNetwork()
                .call(endpoint, GuarantorMethods.GET_ROUTING_TABLE, Empty.INSTANCE, REFRESH_TIMEOUT, result -> {
                    if (result instanceof CallResult.Success<RoutingTable> success) {
                        update(success.value());
                    }
                });
    }
}
