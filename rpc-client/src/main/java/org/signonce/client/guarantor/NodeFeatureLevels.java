package org.signonce.client.guarantor;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.codec.Empty;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** The {@link GuarantorMethods#GET_FEATURE_LEVEL feature levels} of one operator's nodes. A node has level 0 until it states another. */
final class NodeFeatureLevels {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

    private final Environment environment;
    private final Map<Endpoint, Node> nodes = new HashMap<>();

    private static final class Node {
        long level;
        long nextPollMillis = Long.MIN_VALUE;
    }

    NodeFeatureLevels(Environment environment) {
        this.environment = environment;
    }

    /** Returns the known level of {@code endpoint}. While that is below this release's, it also asks the node at a bounded rate. */
    long getLevel(Endpoint endpoint) {
        Node node = nodes.computeIfAbsent(endpoint, _ -> new Node());
        if (node.level < GuarantorMethods.FEATURE_LEVEL && environment.getMonotonicMillis() >= node.nextPollMillis) {
            node.nextPollMillis = environment.getMonotonicMillis() + POLL_INTERVAL.toMillis();
            environment
                    .getNetwork()
                    .call(endpoint, GuarantorMethods.GET_FEATURE_LEVEL, Empty.INSTANCE, POLL_INTERVAL, result -> {
                        if (result instanceof CallResult.Success<Long>(Long level)) {
                            node.level = level;
                        }
                    });
        }
        return node.level;
    }

    void forgetLevel(Endpoint endpoint) {
        Node node = nodes.get(endpoint);
        if (node != null) {
            node.level = 0;
        }
    }

    void retainNodes(List<Endpoint> endpoints) {
        nodes.keySet().retainAll(endpoints);
    }
}
