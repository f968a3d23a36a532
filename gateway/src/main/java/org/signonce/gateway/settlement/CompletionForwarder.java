package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.api.gateway.CompletionRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Asks another group of the acquirer to complete the spends for which this gateway reaches no quorum or no ledger. This gateway keeps each reversal
 * until it is finished, because two groups may forward one to each other.
 */
final class CompletionForwarder {
    private static final int MAX_BATCH_SIZE = ReversalLimits.MAX_ANONYMOUS_BACKLOG / 2;
    private static final Duration CALL_INTERVAL = Duration.ofMillis(200);
    private static final Duration CALL_TIMEOUT = ReversalLimits.REQUEST_TIMEOUT.plusSeconds(1);

    private final Environment environment;
    private final GatewayClient client;
    private final List<Endpoint> gateways;
    private final Map<Reversal, CompletionRequest> requestsByReversal = new LinkedHashMap<>();
    private int gatewayIndex;
    private int unansweredCount;
    private boolean hasFailure;
    private boolean isBusy;

    CompletionForwarder(Environment environment, List<Endpoint> gateways) {
        this.environment = environment;
        this.client = new GatewayClient(environment);
        this.gateways = gateways;
    }

    boolean isFull() {
        return requestsByReversal.size() >= ReversalLimits.MAX_OPEN_REQUESTS;
    }

    void addReversal(Reversal reversal, CompletionRequest request) {
        requestsByReversal.put(reversal, request);
        scheduleBatch();
    }

    void removeReversal(Reversal reversal) {
        requestsByReversal.remove(reversal);
    }

    private void scheduleBatch() {
        if (!isBusy && !requestsByReversal.isEmpty()) {
            isBusy = true;
            environment.schedule(CALL_INTERVAL, this::sendBatch);
        }
    }

    private void sendBatch() {
        List<Reversal> reversals =
                requestsByReversal.keySet().stream().limit(MAX_BATCH_SIZE).toList();
        unansweredCount = reversals.size();
        hasFailure = false;
        isBusy = !reversals.isEmpty();
        if (isBusy) {
            client.completeSpends(
                    gateways.get(gatewayIndex),
                    requestsByReversal.values().stream().limit(MAX_BATCH_SIZE).toList(),
                    CALL_TIMEOUT,
                    (index, outcome) -> handleOutcome(reversals.get(index), outcome));
        }
    }

    private void handleOutcome(Reversal reversal, SettlementOutcome outcome) {
        if (outcome.isRetryable()) {
            hasFailure = true;
        } else {
            removeReversal(reversal);
        }
        if (--unansweredCount == 0) {
            gatewayIndex = (gatewayIndex + (hasFailure ? 1 : 0)) % gateways.size();
            isBusy = false;
            scheduleBatch();
        }
    }
}
