package org.signonce.gateway.replication;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.replication.HomeMethods.GatewayStatus;
import org.signonce.gateway.store.PaymentIdStore;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Polls the status of the acquirer's other gateways, which also keeps the connections to them open and spreads a seal. */
final class GatewayMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Applies while the layout is not that of the directory, and to a gateway that is not ready. */
    private static final Duration SHORT_POLL_INTERVAL = Duration.ofMillis(100);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    private final Environment environment;
    private final AcquirerGroups groups;
    private final PaymentIdStore store;
    private final Supplier<GatewayStatus> ownStatus;
    private final Map<Endpoint, Gateway> gatewaysByEndpoint = new HashMap<>();

    private static final class Gateway {
        /** Null if the last call failed. */
        @Nullable
        GatewayStatus status;

        /** Whether the last call found a process of the previous release. */
        boolean isOld;

        /** The last reported group count, which outlasts a failure. It is 0 until this release has answered. */
        int groupCount;

        /** Follows a faster answer at once and a slower one by 1 ms, so that a pause does not count as distance. */
        long roundTripMillis = CALL_TIMEOUT.toMillis();
    }

    GatewayMonitor(
            Environment environment, AcquirerGroups groups, PaymentIdStore store, Supplier<GatewayStatus> ownStatus) {
        this.environment = environment;
        this.groups = groups;
        this.store = store;
        this.ownStatus = ownStatus;
    }

    void start() {
        environment
                .getNetwork()
                .register(HomeMethods.GET_STATUS, (_, _, responder) -> responder.respond(ownStatus.get()));
        for (Endpoint endpoint : groups.listOtherGateways()) {
            Gateway gateway = new Gateway();
            gatewaysByEndpoint.put(endpoint, gateway);
            pollPeriodically(endpoint, gateway);
        }
    }

    /** Returns null if {@code endpoint} has not answered the last call. */
    @Nullable
    GatewayStatus findStatus(Endpoint endpoint) {
        Gateway gateway = gatewaysByEndpoint.get(endpoint);
        return gateway == null ? ownStatus.get() : gateway.status;
    }

    boolean isReady(Endpoint endpoint) {
        GatewayStatus status = findStatus(endpoint);
        return status != null && status.member().isReady();
    }

    boolean isOld(Endpoint endpoint) {
        Gateway gateway = gatewaysByEndpoint.get(endpoint);
        return gateway != null && gateway.isOld;
    }

    boolean isMajorityRunning(List<Endpoint> members) {
        return members.stream()
                        .map(gatewaysByEndpoint::get)
                        .filter(gateway -> gateway == null || gateway.status != null || gateway.isOld)
                        .count()
                > members.size() / 2;
    }

    long getRoundTripMillis(Endpoint endpoint) {
        Gateway gateway = gatewaysByEndpoint.get(endpoint);
        return gateway == null ? 0 : gateway.roundTripMillis;
    }

    /** Returns the highest layout that every gateway has been seen to support, or 0. */
    int getSupportedLayout() {
        return gatewaysByEndpoint.values().stream()
                .mapToInt(gateway -> gateway.groupCount)
                .reduce(groups.getGroupCount(), Math::min);
    }

    /** All other groups together get as many polls as two would. */
    private Duration getPollInterval(Endpoint endpoint) {
        return groups.getGroupCount() <= 3 || groups.getMembership().members().contains(endpoint)
                ? POLL_INTERVAL
                : POLL_INTERVAL.multipliedBy(groups.getGroupCount() - 1L).dividedBy(2);
    }

    private void pollPeriodically(Endpoint endpoint, Gateway gateway) {
        long startMillis = environment.getMonotonicMillis();
        environment.getNetwork().call(endpoint, HomeMethods.GET_STATUS, Empty.INSTANCE, CALL_TIMEOUT, result -> {
            gateway.status = null;
            gateway.isOld =
                    result instanceof CallResult.Failure<?> failure && failure.code() == ErrorCode.UNKNOWN_METHOD;
            if (result instanceof CallResult.Success<GatewayStatus>(GatewayStatus status)) {
                gateway.status = status;
                gateway.groupCount = status.groupCount();
                gateway.roundTripMillis =
                        Math.min(gateway.roundTripMillis + 1, environment.getMonotonicMillis() - startMillis);
                store.raiseSeal(status.member().seal());
            }
            boolean isSteady = store.getLayout() == groups.getGroupCount() && isReady(endpoint);
            environment.schedule(
                    isSteady ? getPollInterval(endpoint) : SHORT_POLL_INTERVAL,
                    () -> pollPeriodically(endpoint, gateway));
        });
    }
}
