package org.signonce.gateway.admission;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.api.ledger.ReturnTiming;
import org.signonce.runtime.Environment;

/**
 * The rate at which a gateway works on failed taps. Their deadline is seconds away, so they use the capacity that payments leave. While
 * payments leave none, they get a reserved share of it, which grows as the oldest of them nears that deadline.
 *
 * <p>Refusing a payment only adds a return, so returns take more than {@link #MAX_RESERVED_RATIO} only through the advice, or once they are
 * overdue. From then on they take the rate that their deadline requires, as long as their rounds do not time out, and all spare capacity. See journal/decisions/cost-of-a-failed-tap.md.
 */
public final class ReturnBudget {
    /** Returns for each accepted payment. */
    private static final double MIN_RESERVED_RATIO = 1.0 / 32;

    private static final double MAX_RESERVED_RATIO = 0.5;

    /** Added near the deadline while the advice can still fall, because a tap that its terminal refuses needs no return. */
    private static final double MAX_ADVISED_RATIO = 2;

    /** The reserved ratio grows linearly for this long, from the time at which returns become urgent. */
    private static final double GROWTH_MILLIS = 7_500;

    /** The latency that rounds may reach once returns are overdue. It exceeds the noise of starved hosts, and is half of their timeout. */
    private static final double MAX_LATENCY_MILLIS = 1_000;

    /** The spends that await votes are at most the spare rate's of this time. Latency is a late signal, and this stops the rate at once. */
    private static final double WINDOW_SECONDS = 0.5;

    /** With more voided spends than this for each accepted payment, there is little to yield to, and returns are overdue sooner. */
    private static final double MAX_VOIDED_RATIO = 9;

    private static final double VOIDED_MEMORY_MILLIS = 500;
    private static final double BACKOFF_HEADROOM = -0.5;
    private static final long MIN_DRAIN_MILLIS = 1_000;
    private static final double INITIAL_SPARE_RATE = 400;
    private static final double MIN_SPARE_RATE = 20;
    private static final double MAX_SPARE_RATE = 20_000;

    /** Without any queueing delay, a fully used spare rate grows by this multiple of itself per second. */
    private static final double GROWTH_PER_SECOND = 1.5;

    private final Environment environment;
    private final AdmissionControl admission;
    private final double maxQueueingMillis;
    private final ReturnTiming timing;
    private final Map<Integer, LatencyFloor> floorsByCommittee = new HashMap<>();
    private double spareRate = INITIAL_SPARE_RATE;

    /** The rate that returns the backlog in time. Returns displace no more payments than this needs. */
    private double requiredRate;

    private double maxSpareRate = MAX_SPARE_RATE;

    private double voidedPerSecond;
    private long lastVoidedMillis;
    private long refusingUntilMillis = Long.MIN_VALUE;
    private int votingCount;
    private boolean isAcquirerCongested;
    private boolean isOverdue;

    /** From 0 to 1. */
    private double urgency;

    public ReturnBudget(
            Environment environment, GatewayConfig config, AdmissionControl admission, long ledgerBatchMillis) {
        this.environment = environment;
        this.admission = admission;
        this.maxQueueingMillis = CommitteeLoad.MAX_QUEUEING_SHARE * config.deadlineMillis();
        this.lastVoidedMillis = environment.getMonotonicMillis();
        this.timing = new ReturnTiming(ledgerBatchMillis);
    }

    public ReturnTiming getTiming() {
        return timing;
    }

    /**
     * The voided spends that are not returned yet.
     *
     * @param spendCount this gateway's share of them
     * @param ageMillis an upper bound on the time since the oldest was voided
     * @param fillRatio the used share of the fullest queue. A full one would turn reversals away, so this counts like age.
     */
    public record Backlog(int spendCount, long ageMillis, double fillRatio) {}

    public void updateBacklog(Backlog backlog, boolean isAnyGatewayCongested) {
        double ageMillis = Math.max((double) backlog.ageMillis, backlog.fillRatio * timing.getTargetAgeMillis());
        // Terminals have held a backlog of unknown age, so the spends have less time than their own age shows.
        ageMillis += environment.getMonotonicMillis() < refusingUntilMillis ? timing.getOverdueMillis() : 0;
        double voidedRatio = computeVoidedPerSecond() / Math.max(1, admission.getAcceptedPerSecond());
        long overdueMillis = timing.getOverdueMillis();
        if (voidedRatio > MAX_VOIDED_RATIO || (voidedRatio > MAX_RESERVED_RATIO && isOverdue)) {
            overdueMillis = timing.getEarlyOverdueMillis();
        } else if (voidedRatio > MAX_RESERVED_RATIO) {
            // The reserved share cannot keep up, and the spare rate needs time to grow.
            overdueMillis = (timing.getEarlyOverdueMillis() + overdueMillis) / 2;
        }
        isOverdue = ageMillis >= overdueMillis;
        // At a constant rate of failures, the age then settles at two thirds of the target.
        double drainMillis = Math.max(MIN_DRAIN_MILLIS, 2 * (timing.getTargetAgeMillis() - ageMillis));
        requiredRate = Math.max(MIN_SPARE_RATE, backlog.spendCount * 1e3 / drainMillis);
        maxSpareRate = isOverdue
                ? MAX_SPARE_RATE
                : Math.max(INITIAL_SPARE_RATE, backlog.spendCount * 1e3 / timing.getMinDrainMillis());
        urgency = Math.clamp((ageMillis - timing.getUrgentMillis()) / GROWTH_MILLIS, 0, 1);
        isAcquirerCongested = isAnyGatewayCongested;
    }

