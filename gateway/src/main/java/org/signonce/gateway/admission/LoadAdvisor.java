package org.signonce.gateway.admission;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.PaymentOutcome;

/**
 * Moves the admission rule's refusals to the terminals, where they need no signature, request or reversal. It advises the share
 * <em>capacity / demand</em>, once the refusals cannot be those of a stall, which end sooner without advice.
 *
 * <p>A terminal hears new advice only with its next reply. The demand is therefore derived from the share that the arriving terminals were
 * following, and not from the latest advice, which would overshoot. See journal/decisions/admission-rule.md.
 */
final class LoadAdvisor {
    private static final long PERIOD_MILLIS = 100;
    private static final double GAIN = 0.4;

    /** A period's demand below this share of the mean is no noise but the end of an overload, and has {@link #DROP_GAIN}. */
    private static final double DROP_SHARE = 0.7;

    private static final double DROP_GAIN = 0.8;
    private static final double USUAL_DEMAND_GAIN = 0.15;
    private static final double CAPACITY_DECAY_GAIN = 0.03;

    /** A queue that does not drain shows that the probe has passed the capacity. */
    private static final double OVERSHOOT_GAIN = 0.05;

    /** Failures for this many periods show a lack of capacity. */
    private static final int ONSET_PERIODS = 5;

    /** A stall and the shoppers' retries after it cause failures for fewer periods than this, and advice would prolong them. */
    private static final int STALL_ONSET_PERIODS = 25;

    private static final long STALL_MEMORY_MILLIS = 2 * STALL_ONSET_PERIODS * PERIOD_MILLIS;

    /** In a stall, the throughput falls below this share of the usual demand before payments fail. A growing queue lowers it less. */
    private static final double STALL_SHARE = 0.05;

    /** Replaces that share for a period that a pause of this process has lengthened, and which so includes earlier acceptances. */
    private static final double PAUSE_SHARE = 0.3;

    /** This many periods of advice without an acceptance are an outage. */
    private static final int MIN_OUTAGE_PERIODS = 10;

    /** For this long after an outage, the payments that started in it still time out. */
    private static final long OUTAGE_TIMEOUTS_MILLIS = 400;

    /** Retries raise the demand by less than this factor, so a larger rise needs advice at once. */
    private static final double SURGE_FACTOR = 3;

    /**
     * This delay for {@link #SURGE_PERIODS} in a row needs advice at once. A gateway that waits for failures can fall so far behind that no
     * terminal still waits for its replies.
     */
    private static final double SURGE_DELAY_MILLIS = 250;

    private static final int SURGE_PERIODS = 2;

    /** The backlog of a stall drains in fewer periods than this. */
    private static final int STALL_SURGE_PERIODS = 6;

    /** From this queueing delay the throughput is the capacity. The advice steers towards it, and so fails no payment. */
    private static final double TARGET_DELAY_MILLIS = 50;

    /** An excess that outlasts this many periods of advice is not the load's. It then joins the base delay, a step in each period. */
    private static final int MAX_DRAIN_PERIODS = 15;

    private static final double BASE_DELAY_STEP_MILLIS = 4;

    /** An excess over the target delay drains in this time, which exceeds the time in which terminals hear the advice. */
    private static final double DRAIN_MILLIS = 700;

    /** In the nth period without a queue, the capacity grows by up to n times this share, which probes for a higher one. */
    private static final double PROBE_STEP = 0.02;

    /**
     * Without a surge or any delay, the advice exceeds the capacity by up to this multiple of it. The excess demand is then mostly the retries of refused
     * shoppers, which last as long as the advice does.
     */
    private static final double MAX_LEAD_RATIO = 1.5;

    /** The lead grows by this much in each period, because a single one may understate the demand. */
    private static final double LEAD_STEP = 0.4;

    /** The capacity grows only while the throughput has reached this share of it, so the probe waits for the terminals. */
    private static final double MIN_PROBING_SHARE = 0.8;

    /** Up to this multiple of the last saturated throughput, the probe leads the throughput by only this factor. */
    private static final double NEAR_SATURATION_FACTOR = 1.05;

    /** Added to the capacity and the demand of a period, so that the noise of a low rate changes little. */
    private static final int PRIOR_COUNT = 1;

    private static final double NEGLIGIBLE_FAILURE_RATIO = 0.02;
    private static final double MIN_SHARE = 0.05;

    /** Without failures or an excess delay for this long, the terminals that ignore the advice do no harm. */
    private static final long SATURATION_MEMORY_MILLIS = 700;

    /** This many periods at the least share show that terminals ignore the advice. */
    private static final int IGNORED_PERIODS = 20;

    /** A terminal counts once per period in each set, so that one which floods or lies cannot throttle the others. */
    private final LongSet countedTerminals = new LongOpenHashSet();

    private final LongSet refusedTerminals = new LongOpenHashSet();
    private final LongSet failedTerminals = new LongOpenHashSet();

    /** A period starts with an arrival, so none is empty. */
    private long periodStartMillis = Long.MIN_VALUE;

