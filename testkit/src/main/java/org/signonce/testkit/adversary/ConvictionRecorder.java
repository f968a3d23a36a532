package org.signonce.testkit.adversary;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.Json;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.Scenario;

/** Polls the gateways' status pages, and records when all of them have listed an operator as convicted. */
final class ConvictionRecorder implements Scenario {
    private static final long POLL_INTERVAL_MILLIS = 250;

    private final Map<PublicKey, Set<String>> gatewayNamesByOperator = new HashMap<>();
    private boolean isFinished;

    @Override
    public boolean runsOnEveryWorker() {
        return false;
    }

    @Override
    public void prepare(RunContext context) {
        HistoryWriter history = context.createHistoryWriter("convictions");
        List<NodeSpec> gateways = context.getCluster().getDeployment().listNodes(Role.GATEWAY);
        context.startTask(() -> {
            while (pollGateways(gateways, history)) {
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        });
    }

    @Override
    public synchronized void finish() {
        isFinished = true;
    }

    /** Returns false once the run has finished. */
    private synchronized boolean pollGateways(List<NodeSpec> gateways, HistoryWriter history) {
        if (isFinished) {
            return false;
        }
        for (NodeSpec gateway : gateways) {
            for (PublicKey operator : fetchConvictedOperators(gateway)) {
                Set<String> gatewayNames = gatewayNamesByOperator.computeIfAbsent(operator, _ -> new HashSet<>());
                if (gatewayNames.add(gateway.name()) && gatewayNames.size() == gateways.size()) {
                    history.recordGatewayConviction(operator.encode(), System.currentTimeMillis());
                }
            }
        }
        return true;
    }

    private static List<PublicKey> fetchConvictedOperators(NodeSpec gateway) {
        try {
            JsonNode status = Json.parse(gateway.name(), NodeProbe.fetchPage(gateway, "/status"), JsonNode.class);
            return status.path("convicted_operators")
                    .valueStream()
                    .map(key -> Json.getMapper().convertValue(key, PublicKey.class))
                    .toList();
        } catch (IOException notAnswering) {
            return List.of();
        }
    }
}
