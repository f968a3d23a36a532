package org.signonce.gateway.admission;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleBiFunction;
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
        long waitMillis = nowMillis - permit.arrivalMillis;
        eventLoop.recordWait(nowMillis, Math.min(waitMillis, config.deadlineMillis()));
        permit.isSuspect = suspects.contains(permit);
        boolean isAdmitted = !isBacklog(permit.request, waitMillis)
                && (permit.isSuspect
                        ? suspectPayments.tryAcquire(permit, MAX_SUSPECT_PAYMENTS)
                        : otherPayments.tryAcquire(permit, config.maxPaymentsInFlight()));
        // Without advice, older requests are the backlog of a pause, which says nothing about the present demand.
        permit.countsAsDemand = permit.request.credential() != null
                && (waitMillis < config.deadlineMillis() || getAdmitPercent() < AdvisedOutcomes.ADMIT_ALL)
                && permit.request.timeoutMillis() >= MIN_DEMAND_TIMEOUT_SHARE * config.deadlineMillis();
        if (permit.countsAsDemand) {
            CommitteeLoad load = getLoad(permit);
            load.advisor.recordArrival(
                    nowMillis,
                    permit.getTerminalFingerprint(),
                    permit.followedPercent,
                    load.getQueueingDelayMillis(nowMillis));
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

    /** Returns whether payments are short of capacity. */
    public boolean isCongested() {
        return isCongested(
                CommitteeLoad.MAX_QUEUEING_SHARE * config.deadlineMillis(), CommitteeLoad::getQueueingDelayMillis);
    }

    /** Returns whether work that can wait should yield to payments. It does so earlier, because that fails nothing. */
    boolean isCongested(double maxDelayMillis) {
        return isCongested(
                maxDelayMillis,
                (load, nowMillis) ->
                        Math.max(load.getQueueingDelayMillis(nowMillis), load.getMeanVoteDelayMillis(nowMillis)));
    }

    private boolean isCongested(double maxDelayMillis, ToDoubleBiFunction<CommitteeLoad, Long> getDelayMillis) {
        long nowMillis = environment.getMonotonicMillis();
        return getAdmitPercent() < AdvisedOutcomes.ADMIT_ALL
                || loadsByCommittee.values().stream()
                        .anyMatch(load -> load.isLimiting(nowMillis)
                                || getDelayMillis.applyAsDouble(load, nowMillis) > maxDelayMillis);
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

    double getAcceptedPerSecond() {
        long nowMillis = environment.getMonotonicMillis();
        return loadsByCommittee.values().stream()
                .filter(load -> load.advisor.isActive(nowMillis))
                .mapToDouble(load -> load.advisor.getAcceptedPerSecond())
                .sum();
    }

    private CommitteeLoad getLoad(Permit permit) {
        return getLoad(permit.request.payment().spend().committeeId());
    }
}
