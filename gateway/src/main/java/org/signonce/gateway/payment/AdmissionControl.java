package org.signonce.gateway.payment;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Metrics;

/**
 * The gateway's flow control, all of which acts before any signature is verified. It bounds the undecided payments,
 * passes them through the {@link PaymentQueue} of their committee, and advises terminals how much to send.
 */
public final class AdmissionControl {
    /** The share of its timeout that a request may spend in this machine's sockets and task queues. */
    private static final double MAX_WAIT_SHARE = 0.5;

    /** The same just after a refusal, so that a standing queue leaves a payment most of its time. */
    private static final double OVERLOADED_WAIT_SHARE = 0.17;

    /** The same during a recovery. A payment waits in the event loop at each step, and would otherwise time out. */
    private static final double RECOVERY_WAIT_SHARE = 0.07;

    /** Bounds the share of the time in which repeated stalls hold back reversals and apply the shortest wait. */
    private static final long MIN_RECOVERY_GAP_MILLIS = 10_000;

    /** Other work yields once the mean of that wait exceeds this share of the deadline, before any payment fails. */
    private static final double CONGESTED_WAIT_SHARE = 0.05;

    /** Other work stops growing once queues add this share of the deadline to the latency of accepted payments. */
    private static final double MAX_DELAY_SHARE = 0.15;

    /** A wait that lasts this long without failing a payment is no shortage of capacity, and other work stops yielding to it. */
    private static final long MAX_HARMLESS_WAIT_MILLIS = 2_000;

    private static final double WAIT_GAIN = 0.1;
    private static final long MEMORY_MILLIS = 100;
    private static final int MAX_SUSPECT_PAYMENTS = 32;

    private final Environment environment;
    private final GatewayConfig config;
    private final Map<Integer, CommitteeLoad> loadsByCommittee = new TreeMap<>();
    private final SuspectClients suspects = new SuspectClients();
    private final ClientLimiter suspectPayments = new ClientLimiter();
    private final ClientLimiter otherPayments = new ClientLimiter();
    private double meanWaitMillis;
    private double meanDelayMillis;
    private long delayedUntilMillis = Long.MIN_VALUE;
    private long queuedUntilMillis = Long.MIN_VALUE;
    private long yieldingUntilMillis = Long.MIN_VALUE;
    private long refusingUntilMillis = Long.MIN_VALUE;
    private long failingUntilMillis = Long.MIN_VALUE;
    private long recoveringUntilMillis = Long.MIN_VALUE;

    /**
     * The capacity of one admitted payment.
     *
     * @param isSuspect whether the client was one of the {@link SuspectClients} at admission
     */
    record Permit(PaymentRequest request, PaymentOrigin origin, long startMillis, boolean isSuspect) {}

    /** Committees share no guarantors, so each has its own capacity. */
    private record CommitteeLoad(PaymentQueue queue, LoadAdvisor advisor, QueueingDelayMeter delayMeter) {}

    public AdmissionControl(Environment environment, GatewayConfig config) {
        this.environment = environment;
        this.config = config;
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge("signonce_gateway_payments_in_flight", "Admitted payments.", this::getInFlightCount);
        metrics.registerGauge(
                "signonce_gateway_admit_percent",
                "The share of their taps that terminals are advised to take.",
                this::getAdmitPercent);
    }

    /** Returns whether payments are short of capacity, so that other work should yield. */
    public boolean isCongested() {
        return environment.getMonotonicMillis() < Math.min(queuedUntilMillis, yieldingUntilMillis)
                || loadsByCommittee.values().stream().anyMatch(load -> load.queue.isLimiting())
                || getAdmitPercent() < AdvisedOutcomes.ADMIT_ALL;
    }

    /** Returns whether payments are failing in the first seconds after a backlog, before any advice applies. */
    public boolean isRecovering() {
        return environment.getMonotonicMillis() < Math.min(recoveringUntilMillis, failingUntilMillis) && isCongested();
    }

    /** Returns whether payments have become slower, which precedes {@link #isCongested}. */
    public boolean hasQueueingDelay() {
        return environment.getMonotonicMillis() < delayedUntilMillis;
    }

    public int getMinWindowSize() {
        return config.minPaymentsInFlight();
    }

    public int getInFlightCount() {
        return suspectPayments.getTotalCount() + otherPayments.getTotalCount();
    }

    /**
     * Returns the advice of the least loaded committee. A terminal must refuse before it knows the wallet, and the outage of
     * one committee must not stop the wallets of the others.
     */
    int getAdmitPercent() {
        long nowMillis = environment.getMonotonicMillis();
        int admitPercent = 0;
        for (CommitteeLoad load : loadsByCommittee.values()) {
            if (load.advisor.isActive(nowMillis)) {
                admitPercent = Math.max(admitPercent, load.advisor.getAdmitPercent());
            }
        }
        return admitPercent == 0 ? AdvisedOutcomes.ADMIT_ALL : admitPercent;
    }

