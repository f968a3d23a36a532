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
 * overdue. From then on they take the rate that their deadline requires, as long as their rounds do not time out, and all spare capacity. See journal/decisions/returning-in-bulk.md.
 */
public final class ReturnBudget {
    /** Returns for each accepted payment. */
    private static final double MIN_RESERVED_RATIO = 1.0 / 32;

    private static final double MAX_RESERVED_RATIO = 0.5;

    /** Added near the deadline while the advice can still fall, because a tap that its terminal refuses needs no return. */
    private static final double MAX_ADVISED_RATIO = 2;

    /**
     * Overdue returns displace payments up to this many for each payment that arrives. More would fail nearly all taps, each of which needs a
     * return too, and raise the rate by at most a third.
     */
    private static final double MAX_DISPLACING_RATIO = 3;

    private static final long ARRIVAL_PERIOD_MILLIS = 1_000;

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

    /** A gateway that accepts fewer payments in a second cannot measure the guarantors' queue, and follows the other gateways. */
    private static final double MIN_MEASURING_RATE = 100;

    /** Returns for each accepted payment from which the spare rate starts after a congestion. */
    private static final double MIN_SPARE_RATIO = 1.0 / 8;

    /** The time constant with which the spare rate falls during a congestion. Noise pauses returns, but keeps most of their rate. */
    private static final double CONGESTED_DECAY_MILLIS = 500;

    /** The spare rate grows while the delay of payments is below this share of the one at which they count as congested. */
    private static final double GROWING_DELAY_SHARE = 0.75;

    /** Committees share no guarantors, so each has its own rate. */
    private static final class CommitteeRate {
        final LatencyFloor floor = new LatencyFloor();
        double spareRate = INITIAL_SPARE_RATE;
        int votingCount;
        long lastCountMillis;

        double computeNextRate(double headroom, int spendCount) {
            return Math.clamp(
                    spareRate + GROWTH_PER_SECOND * Math.max(-3, headroom) * spendCount,
                    MIN_SPARE_RATE,
                    MAX_SPARE_RATE);
        }
    }

    private final Environment environment;
    private final AdmissionControl admission;
    private final double maxQueueingMillis;
    private final ReturnTiming timing;
    private final Map<Integer, CommitteeRate> ratesByCommittee = new HashMap<>();
    private final HeldReversals heldReversals;

    /** The rate that returns the backlog in time. Returns displace no more payments than this needs. */
    private double requiredRate;

    private double maxSpareRate = MAX_SPARE_RATE;

    private double maxDisplacingRate = MAX_SPARE_RATE;
    private long arrivalPeriodStartMillis;
    private long earlierArrivalCount;

