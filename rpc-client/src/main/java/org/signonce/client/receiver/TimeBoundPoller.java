package org.signonce.client.receiver;

import java.time.Duration;
import java.util.List;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Keeps a {@link LedgerTimeBound} tight by asking the ledger and, while the ledger fails, trusted gateways. */
final class TimeBoundPoller {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(2);
    private static final long MIN_QUERY_GAP_MILLIS = 20;

    private final Environment environment;
    private final NetworkDirectory directory;
    private final LedgerClient ledger;
    private final GatewayClient gatewayClient;
    private final List<Endpoint> trustedGateways;
    private final LedgerTimeBound bound;
    private long nextQueryMillis = Long.MIN_VALUE;
    private int partition;
    private boolean isLedgerAnswering;

    TimeBoundPoller(
            Environment environment,
            NetworkDirectory directory,
            LedgerClient ledger,
            List<Endpoint> trustedGateways,
            LedgerTimeBound bound) {
        this.environment = environment;
        this.directory = directory;
        this.ledger = ledger;
        this.gatewayClient = new GatewayClient(environment);
        this.trustedGateways = List.copyOf(trustedGateways);
        this.bound = bound;
        this.partition =
                environment.getRandom().nextInt(directory.ledgerPartitions().size());
    }

    void startPolling() {
        refreshBound();
        environment.schedule(POLL_INTERVAL, this::startPolling);
    }

    /** Sends a query now, unless one was sent a moment ago. */
    void refreshBound() {
        if (environment.getMonotonicMillis() < nextQueryMillis) {
            return;
        }
        nextQueryMillis = environment.getMonotonicMillis() + MIN_QUERY_GAP_MILLIS;
        LedgerTimeBound.QueryTime queryTime = bound.beginQuery();
        if (!isLedgerAnswering) {
            trustedGateways.forEach(gateway -> queryGateway(gateway, queryTime));
            partition = (partition + 1) % directory.ledgerPartitions().size();
        }
        isLedgerAnswering = false;
        ledger.getTimeMillis(partition, result -> {
            if (result instanceof CallResult.Success<Long>(Long batchTimeMillis)) {
                isLedgerAnswering = true;
                // The next batch may be sealed immediately after the answer.
                bound.offerBound(
                        queryTime, batchTimeMillis + directory.parameters().batchIntervalMillis());
            }
        });
    }

    private void queryGateway(Endpoint gateway, LedgerTimeBound.QueryTime queryTime) {
        gatewayClient.getTimeBound(gateway, GATEWAY_TIMEOUT, result -> {
            if (result instanceof CallResult.Success<Long>(Long boundMillis)) {
                bound.offerBound(queryTime, boundMillis);
            }
        });
    }
}
