package org.signonce.gateway.admission;

import java.util.Map;
import java.util.TreeMap;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Metrics;

/**
 * The gateway's flow control, all of which acts before any signature is verified. It bounds the undecided payments, and holds the
 * {@link CommitteeLoad} of each committee, whose rule decides which of them start.
 */
public final class AdmissionControl {
    private static final int MAX_SUSPECT_PAYMENTS = 32;

    /** A request with less than this share of the deadline is a hedge or a repetition. It can fail at any load, so it causes no advice. */
    private static final double MIN_DEMAND_TIMEOUT_SHARE = 2.0 / 3;

    private final Environment environment;
    private final GatewayConfig config;
    private final Map<Integer, CommitteeLoad> loadsByCommittee = new TreeMap<>();
    private final SuspectClients suspects = new SuspectClients();
    private final ClientLimiter suspectPayments = new ClientLimiter();
    private final ClientLimiter otherPayments = new ClientLimiter();
    private final EventLoopLoad eventLoop;
    private final ReversalWindow reversalWindow = new ReversalWindow();
    private long arrivalCount;

    public AdmissionControl(Environment environment, GatewayConfig config) {
        this.environment = environment;
        this.config = config;
        this.eventLoop = new EventLoopLoad(environment.getMonotonicMillis());
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge("signonce_gateway_payments_in_flight", "Admitted payments.", this::getInFlightCount);
        metrics.registerGauge(
                "signonce_gateway_admit_percent",
                "The share of their taps that terminals are advised to take.",
                this::getAdmitPercent);
    }

    /** Returns the load of a registered committee. Committees share no guarantors, so each has its own capacity. */
    public CommitteeLoad getLoad(int committeeId) {
        return loadsByCommittee.computeIfAbsent(
                committeeId, _ -> new CommitteeLoad(config, eventLoop, environment.getMonotonicMillis()));
    }