    private double inverseShareSum;
    private double delaySumMillis;
    private int arrivalCount;
    private int acceptedCount;

    /** The invalid payments, and each terminal's failures after its first. */
    private int ignoredCount;

    // These are payments per period.
    private double demand;
    private double usualDemand;
    private double throughput;
    private double capacity;
    private double saturatedThroughput;

    private int surgePeriodCount;
    private long stallEffectsUntilMillis = Long.MIN_VALUE;
    private long adviceStartMillis;
    private long saturatedUntilMillis = Long.MIN_VALUE;
    private long outageTimeoutsUntilMillis = Long.MIN_VALUE;
    private int failingPeriodCount;
    private int outagePeriodCount;
    private int minSharePeriodCount;
    private int excessPeriodCount;
    private double baseDelayMillis;
    private double leadRatio;
    private int unsaturatedPeriodCount;
    private double share = 1;

    /** {@code followedPercent} is the share of its taps that the terminal took when it sent this one, or 0 if it states none. */
    void recordArrival(long nowMillis, long terminalFingerprint, int followedPercent, double queueingDelayMillis) {
        if (nowMillis >= periodStartMillis + PERIOD_MILLIS) {
            finishPeriod(nowMillis, delaySumMillis / Math.max(1, arrivalCount));
        }
        delaySumMillis += queueingDelayMillis;
        arrivalCount++;
        if (countedTerminals.add(terminalFingerprint)) {
            // While the queue lasts, a terminal that takes every tap although it had time to hear the advice counts as
            // a
            // follower, so the share falls until the others make up for it.
            boolean takesAllTaps = followedPercent <= 0 || followedPercent >= AdvisedOutcomes.ADMIT_ALL;
            boolean ignoresAdvice = takesAllTaps
                    && nowMillis < saturatedUntilMillis
                    && (followedPercent <= 0 || nowMillis - adviceStartMillis >= AdvisedOutcomes.VALIDITY_MILLIS);
            double followedShare =
                    ignoresAdvice ? share : takesAllTaps ? 1 : (double) followedPercent / AdvisedOutcomes.ADMIT_ALL;
            inverseShareSum += 1 / Math.max(MIN_SHARE, followedShare);
        }
    }

    void recordOutcome(long terminalFingerprint, PaymentOutcome outcome) {
        if (outcome.isAccepted()) {
            acceptedCount++;
        } else if (!outcome.indicatesOverload() || !failedTerminals.add(terminalFingerprint)) {
            ignoredCount++;
        }
        if (outcome.refusal() == RefusalCode.OVERLOADED) {
            refusedTerminals.add(terminalFingerprint);
        }
    }

    /** Returns whether the committee has had a payment recently enough for the other methods to hold. */
    boolean isActive(long nowMillis) {
        return nowMillis < periodStartMillis + AdvisedOutcomes.VALIDITY_MILLIS;
    }

    int getAdmitPercent() {
        return (int) Math.round(share * AdvisedOutcomes.ADMIT_ALL);
    }

    /** Returns whether a lower share would lower the load. */
    boolean canLowerShare() {
        return share > MIN_SHARE && share < 1 && minSharePeriodCount < IGNORED_PERIODS;
    }

    double getAcceptedPerSecond() {
        return throughput * 1_000 / PERIOD_MILLIS;
    }

    private void finishPeriod(long nowMillis, double queueingDelayMillis) {
        if (isActive(nowMillis)) {
            // A period ends with the first arrival after its time.
            double scale = (double) PERIOD_MILLIS / (nowMillis - periodStartMillis);
            int validCount = share < 1 ? Math.max(countedTerminals.size(), arrivalCount - ignoredCount) : arrivalCount;
            double periodDemand = scale * validCount * inverseShareSum / countedTerminals.size();
            double stallShare = nowMillis - periodStartMillis > 2 * PERIOD_MILLIS ? PAUSE_SHARE : STALL_SHARE;
            if (failingPeriodCount == 0 && scale * acceptedCount < stallShare * usualDemand) {
                stallEffectsUntilMillis = nowMillis + STALL_MEMORY_MILLIS;
            }
            boolean hasDemandDropped = share < 1 && periodDemand < DROP_SHARE * demand;
            demand += (hasDemandDropped ? DROP_GAIN : GAIN) * (periodDemand - demand);
            throughput += GAIN * (scale * acceptedCount - throughput);
            updateShare(nowMillis, queueingDelayMillis);
        } else if (periodStartMillis != Long.MIN_VALUE) {
            // After a pause of this process, terminals also hedge the taps that its backlog makes it refuse.
            usualDemand *= 2;
            stallEffectsUntilMillis = nowMillis + STALL_MEMORY_MILLIS;
            share = 1;
            failingPeriodCount = 0;
        }
        periodStartMillis = nowMillis;
        minSharePeriodCount = Math.clamp(minSharePeriodCount + (share > MIN_SHARE ? -1 : 1), 0, 5 * IGNORED_PERIODS);
        countedTerminals.clear();
        refusedTerminals.clear();
        failedTerminals.clear();
        inverseShareSum = 0;
        delaySumMillis = 0;
        arrivalCount = 0;
        ignoredCount = 0;
        acceptedCount = 0;
    }