    private double voidedPerSecond;
    private long lastVoidedMillis;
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
        this.arrivalPeriodStartMillis = lastVoidedMillis;
        this.timing = new ReturnTiming(ledgerBatchMillis);
        this.heldReversals = new HeldReversals(timing);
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
        long heldMillis = heldReversals.getAgeMillis(environment.getMonotonicMillis());
        double ageMillis =
                Math.max((double) (backlog.ageMillis + heldMillis), backlog.fillRatio * timing.getTargetAgeMillis());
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
                : Math.max(
                        INITIAL_SPARE_RATE,
                        computeVoidedPerSecond() + backlog.spendCount * 1e3 / timing.getMinDrainMillis());
        urgency = Math.clamp((ageMillis - timing.getUrgentMillis()) / GROWTH_MILLIS, 0, 1);
        isAcquirerCongested = isAnyGatewayCongested;
        updateMaxDisplacingRate();
    }

    private void updateMaxDisplacingRate() {
        long elapsedMillis = environment.getMonotonicMillis() - arrivalPeriodStartMillis;
        if (elapsedMillis >= ARRIVAL_PERIOD_MILLIS) {
            long arrivalCount = admission.getArrivalCount() - earlierArrivalCount;
            maxDisplacingRate = arrivalCount == 0
                    ? MAX_SPARE_RATE
                    : Math.max(INITIAL_SPARE_RATE, MAX_DISPLACING_RATIO * arrivalCount * 1e3 / elapsedMillis);
            arrivalPeriodStartMillis += elapsedMillis;
            earlierArrivalCount += arrivalCount;
        }
    }

    /** Notes that a full queue or list has refused a reversal, which its terminal keeps. */
    public void recordRefusedReversal() {
        heldReversals.recordDelay(environment.getMonotonicMillis(), environment.getMonotonicMillis());
    }

    /** Notes an answer of a ledger partition whose previous one came at {@code previousMillis}. Terminals keep their reversals in an outage. */
    public void recordLedgerAnswer(long previousMillis) {
        if (environment.getMonotonicMillis() - previousMillis > heldReversals.getMaxGapMillis()) {
            heldReversals.recordDelay(previousMillis, environment.getMonotonicMillis());
        }
    }

    public void recordVoidedSpend() {
        voidedPerSecond = computeVoidedPerSecond() + 1e3 / VOIDED_MEMORY_MILLIS;
        lastVoidedMillis = environment.getMonotonicMillis();
    }

    /** Returns whether returns must yield to this gateway's payments. That cannot help if none is accepted. */
    public boolean isCongested() {
        return admission.getMaxDelayMillis() > getTargetDelayMillis();
    }

    /** Returns whether the backlog is old enough for the reserved share to grow. */
    public boolean isUrgent() {
        return urgency > 0;
    }

    /** Returns whether returns go before payments. */
    public boolean isOverdue() {
        return isOverdue;
    }

    /** Returns how many spends of {@code committeeId} may start in {@code interval}. A fraction is rounded at random. */
    public int computeCount(int committeeId, Duration interval) {
        CommitteeRate committee = getRate(committeeId);
        double ratio = MIN_RESERVED_RATIO + urgency * (MAX_RESERVED_RATIO - MIN_RESERVED_RATIO);
        if (admission.canLowerAdvice()) {
            ratio += urgency * urgency * urgency * MAX_ADVISED_RATIO;
        }
        double acceptedRate = admission.getAcceptedPerSecond(committeeId);
        double rate = Math.min(ratio * acceptedRate, Math.max(MIN_RESERVED_RATIO * acceptedRate, requiredRate));
        boolean isCongested = (isAcquirerCongested && acceptedRate < MIN_MEASURING_RATE)
                || admission.getDelayMillis(committeeId) > getTargetDelayMillis();
        long elapsedMillis = Math.clamp(environment.getMonotonicMillis() - committee.lastCountMillis, 0, 60_000);
        committee.lastCountMillis = environment.getMonotonicMillis();
        if (!isOverdue && isCongested) {
            double decayedRate = committee.spareRate * StrictMath.exp(-elapsedMillis / CONGESTED_DECAY_MILLIS);
            committee.spareRate = Math.max(Math.max(MIN_SPARE_RATE, rate), decayedRate);
        } else {
            committee.spareRate = isCongested
                    ? Math.min(committee.spareRate, requiredRate)
                    : Math.min(Math.max(committee.spareRate, MIN_SPARE_RATIO * acceptedRate), maxSpareRate);
            rate = Math.max(
                    rate, committee.votingCount < WINDOW_SECONDS * committee.spareRate ? committee.spareRate : 0);
        }
        return (int) (rate * interval.toNanos() / 1e9 + environment.getRandom().nextDouble());
    }

    /** Adapts the spare rate to the time in which a quorum answered a round of {@code spendCount} returns, or after which it timed out. */
    public void recordRound(int committeeId, int spendCount, long latencyMillis) {
        CommitteeRate committee = getRate(committeeId);
        committee.floor.recordLatency(environment.getMonotonicMillis(), latencyMillis);
        double usedShare = latencyMillis > MAX_LATENCY_MILLIS
                ? latencyMillis / MAX_LATENCY_MILLIS
                : (latencyMillis - committee.floor.getMillis()) / getTargetDelayMillis();
        // If all rounds so far ran in an overload, their floor hides a queue that the payments show.
        double paymentShare = admission.getDelayMillis(committeeId) / (GROWING_DELAY_SHARE * getTargetDelayMillis());
        double nextRate = committee.computeNextRate(
                Math.min(1 - usedShare, Math.max(BACKOFF_HEADROOM, 1 - paymentShare)), spendCount);
        // Up to requiredRate and maxDisplacingRate, only MAX_LATENCY_MILLIS limits overdue returns.
        double overdueRate = Math.min(
                Math.min(requiredRate, maxDisplacingRate),
                committee.computeNextRate(1 - latencyMillis / MAX_LATENCY_MILLIS, spendCount));
        committee.spareRate = isOverdue ? Math.max(nextRate, overdueRate) : nextRate;
    }

    /** Notes a round that the ledger or a quorum has not answered. */
    public void recordFailedRound(int committeeId) {
        CommitteeRate committee = getRate(committeeId);
        committee.spareRate = Math.min(committee.spareRate, INITIAL_SPARE_RATE);
    }

    /** Notes the change in the number of spends that await votes. */
    public void addVotingSpends(int committeeId, int spendCount) {
        getRate(committeeId).votingCount += spendCount;
    }

    private CommitteeRate getRate(int committeeId) {
        return ratesByCommittee.computeIfAbsent(committeeId, _ -> new CommitteeRate());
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