    /**
     * Reserves memory for a payment until {@link #free}. It also refuses a request that has waited for half of its timeout, which
     * drains the backlog of a pause.
     */
    public boolean tryAdmit(Permit permit, long nowMillis) {
        arrivalCount++;
        long waitMillis = nowMillis - permit.arrivalMillis;
        eventLoop.recordWait(nowMillis, Math.min(waitMillis, config.deadlineMillis()));
        reversalWindow.recordLoad(nowMillis, eventLoop.isSaturated(nowMillis));
        permit.isSuspect = suspects.contains(permit);
        boolean isAdmitted = !isBacklog(permit.request, waitMillis)
                && (permit.isSuspect
                        ? suspectPayments.tryAcquire(permit, MAX_SUSPECT_PAYMENTS)
                        : otherPayments.tryAcquire(permit, config.maxPaymentsInFlight()));
        // The backlog of a pause says nothing about the present demand.
        permit.countsAsDemand = permit.request.credential() != null
                && (waitMillis < config.deadlineMillis() || !eventLoop.precedesResumption(permit.arrivalMillis))
                && permit.request.timeoutMillis() >= MIN_DEMAND_TIMEOUT_SHARE * config.deadlineMillis();
        if (permit.countsAsDemand) {
            CommitteeLoad load = getLoad(permit);
            load.advisor.recordArrival(
                    nowMillis,
                    permit.getTerminalFingerprint(),
                    permit.followedPercent,
                    load.getAdviceDelayMillis(nowMillis));
        }
        if (!isAdmitted) {
            recordOutcome(permit, PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED));
        }
        return isAdmitted;
    }

    public static boolean isBacklog(PaymentRequest request, long waitMillis) {
        return 2 * waitMillis > request.timeoutMillis();
    }

    /** Notes a quorum of votes, in time or not. */
    public void recordQuorum(Permit permit, long nowMillis) {
        getLoad(permit).recordQuorum(permit, nowMillis);
    }

    /** Notes the outcome that the caller gets. */
    public void recordOutcome(Permit permit, PaymentOutcome outcome) {
        if (permit.countsAsDemand) {
            getLoad(permit).advisor.recordOutcome(permit.getTerminalFingerprint(), outcome);
        }
    }

    /** Frees the capacity of a payment on which no work remains, which may be after its deadline. */
    public void free(Permit permit, PaymentOutcome outcome, long nowMillis) {
        (permit.isSuspect ? suspectPayments : otherPayments).free(permit);
        getLoad(permit).finishPayment(permit, nowMillis);
        suspects.recordOutcome(permit, outcome);
    }

    /** Returns whether payments wait for this process, so that handshakes and reversals should yield to them. */
    public boolean isSaturated() {
        return eventLoop.isSaturated(environment.getMonotonicMillis());
    }

    /** Returns the size of the {@link ReversalWindow}. It admits at least {@code minRatio} reversals for each accepted payment. */
    public int computeReversalLimit(int openCount, double minRatio) {
        return reversalWindow.computeSize(
                environment.getMonotonicMillis(), isSaturated(), openCount, minRatio * getAcceptedPerSecond());
    }

    /** Returns whether payments are short of capacity. */
    public boolean isCongested() {
        long nowMillis = environment.getMonotonicMillis();
        double maxDelayMillis = CommitteeLoad.MAX_QUEUEING_SHARE * config.deadlineMillis();
        return getAdmitPercent() < AdvisedOutcomes.ADMIT_ALL
                || loadsByCommittee.values().stream()
                        .anyMatch(load ->
                                load.isLimiting(nowMillis) || load.getQueueingDelayMillis(nowMillis) > maxDelayMillis);
    }

    /** Returns the highest {@link #getDelayMillis(int)} of any committee. */
    double getMaxDelayMillis() {
        return loadsByCommittee.keySet().stream()
                .mapToDouble(this::getDelayMillis)
                .max()
                .orElse(0);
    }

    /**
     * Returns the delay of payments that other work with the guarantors of {@code committeeId} would add to, or infinity if payments are
     * already held back. A committee that accepts no payments shares only the event loop with the others.
     */
    double getDelayMillis(int committeeId) {
        long nowMillis = environment.getMonotonicMillis();
        if (getAcceptedPerSecond(committeeId) < 1) {
            return eventLoop.isSaturated(nowMillis) && getAcceptedPerSecond() >= 1 ? Double.POSITIVE_INFINITY : 0;
        }
        CommitteeLoad load = getLoad(committeeId);
        return getAdmitPercent() < AdvisedOutcomes.ADMIT_ALL || load.isLimiting(nowMillis)
                ? Double.POSITIVE_INFINITY
                : Math.max(load.getQueueingDelayMillis(nowMillis), load.getMeanVoteDelayMillis(nowMillis));
    }

    public int getInFlightCount() {
        return suspectPayments.getTotalCount() + otherPayments.getTotalCount();
    }

    /**
     * Returns the advice of the least loaded committee. A terminal must refuse before it knows the wallet, and the outage of
     * one committee must not stop the wallets of the others.
     */
    public int getAdmitPercent() {
        long nowMillis = environment.getMonotonicMillis();
        int admitPercent = 0;
        for (CommitteeLoad load : loadsByCommittee.values()) {
            if (load.advisor.isActive(nowMillis)) {
                admitPercent = Math.max(admitPercent, load.advisor.getAdmitPercent());
            }
        }
        return admitPercent == 0 ? AdvisedOutcomes.ADMIT_ALL : admitPercent;
    }

    /** Returns whether terminals are being advised, and would absorb a further loss of capacity. */
    boolean canLowerAdvice() {
        return getAdmitPercent() < AdvisedOutcomes.ADMIT_ALL
                && loadsByCommittee.values().stream().anyMatch(load -> load.advisor.canLowerShare());
    }

    /** Returns how many payments have arrived since the start, admitted or not. */
    long getArrivalCount() {
        return arrivalCount;
    }

    double getAcceptedPerSecond() {
        return loadsByCommittee.keySet().stream()
                .mapToDouble(this::getAcceptedPerSecond)
                .sum();
    }

    double getAcceptedPerSecond(int committeeId) {
        CommitteeLoad load = loadsByCommittee.get(committeeId);
        return load != null && load.advisor.isActive(environment.getMonotonicMillis())
                ? load.advisor.getAcceptedPerSecond()
                : 0;
    }

    private CommitteeLoad getLoad(Permit permit) {
        return getLoad(permit.request.payment().spend().committeeId());
    }
}