    /** Notes that a full queue or list has refused a reversal. That counts for as long as a spend voided now may stay deferred. */
    public void recordRefusedReversal() {
        refusingUntilMillis = environment.getMonotonicMillis() + timing.getFirstLeaseMillis();
    }

    public void recordVoidedSpend() {
        voidedPerSecond = computeVoidedPerSecond() + 1e3 / VOIDED_MEMORY_MILLIS;
        lastVoidedMillis = environment.getMonotonicMillis();
    }

    /** Returns whether returns must yield to this gateway's payments. That cannot help if none is accepted. */
    public boolean isCongested() {
        return admission.isCongested(getTargetDelayMillis()) && admission.getAcceptedPerSecond() >= 1;
    }

    /** Returns whether the backlog is old enough for the reserved share to grow. */
    public boolean isUrgent() {
        return urgency > 0;
    }

    /** Returns whether returns go before payments. */
    public boolean isOverdue() {
        return isOverdue;
    }

    /** Returns how many spends may start in {@code interval}. A fraction is rounded at random. */
    public int computeCount(Duration interval) {
        double ratio = MIN_RESERVED_RATIO + urgency * (MAX_RESERVED_RATIO - MIN_RESERVED_RATIO);
        if (admission.canLowerAdvice()) {
            ratio += urgency * urgency * urgency * MAX_ADVISED_RATIO;
        }
        double acceptedRate = admission.getAcceptedPerSecond();
        double rate = Math.min(ratio * acceptedRate, Math.max(MIN_RESERVED_RATIO * acceptedRate, requiredRate));
        boolean isAnyGatewayCongested = isAcquirerCongested || isCongested();
        if (!isOverdue && isAnyGatewayCongested) {
            spareRate = Math.max(MIN_SPARE_RATE, rate);
        } else {
            spareRate = Math.min(spareRate, isAnyGatewayCongested ? requiredRate : maxSpareRate);
            rate = Math.max(rate, votingCount < WINDOW_SECONDS * spareRate ? spareRate : 0);
        }
        return (int) (rate * interval.toNanos() / 1e9 + environment.getRandom().nextDouble());
    }

    /** Adapts the spare rate to the time in which a quorum answered a round of {@code spendCount} returns, or after which it timed out. */
    public void recordRound(int committeeId, int spendCount, long latencyMillis) {
        LatencyFloor floor = floorsByCommittee.computeIfAbsent(committeeId, _ -> new LatencyFloor());
        floor.recordLatency(environment.getMonotonicMillis(), latencyMillis);
        double usedShare = latencyMillis > MAX_LATENCY_MILLIS
                ? latencyMillis / MAX_LATENCY_MILLIS
                : (latencyMillis - floor.getMillis()) / getTargetDelayMillis();
        // If all rounds so far ran in an overload, their floor hides a queue that the payments show.
        boolean mayGrow = !admission.isCongested(maxQueueingMillis / 3) || admission.getAcceptedPerSecond() < 1;
        double nextRate = computeNextRate(Math.min(1 - usedShare, mayGrow ? 1 : BACKOFF_HEADROOM), spendCount);
        // Up to requiredRate, only MAX_LATENCY_MILLIS limits overdue returns.
        double overdueRate =
                Math.min(requiredRate, computeNextRate(1 - latencyMillis / MAX_LATENCY_MILLIS, spendCount));
        spareRate = isOverdue ? Math.max(nextRate, overdueRate) : nextRate;
    }

    /** Notes a round that the ledger or a quorum has not answered. */
    public void recordFailedRound() {
        spareRate = Math.min(spareRate, INITIAL_SPARE_RATE);
    }

    /** Notes the change in the number of spends that await votes. */
    public void addVotingSpends(int spendCount) {
        votingCount += spendCount;
    }

    private double computeNextRate(double headroom, int spendCount) {
        return Math.clamp(
                spareRate + GROWTH_PER_SECOND * Math.max(-3, headroom) * spendCount, MIN_SPARE_RATE, MAX_SPARE_RATE);
    }

    private double computeVoidedPerSecond() {
        return voidedPerSecond
                * StrictMath.exp((lastVoidedMillis - environment.getMonotonicMillis()) / VOIDED_MEMORY_MILLIS);
    }

    /** The noise of a slow machine must not keep urgent returns at the least rate. */
    private double getTargetDelayMillis() {
        return maxQueueingMillis * (1 + urgency / 2);
    }
}