    private void updateShare(long nowMillis, double queueingDelayMillis) {
        // Fewer taps would not save the payments that a slow node times out. They only help if most payments fail, in a
        // queue or an outage.
        boolean countsTimeouts = failedTerminals.size() > acceptedCount
                && (acceptedCount == 0 || queueingDelayMillis > TARGET_DELAY_MILLIS)
                && nowMillis >= outageTimeoutsUntilMillis;
        int failedCount = (countsTimeouts ? failedTerminals : refusedTerminals).size();
        boolean isFailing = failedCount > 1 + NEGLIGIBLE_FAILURE_RATIO * acceptedCount;
        // An overload has single periods without failures.
        failingPeriodCount = Math.clamp(failingPeriodCount + (isFailing ? 1 : -1), 0, STALL_ONSET_PERIODS);
        boolean followsStall = nowMillis < stallEffectsUntilMillis;
        boolean lacksCapacity = demand > SURGE_FACTOR * usualDemand
                || failingPeriodCount >= (followsStall ? STALL_ONSET_PERIODS : ONSET_PERIODS);
        surgePeriodCount = queueingDelayMillis > SURGE_DELAY_MILLIS ? surgePeriodCount + 1 : 0;
        boolean isQueueSurging = surgePeriodCount >= (followsStall ? STALL_SURGE_PERIODS : SURGE_PERIODS);
        if (share == 1 && !(isFailing && lacksCapacity) && !isQueueSurging) {
            if (failingPeriodCount == 0 && throughput > demand / 2) {
                usualDemand += USUAL_DEMAND_GAIN * (throughput - usualDemand);
            }
            followThroughput();
            return;
        }
        // The throughput before an outage was only the demand, and the retries after it need more.
        boolean endsOutage = acceptedCount > 0 && outagePeriodCount >= MIN_OUTAGE_PERIODS;
        outagePeriodCount = acceptedCount == 0 ? outagePeriodCount + 1 : 0;
        if (endsOutage) {
            outageTimeoutsUntilMillis = nowMillis + OUTAGE_TIMEOUTS_MILLIS;
            share = 1;
            return;
        }
        adviceStartMillis = share == 1 ? nowMillis : adviceStartMillis;
        adviseShare(isFailing, queueingDelayMillis);
    }

    private void adviseShare(boolean isFailing, double queueingDelayMillis) {
        baseDelayMillis = Math.min(
                queueingDelayMillis,
                baseDelayMillis + (excessPeriodCount > MAX_DRAIN_PERIODS ? BASE_DELAY_STEP_MILLIS : 0));
        double excessDelayMillis = queueingDelayMillis - baseDelayMillis - TARGET_DELAY_MILLIS;
        excessPeriodCount = !isFailing && excessDelayMillis > 0 ? excessPeriodCount + 1 : 0;
        boolean isCalm = !isFailing && excessDelayMillis <= 0 && demand <= SURGE_FACTOR * usualDemand;
        leadRatio = isCalm ? Math.min(MAX_LEAD_RATIO, leadRatio + LEAD_STEP) : 0;
        double targetCount;
        if (isFailing || excessDelayMillis > 0) {
            followThroughput();
            if (excessPeriodCount > 1 && throughput < capacity) {
                capacity += OVERSHOOT_GAIN * (throughput - capacity);
            }
            unsaturatedPeriodCount = 0;
            saturatedThroughput = throughput;
            saturatedUntilMillis = periodStartMillis + SATURATION_MEMORY_MILLIS;
            targetCount =
                    (isFailing ? throughput : capacity) * (1 - Math.clamp(excessDelayMillis / DRAIN_MILLIS, 0, 0.5));
        } else {
            double headroom = Math.min(1, -excessDelayMillis / TARGET_DELAY_MILLIS);
            // As in CUBIC (RFC 9438): the probe's lead becomes an overload for as long as the terminals lag.
            double minProbingShare = throughput > NEAR_SATURATION_FACTOR * saturatedThroughput
                    ? MIN_PROBING_SHARE
                    : 1 / NEAR_SATURATION_FACTOR;
            if (throughput + PRIOR_COUNT > minProbingShare * capacity) {
                unsaturatedPeriodCount++;
                capacity = Math.max(
                        throughput, capacity * (1 + PROBE_STEP * unsaturatedPeriodCount * headroom * headroom));
            }
            targetCount = capacity * (1 + leadRatio * headroom * headroom);
        }
        share = Math.clamp((targetCount + PRIOR_COUNT) / (demand + PRIOR_COUNT), MIN_SHARE, 1);
    }

    /** The onset of an overload wastes work, so a lower throughput replaces the capacity only slowly, and an outage never does. */
    private void followThroughput() {
        if (acceptedCount > 0) {
            capacity += (throughput > capacity ? GAIN : CAPACITY_DECAY_GAIN) * (throughput - capacity);
        }
    }
}
