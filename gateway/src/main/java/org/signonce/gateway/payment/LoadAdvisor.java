package org.signonce.gateway.payment;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.PaymentOutcome;

/**
 * Computes the share of their taps that terminals should take, so that about as many reach the gateway as one committee
 * can accept. A tap that its terminal refuses needs no signature, request or reversal.
 *
 * <p>A gate hears new advice only with its next reply, up to seconds later. Each correction therefore applies to the share
 * that the arriving terminals were following, not to the latest advice, which would overshoot. See journal/flow-control.md.
 */
final class LoadAdvisor {

    private static final long PERIOD_MILLIS = 200;

    /** The part of the error that one period corrects. */
    private static final double GAIN = 0.7;

    /** The offered load at which the share settles, relative to the accepted load. The excess keeps the window full. */
    private static final double TARGET_EXCESS = 1.02;

    /** After n periods without failures the load may exceed the highest recent throughput by n * n times this. */
    private static final double RECOVERY_STEP = 0.004;

    /**
     * After a gap, as from a pause of this process, the backlog and the shoppers' retries cause failures for up to this
     * long. Advice would still throttle terminals when they have ended.
     */
    static final long RESUMPTION_MILLIS = 2_500;

    /** The highest recent throughput halves in 28 s, so it outlasts a short outage. */
    private static final double PEAK_DECAY = 0.995;

    private static final double THROUGHPUT_GAIN = 0.3;

    /** Counted as successes in each period, so that a few failures at a low rate change nothing. */
    private static final int PRIOR_SUCCESSES = 20;

    private static final double NEGLIGIBLE_FAILURE_RATIO = 0.02;
    private static final double MIN_SHARE = 0.05;

    /** A terminal counts once per period, so that one which floods or lies cannot throttle the others. */
    private final LongSet countedTerminals = new LongOpenHashSet();

    private long periodStartMillis;
    private int failedTerminalCount;
    private double inverseShareSum;
    private int admittedCount;
    private int acceptedCount;
    private double meanAcceptedCount;
    private double peakAcceptedCount;
    private int cleanPeriodCount;

    private long resumptionEndMillis = Long.MIN_VALUE;
    private double share = 1;

    LoadAdvisor(long nowMillis) {
        this.periodStartMillis = nowMillis;
    }

    void recordAdmission() {
        admittedCount++;
    }

    /** {@code followedPercent} is the share of its taps that the terminal took when it sent this one. */
    void recordOutcome(long nowMillis, long terminalFingerprint, int followedPercent, PaymentOutcome outcome) {
        if (nowMillis - periodStartMillis >= PERIOD_MILLIS) {
            finishPeriod(nowMillis);
        }

        acceptedCount += outcome.isAccepted() ? 1 : 0;
        if (countedTerminals.add(terminalFingerprint)) {
            failedTerminalCount += outcome.indicatesOverload() ? 1 : 0;
            inverseShareSum += 1
                    / (followedPercent == PaymentOrigin.UNSTATED_PERCENT
                            ? share
                            : Math.max(MIN_SHARE, (double) followedPercent / AdvisedOutcomes.ADMIT_ALL));
        }
    }

    /** Returns whether the committee has had a payment recently enough for {@link #getAdmitPercent} to hold. */
    boolean isActive(long nowMillis) {
        return nowMillis - periodStartMillis < AdvisedOutcomes.VALIDITY_MILLIS;
    }

    int getAdmitPercent() {
        return (int) Math.round(share * AdvisedOutcomes.ADMIT_ALL);
    }

    private void finishPeriod(long nowMillis) {
        meanAcceptedCount += THROUGHPUT_GAIN * (acceptedCount - meanAcceptedCount);
        peakAcceptedCount = Math.max(meanAcceptedCount, peakAcceptedCount * PEAK_DECAY);
        if (!isActive(nowMillis)) {
            resumptionEndMillis = nowMillis + RESUMPTION_MILLIS;
        }
        share = nowMillis >= resumptionEndMillis && !countedTerminals.isEmpty()
                ? Math.clamp(share * Math.pow(computeTargetShare() / share, GAIN), MIN_SHARE, 1)
                : 1;
        periodStartMillis = nowMillis;
        countedTerminals.clear();
        failedTerminalCount = 0;
        inverseShareSum = 0;

        admittedCount = 0;
        acceptedCount = 0;
    }

    private double computeTargetShare() {
        double failureRatio = (double) failedTerminalCount / (countedTerminals.size() + PRIOR_SUCCESSES);
        cleanPeriodCount = failureRatio < NEGLIGIBLE_FAILURE_RATIO ? cleanPeriodCount + 1 : 0;

        // Acceptances alone fall while a queue builds up, which must not pass for spare capacity.
        int loadCount = Math.max(admittedCount, acceptedCount);
        double correction = cleanPeriodCount > 0
                ? (1 + RECOVERY_STEP * cleanPeriodCount * cleanPeriodCount)
                        * Math.max(1, (peakAcceptedCount + PRIOR_SUCCESSES) / (loadCount + 1))
                : TARGET_EXCESS * (1 - failureRatio);
        double targetShare = correction * countedTerminals.size() / inverseShareSum;
        return cleanPeriodCount > 0 ? Math.max(share, targetShare) : targetShare;
    }
}
