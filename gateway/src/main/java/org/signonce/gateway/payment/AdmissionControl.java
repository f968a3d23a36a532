package org.signonce.gateway.payment;

import java.util.Map;
import java.util.TreeMap;
import org.signonce.gateway.GatewayConfig;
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

    /** Reserves capacity until {@link #release}. The committee of the payment must be registered. */
    boolean tryAdmit(PaymentAttempt attempt) {
        attempt.isSuspect = suspects.contains(attempt);
        if (attempt.isSuspect && !suspectLimiter.tryAcquire(getClient(attempt.request), MAX_SUSPECT_PAYMENTS)) {
            return false;
        }
        if (tryAcquireSlot(attempt.request, attempt.connectionId, attempt.startMillis)) {
            inFlightCount++;
            return true;
        }
        releaseSuspect(attempt);
        return false;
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
    void release(PaymentAttempt attempt, PaymentOutcome outcome, long nowMillis) {
        PaymentRequest request = attempt.request;
        CommitteeLoad load = getLoad(request);
        if (attempt.getCertificate() != null) {
            load.limit.recordCompletion(nowMillis, nowMillis - attempt.startMillis, request.timeoutMillis());
            updateCongestion(load, nowMillis);
        }
        load.clients.release(getClient(request));
        if (request.credential() == null) {
            load.anonymousConnections.release(attempt.connectionId);
        }
        releaseSuspect(attempt);
        suspects.recordOutcome(attempt, outcome);
        inFlightCount--;
    }

    /** Notes that a payment reached its deadline, while the work on it may continue. */
    void recordTimeout(PaymentAttempt attempt, long nowMillis) {
        CommitteeLoad load = getLoad(attempt.request);
        load.limit.recordTimeout(nowMillis, attempt.request.timeoutMillis());
        updateCongestion(load, nowMillis);
    }

    private void updateCongestion(CommitteeLoad load, long nowMillis) {
        if (load.limit.isCongested()) {
            congestedUntilMillis = nowMillis + CONGESTION_MEMORY_MILLIS;
        }
    }

    private void releaseSuspect(PaymentAttempt attempt) {
        if (attempt.isSuspect) {
            suspectLimiter.release(getClient(attempt.request));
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
