package org.signonce.gateway.payment;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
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
    private static final int MAX_SUSPECT_PAYMENTS = 32;

    private final Environment environment;
    private final GatewayConfig config;
    private final Map<Integer, CommitteeLoad> loadsByCommittee = new TreeMap<>();
    private final SuspectClients suspects = new SuspectClients();
    private final FairShareLimiter<Object> suspectLimiter = new FairShareLimiter<>();
    private int inFlightCount;
    private long congestedUntilMillis = Long.MIN_VALUE;
    private long refusingUntilMillis = Long.MIN_VALUE;

    /**
     * The capacity of one admitted payment.
     *
     * @param isSuspect whether the client was one of the {@link SuspectClients} at admission
     */
    record Permit(PaymentRequest request, long connectionId, long startMillis, boolean isSuspect) {}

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

    /** Returns whether the congestion is such that payments are refused, and not only slow. */
    public boolean isRefusing() {
        return environment.getMonotonicMillis() < refusingUntilMillis;
    }

    public int getInFlightCount() {
        return inFlightCount;
    }

    /** Reserves capacity until {@link #release}, or returns null. The committee of the payment must be registered. */
    @Nullable
    Permit tryAdmit(PaymentRequest request, long connectionId, long nowMillis) {
        Permit permit = new Permit(request, connectionId, nowMillis, suspects.contains(request, connectionId));
        if (permit.isSuspect && !suspectLimiter.tryAcquire(getClient(request), MAX_SUSPECT_PAYMENTS)) {
            return null;
        }
        if (tryAcquireSlot(request, connectionId, nowMillis)) {
            inFlightCount++;
            return permit;
        }
        releaseSuspect(permit);
        return null;
    }

    private boolean tryAcquireSlot(PaymentRequest request, long connectionId, long nowMillis) {
        CommitteeLoad load = getLoad(request);
        if (load.limit.isTimeoutTooShort(nowMillis, request.timeoutMillis())) {
            return false;
        }
        int unusedCount = config.maxPaymentsInFlight() - inFlightCount;
        int limit = Math.min(load.limit.getLimit(nowMillis), load.clients.getTotalCount() + unusedCount);
        boolean isAnonymous = request.credential() == null;
        if (isAnonymous && !load.anonymousConnections.tryAcquire(connectionId, Math.ceilDiv(limit, 2))) {
            return false;
        }
        if (load.clients.tryAcquire(getClient(request), limit)) {
            return true;
        }
        if (isAnonymous) {
            load.anonymousConnections.release(connectionId);
        }
        load.limit.recordRefusal(nowMillis);
        congestedUntilMillis = nowMillis + CONGESTION_MEMORY_MILLIS;
        refusingUntilMillis = congestedUntilMillis;
        return false;
    }

    /** Frees the capacity of a payment on which no work remains, which may be after its deadline. */
    void release(Permit permit, PaymentOutcome outcome, boolean isCertified, long nowMillis) {
        PaymentRequest request = permit.request;
        CommitteeLoad load = getLoad(request);
        if (isCertified) {
            load.limit.recordCompletion(nowMillis, nowMillis - permit.startMillis, request.timeoutMillis());
            updateCongestion(load, nowMillis);
        }
        load.clients.release(getClient(request));
        if (request.credential() == null) {
            load.anonymousConnections.release(permit.connectionId);
        }
        releaseSuspect(permit);
        suspects.recordOutcome(request, permit.connectionId, outcome);
        inFlightCount--;
    }

    /** Notes that a payment reached its deadline, while the work on it may continue. */
    void recordTimeout(Permit permit, long nowMillis) {
        CommitteeLoad load = getLoad(permit.request);
        load.limit.recordTimeout(nowMillis, permit.request.timeoutMillis());
        updateCongestion(load, nowMillis);
    }

    private void updateCongestion(CommitteeLoad load, long nowMillis) {
        if (load.limit.isCongested()) {
            congestedUntilMillis = nowMillis + CONGESTION_MEMORY_MILLIS;
        }
    }

    private void releaseSuspect(Permit permit) {
        if (permit.isSuspect) {
            suspectLimiter.release(getClient(permit.request));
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