    /**
     * Reserves capacity until {@link #release}, or returns null. */
    @Nullable
    Permit tryAdmit(PaymentRequest request, PaymentOrigin origin, long nowMillis) {
        Permit permit = new Permit(request, origin, nowMillis, suspects.contains(request, origin.connectionId()));
        long waitMillis = nowMillis - origin.getArrivalMillis();
        meanWaitMillis += WAIT_GAIN * (waitMillis - meanWaitMillis);
        if (meanWaitMillis > CONGESTED_WAIT_SHARE * config.deadlineMillis()) {
            if (nowMillis > queuedUntilMillis + MAX_HARMLESS_WAIT_MILLIS) {
                yieldingUntilMillis = nowMillis + MAX_HARMLESS_WAIT_MILLIS;
            }
            queuedUntilMillis = nowMillis + MEMORY_MILLIS;
        }
        if (waitMillis > MAX_WAIT_SHARE * Math.max(config.deadlineMillis(), request.timeoutMillis())
                && nowMillis > recoveringUntilMillis + MIN_RECOVERY_GAP_MILLIS) {
            recoveringUntilMillis = nowMillis + LoadAdvisor.RESUMPTION_MILLIS;
        }
        boolean isAdmitted = waitMillis <= getMaxWaitShare(nowMillis) * request.timeoutMillis()
                && (permit.isSuspect
                        ? suspectPayments.tryAcquire(permit, MAX_SUSPECT_PAYMENTS)
                        : otherPayments.tryAcquire(permit, config.maxPaymentsInFlight()));
        // Older requests are the backlog of a pause, which says nothing about the present capacity.
        if (!isAdmitted && waitMillis < config.deadlineMillis()) {
            recordOutcome(permit, PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED), nowMillis);
        }
        return isAdmitted ? permit : null;
    }

    private double getMaxWaitShare(long nowMillis) {
        if (nowMillis >= refusingUntilMillis) {
            return MAX_WAIT_SHARE;
        }
        return nowMillis < recoveringUntilMillis ? RECOVERY_WAIT_SHARE : OVERLOADED_WAIT_SHARE;
    }

    /** Queues an attempt, whose committee must be registered. {@code listener} is the same in every call. */
    void queueAttempt(PaymentAttempt attempt, PaymentQueue.Listener listener) {
        CommitteeLoad load = loadsByCommittee.computeIfAbsent(
                attempt.getPayment().spend().committeeId(),
                _ -> new CommitteeLoad(
                        new PaymentQueue(environment, config, listener),
                        new LoadAdvisor(environment.getMonotonicMillis()),
                        new QueueingDelayMeter()));
        load.advisor.recordAdmission();
        load.queue.addAttempt(attempt);
    }

    /** Notes the outcome that the caller gets. */
    void recordOutcome(Permit permit, PaymentOutcome outcome, long nowMillis) {
        PaymentRequest request = permit.request;
        // A late retry or hedge fails for its own lack of time, which says nothing about the capacity.
        if (!outcome.isAccepted() && 2 * request.timeoutMillis() < config.deadlineMillis()) {
            return;
        }
        if (outcome.indicatesOverload()) {
            failingUntilMillis = nowMillis + MEMORY_MILLIS;
            yieldingUntilMillis = nowMillis + MAX_HARMLESS_WAIT_MILLIS;
        }
        if (outcome.refusal() == RefusalCode.OVERLOADED) {
            refusingUntilMillis = nowMillis + MEMORY_MILLIS;
        }
        GatewayCredential credential = request.credential();
        CommitteeLoad load = loadsByCommittee.get(request.payment().spend().committeeId());
        if (load != null && outcome.isAccepted()) {
            long delayMillis = load.delayMeter.measureDelayMillis(nowMillis, nowMillis - permit.startMillis);
            meanDelayMillis += WAIT_GAIN * (delayMillis - meanDelayMillis);
            if (meanDelayMillis > MAX_DELAY_SHARE * config.deadlineMillis()) {
                delayedUntilMillis = nowMillis + MEMORY_MILLIS;
            }
        }
        if (credential != null && load != null && (outcome.isAccepted() || outcome.indicatesOverload())) {
            load.advisor.recordOutcome(nowMillis, credential.token().word0(), permit.origin.followedPercent(), outcome);
        }
    }

    /** Frees the capacity of a payment on which no work remains, which may be after its deadline. */
    void release(Permit permit, PaymentOutcome outcome) {
        (permit.isSuspect ? suspectPayments : otherPayments).release(permit);
        suspects.recordOutcome(permit.request, permit.origin.connectionId(), outcome);
    }
}
