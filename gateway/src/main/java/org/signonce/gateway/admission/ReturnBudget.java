package org.signonce.gateway.admission;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.runtime.Environment;

/**
 * The rate at which a gateway works on failed taps. Their deadline is seconds away, so they use the capacity that payments leave. While
 * payments leave none, they get a reserved share of it, which grows as the oldest of them nears that deadline.
 *
 * <p>Refusing a payment only adds a return, so returns take more than {@link #MAX_RESERVED_RATIO} only through the advice. See journal/decisions/admission-rule.md.
 */
public final class ReturnBudget {
    /** A failed tap's money is back within two batches, or within this time if they are shorter. */
    private static final long MIN_DEADLINE_MILLIS = 15_000;

    /** Returns for each accepted payment. */
    private static final double MIN_RESERVED_RATIO = 1.0 / 32;

    private static final double MAX_RESERVED_RATIO = 0.5;

    /** Added near the deadline while the advice can still fall, because a tap that its terminal refuses needs no return. */
    private static final double MAX_ADVISED_RATIO = 2;

    /** The reserved ratio grows linearly while the oldest due return is between these shares of its deadline. */
    private static final double GROWTH_START_SHARE = 0.15;

    private static final double GROWTH_END_SHARE = 0.65;

    /** The rounds of returns that have missed their deadline may build this many times the usual queue. */
    private static final int LATE_TARGET_FACTOR = 5;

    private static final double INITIAL_SPARE_RATE = 400;
    private static final double MIN_SPARE_RATE = 20;
    private static final double MAX_SPARE_RATE = 20_000;

    /** Without any queueing delay, a fully used spare rate grows by this multiple of itself per second. */
    private static final double GROWTH_PER_SECOND = 1.5;

    private final Environment environment;
    private final AdmissionControl admission;
    private final double maxQueueingMillis;
    private final long deadlineMillis;
    private final Map<Integer, LatencyFloor> floorsByCommittee = new HashMap<>();
    private double spareRate = INITIAL_SPARE_RATE;
    private boolean isAcquirerCongested;
    private boolean isLate;

    /** From 0 to 1. */
    private double urgency;

    public ReturnBudget(
            Environment environment, GatewayConfig config, AdmissionControl admission, long ledgerBatchMillis) {
        this.environment = environment;
        this.admission = admission;
        this.maxQueueingMillis = CommitteeLoad.MAX_QUEUEING_SHARE * config.deadlineMillis();
        this.deadlineMillis = Math.max(MIN_DEADLINE_MILLIS, 2 * ledgerBatchMillis);
    }

    /**
     * Takes the ledger's view of all gateways of the acquirer.
     *
     * @param backlogMillis for how long the oldest voided spend has been due
     */
    public void updateBacklog(long backlogMillis, boolean isAnyGatewayCongested) {
        double elapsedShare = (double) backlogMillis / deadlineMillis;
        isLate = elapsedShare >= 1;
        urgency = Math.clamp((elapsedShare - GROWTH_START_SHARE) / (GROWTH_END_SHARE - GROWTH_START_SHARE), 0, 1);
        isAcquirerCongested = isAnyGatewayCongested;
    }

    /** Returns whether returns must yield to this gateway's payments. That cannot help if none is accepted. */
    public boolean isCongested() {
        return admission.isCongested(getTargetDelayMillis()) && admission.getAcceptedPerSecond() >= 1;
    }

    /** Returns whether the backlog is old enough for the reserved share to grow. */
    public boolean isOverdue() {
        return urgency > 0;
    }

    /** Returns how many spends may start in {@code interval}. A fraction is rounded at random. */
    public int computeCount(Duration interval) {
        double ratio = MIN_RESERVED_RATIO + urgency * (MAX_RESERVED_RATIO - MIN_RESERVED_RATIO);
        if (admission.canLowerAdvice()) {
            ratio += urgency * urgency * urgency * MAX_ADVISED_RATIO;
        }
        double rate = ratio * admission.getAcceptedPerSecond();
        if (isAcquirerCongested || isCongested()) {
            spareRate = Math.max(MIN_SPARE_RATE, rate);
        } else {
            // No queue of their own holds late returns back further than this while no payment suffers.
            spareRate = Math.max(spareRate, isLate ? INITIAL_SPARE_RATE : 0);
            rate = Math.max(rate, spareRate);
        }
        return (int) (rate * interval.toNanos() / 1e9 + environment.getRandom().nextDouble());
    }

    /** Adapts the spare rate to the time in which a quorum answered a round of {@code spendCount} returns. */
    public void recordRound(int committeeId, int spendCount, long latencyMillis) {
        LatencyFloor floor = floorsByCommittee.computeIfAbsent(committeeId, _ -> new LatencyFloor());
        floor.recordLatency(environment.getMonotonicMillis(), latencyMillis);
        long delayMillis = latencyMillis - floor.getMillis();
        double headroom = Math.max(
                -3, 1 - delayMillis / (isLate ? LATE_TARGET_FACTOR * maxQueueingMillis : getTargetDelayMillis()));
        spareRate = Math.clamp(spareRate + GROWTH_PER_SECOND * headroom * spendCount, MIN_SPARE_RATE, MAX_SPARE_RATE);
    }

    /** Notes a round that the ledger or a quorum has not answered. */
    public void recordFailedRound() {
        spareRate = Math.min(spareRate, INITIAL_SPARE_RATE);
    }

    /** The noise of a slow machine must not keep urgent returns at the least rate. */
    private double getTargetDelayMillis() {
        return maxQueueingMillis * (1 + urgency / 2);
    }
}
