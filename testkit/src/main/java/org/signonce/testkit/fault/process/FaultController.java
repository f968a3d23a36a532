package org.signonce.testkit.fault.process;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.testkit.workload.FaultSpec.Action;
import org.signonce.testkit.workload.FaultType;

/**
 * Injects faults into nodes that run {@link FaultyNodeMain}. A restart clears a node's faults. The methods are
 * thread-safe and block, and they throw {@link CallFailedException} if the node does not answer.
 */
public final class FaultController implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Deployment deployment;
    private final Map<String, ProductionEnvironment> environmentsByOrganization = new ConcurrentHashMap<>();

    public FaultController(Deployment deployment) {
        this.deployment = deployment;
    }

    /** Starts a fault whose type {@linkplain FaultType#needsWrappedNode needs the wrapper}. */
    public void applyFault(Action action, NodeSpec node) {
        switch (action.type()) {
            case POWER_LOSS -> losePower(node);
            case PARTITION -> setIsolated(node, true);
            case FULL_DISK -> setDiskFull(node, true);
            case SLOW_DISK -> setSyncDelay(node, Duration.ofMillis(action.amountMillis()));
            case CLOCK_STEP -> stepWallClock(node, Duration.ofMillis(action.amountMillis()));
            default -> throw new IllegalArgumentException(action.type() + " is not applied inside a node");
        }
    }

    /** Ends a fault of {@link #applyFault}, unless that takes a restart. */
    public void undoFault(Action action, NodeSpec node) {
        if (action.type() == FaultType.PARTITION) {
            setIsolated(node, false);
        } else if (action.type() == FaultType.SLOW_DISK) {
            setSyncDelay(node, Duration.ZERO);
        } else if (action.type() == FaultType.CLOCK_STEP && action.durationMillis() > 0) {
            stepWallClock(node, Duration.ofMillis(-action.amountMillis()));
        }
    }

    /** Drops all RPC traffic from and to the node. Its HTTP ports and shard map consensus stay reachable. */
    public void setIsolated(NodeSpec node, boolean isIsolated) {
        callNode(node, FaultMethods.SET_ISOLATED, isIsolated).getOrThrow();
    }

    public void setLink(NodeSpec node, LinkConditions link) {
        callNode(node, FaultMethods.SET_LINK, link).getOrThrow();
    }

    /** Fails every write to a log or snapshot, so the node halts at its next one. */
    public void setDiskFull(NodeSpec node, boolean isFull) {
        callNode(node, FaultMethods.SET_DISK_FULL, isFull).getOrThrow();
    }

    public void setSyncDelay(NodeSpec node, Duration delay) {
        callNode(node, FaultMethods.SET_SYNC_DELAY, delay.toMillis()).getOrThrow();
    }

    /** Adds {@code step}, which may be negative, to the node's wall clock. */
    public void stepWallClock(NodeSpec node, Duration step) {
        callNode(node, FaultMethods.STEP_WALL_CLOCK, step.toMillis()).getOrThrow();
    }

    /** Undoes the node's unsynced log and snapshot writes and ends its process. The caller waits for the exit. */
    public void losePower(NodeSpec node) {
        // The process never answers, so this call first proves that it is reachable.
        stepWallClock(node, Duration.ZERO);
        if (callNode(node, FaultMethods.LOSE_POWER, Empty.INSTANCE) instanceof CallResult.Failure<?> failure
                && failure.code() != ErrorCode.UNAVAILABLE) {
            throw new CallFailedException(failure.code(), failure.message());
        }
    }

    private <Q> CallResult<Empty> callNode(NodeSpec node, Method<Q, Empty> method, Q request) {
        ProductionEnvironment environment = environmentsByOrganization.computeIfAbsent(
                node.organization(),
                organization -> ProductionEnvironment.builder("faults", deployment.readNetworkDirectory())
                        .setIdentity(deployment.readAdminIdentity(organization))
                        .build());
        Endpoint endpoint = new Endpoint(node.organization(), node.host(), node.port());
        return environment.await(
                callback -> environment.getNetwork().call(endpoint, method, request, TIMEOUT, callback));
    }

    @Override
    public void close() {
        environmentsByOrganization.values().forEach(ProductionEnvironment::close);
    }
}
