package org.signonce.gateway.payment;

import java.util.Map;
import java.util.TreeMap;
import org.signonce.gateway.GatewayConfig;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Metrics;

/**
 * Decides, before any signature is verified, whether there is capacity for a payment.
 *
 * <p>A merchant is one client. Callers without a credential are together one client, within which each connection gets
 * a fair share, because such a caller can open any number of connections.
 */
public final class AdmissionControl {
    private static final String ANONYMOUS_CLIENT = "anonymous";
    private static final long CONGESTION_MEMORY_MILLIS = 300;

    private final Environment environment;
    private final GatewayConfig config;
    private final Map<Integer, CommitteeLoad> loadsByCommittee = new TreeMap<>();
    private int inFlightCount;
    private long congestedUntilMillis = Long.MIN_VALUE;

    /** Committees share no guarantors, so each has its own limit. */
    private record CommitteeLoad(
            AdaptiveLimit limit, FairShareLimiter<Object> clients, FairShareLimiter<Long> anonymousConnections) {}

    public AdmissionControl(Environment environment, GatewayConfig config) {
        this.environment = environment;
        this.config = config;
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge("signonce_gateway_payments_in_flight", "Admitted payments.", () -> inFlightCount);
        metrics.registerGauge(
                "signonce_gateway_payment_limit",
                "The lowest adaptive limit on payments in flight, over all committees.",
                () -> loadsByCommittee.values().stream()
                        .mapToInt(load -> load.limit.getLimit(environment.getMonotonicMillis()))
                        .min()
                        .orElse(config.maxPaymentsInFlight()));
    }

    /** Returns whether payments are short of capacity, so that other work should yield. */
    public boolean isCongested() {
        return environment.getMonotonicMillis() < congestedUntilMillis;
    }

    public int getInFlightCount() {
        return inFlightCount;
    }

    /** Reserves capacity until {@link #release}. The committee of the payment must be registered. */
    boolean tryAdmit(PaymentRequest request, long connectionId, long nowMillis) {
        CommitteeLoad load = getLoad(request);
        int unusedCount = config.maxPaymentsInFlight() - inFlightCount;
        int limit = Math.min(load.limit.getLimit(nowMillis), load.clients.getTotalCount() + unusedCount);
        boolean isAnonymous = request.credential() == null;
        if (isAnonymous && !load.anonymousConnections.tryAcquire(connectionId, Math.ceilDiv(limit, 2))) {
            return false;
        }
        if (load.clients.tryAcquire(getClient(request), limit)) {
            inFlightCount++;
            return true;
        }
        if (isAnonymous) {
            load.anonymousConnections.release(connectionId);
        }
        load.limit.recordRefusal(nowMillis);
        congestedUntilMillis = nowMillis + CONGESTION_MEMORY_MILLIS;
        return false;
    }

    /** Frees the capacity of a payment on which no work remains, which may be after its deadline. */
    void release(PaymentRequest request, long connectionId, boolean isCertified) {
        CommitteeLoad load = getLoad(request);
        if (isCertified) {
            load.limit.recordCompletion();
        }
        load.clients.release(getClient(request));
        if (request.credential() == null) {
            load.anonymousConnections.release(connectionId);
        }
        inFlightCount--;
    }

    void recordLatency(PaymentRequest request, long nowMillis, long latencyMillis, boolean isTimedOut) {
        CommitteeLoad load = getLoad(request);
        load.limit.recordLatency(nowMillis, latencyMillis, request.timeoutMillis(), isTimedOut);
        if (load.limit.isCongested()) {
            congestedUntilMillis = nowMillis + CONGESTION_MEMORY_MILLIS;
        }
    }

    private static Object getClient(PaymentRequest request) {
        GatewayCredential credential = request.credential();
        return credential == null ? ANONYMOUS_CLIENT : credential.merchant();
    }

    private CommitteeLoad getLoad(PaymentRequest request) {
        return loadsByCommittee.computeIfAbsent(
                request.payment().spend().committeeId(),
                _ -> new CommitteeLoad(
                        new AdaptiveLimit(config, environment.getMonotonicMillis()),
                        new FairShareLimiter<>(),
                        new FairShareLimiter<>()));
    }
}
