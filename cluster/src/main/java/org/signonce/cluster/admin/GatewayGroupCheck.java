package org.signonce.cluster.admin;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.gateway.replication.HomeMethods;
import org.signonce.gateway.replication.HomeMethods.GatewayStatus;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Compares a cluster directory with the running gateways. An outdated one would give a new group the index of an existing one. */
public final class GatewayGroupCheck {
    private GatewayGroupCheck() {}

    /** Throws unless a gateway answers, and each one that answers runs with as many groups as {@code deployment} has. */
    public static void requireCurrentGroupCount(Deployment deployment) {
        List<NodeSpec> gateways = deployment.listNodes(Role.GATEWAY);
        Map<Endpoint, CallResult<GatewayStatus>> results;
        try (var session = new AdminSession(deployment, Deployment.ACQUIRER_ORGANIZATION, Duration.ZERO, _ -> {})) {
            results = session.callNodes(
                    gateways.stream().map(NodeSpec::toEndpoint).toList(), HomeMethods.GET_STATUS, Empty.INSTANCE);
        }
        int expectedCount = deployment.countGatewayGroups();
        boolean hasAnswer = false;
        String lastFailure = "";
        for (NodeSpec gateway : gateways) {
            CallResult<GatewayStatus> result = results.get(gateway.toEndpoint());
            if (result instanceof CallResult.Success<GatewayStatus>(GatewayStatus status)) {
                requireGroupCount(gateway, status.groupCount(), expectedCount);
                hasAnswer = true;
            } else if (result instanceof CallResult.Failure<GatewayStatus> failure) {
                lastFailure = gateway.name() + ": " + failure.message();
            }
        }
        if (!hasAnswer) {
            throw new CallFailedException(
                    ErrorCode.UNAVAILABLE,
                    "nothing was changed, because no gateway answers (%s); start the gateways on this release"
                            .formatted(lastFailure));
        }
    }

    private static void requireGroupCount(NodeSpec gateway, int groupCount, int expectedCount) {
        if (groupCount != expectedCount) {
            throw new CallFailedException(
                    ErrorCode.FAILED_PRECONDITION,
                    "nothing was changed, because the gateway group count is %d at %s and %d in the cluster directory; %s"
                            .formatted(
                                    groupCount,
                                    gateway.name(),
                                    expectedCount,
                                    groupCount > expectedCount
                                            ? "use the newest cluster directory"
                                            : "first restart each gateway with the current network.json"));
        }
    }
}
