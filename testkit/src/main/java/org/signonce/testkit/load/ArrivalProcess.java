package org.signonce.testkit.load;

import java.util.random.RandomGenerator;
import org.signonce.testkit.workload.TrafficSpec;
import org.signonce.testkit.workload.TrafficSpec.Bursts;
import org.signonce.testkit.workload.TrafficSpec.Phase;

/**
 * The scheduled send times of one load thread: a Poisson process whose rate follows the warm-up, the phases and the
 * bursts. It depends on the random source alone, never on replies, which makes the load open-loop. Times are
 * nanoseconds since the start of the measured interval, so they are negative during the warm-up.
 */
final class ArrivalProcess {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    /** The warm-up grows geometrically from this share of the first rate, because cold JVMs are that much slower. */
    private static final double INITIAL_WARMUP_SHARE = 0.02;

    /** The share of the warm-up after which the first phase's rate is reached. */
    private static final double RAMP_SHARE = 0.7;

    private static final double MAX_RAMP_MILLIS = 90_000;

    /** Growth is geometric only until it meets a linear ramp, so the last doubling leaves the compilers time too. */
    private static final double GEOMETRIC_SHARE = 0.6;

    private final TrafficSpec traffic;
    private final double rateShare;
    private final RandomGenerator random;
    private final long endNanos;
    private long timeNanos;

    /** Creates the arrivals from {@code startNanos} on, at {@code rateShare} of the workload's rate. */
    ArrivalProcess(TrafficSpec traffic, double rateShare, long startNanos, RandomGenerator random) {
        this.traffic = traffic;
        this.rateShare = rateShare;
        this.random = random;
        this.endNanos = traffic.sumDurationSeconds() * NANOS_PER_SECOND;
        this.timeNanos = startNanos;
        advance();
    }

    boolean isFinished() {
        return timeNanos >= endNanos;
    }

    long getTimeNanos() {
        return timeNanos;
    }

    /** Moves to the next arrival by integrating the rate, which is constant within each millisecond. */
    void advance() {
        double remainingMass = random.nextExponential();
        while (!isFinished()) {
            long timeMillis = Math.floorDiv(timeNanos, NANOS_PER_MILLI);
            long stepNanos = (timeMillis + 1) * NANOS_PER_MILLI - timeNanos;
            double ratePerNano = rateShare * getPhaseRate(timeMillis) * getBurstFactor(timeMillis) / NANOS_PER_SECOND;
            if (ratePerNano * stepNanos > remainingMass) {
                timeNanos += (long) (remainingMass / ratePerNano);
                return;
            }
            remainingMass -= ratePerNano * stepNanos;
            timeNanos += stepNanos;
        }
    }

    /** Returns the index of the burst that caused the current arrival, or -1 if it belongs to the base traffic. */
    int drawBurstIndex() {
        Bursts bursts = traffic.bursts();
        long timeMillis = Math.floorDiv(timeNanos, NANOS_PER_MILLI);
        boolean isExtra = isInBurst(timeMillis) && random.nextDouble() * bursts.rateMultiplier() >= 1;
        return isExtra ? (int) Math.abs(Math.floorDiv(timeMillis, bursts.intervalMillis())) : -1;
    }

    private double getPhaseRate(long timeMillis) {
        if (timeMillis < 0) {
            double warmupMillis = traffic.warmupSeconds() * 1_000.0;
            double rampMillis = Math.min(MAX_RAMP_MILLIS, warmupMillis * RAMP_SHARE);
            double progress = Math.clamp((warmupMillis + timeMillis) / rampMillis, 0.0, 1.0);
            double geometricShare = Math.pow(INITIAL_WARMUP_SHARE, 1 - progress / GEOMETRIC_SHARE);
            return traffic.phases().getFirst().ratePerSecond()
                    * Math.max(INITIAL_WARMUP_SHARE, Math.min(progress, geometricShare));
        }
        long phaseEndMillis = 0;
        for (Phase phase : traffic.phases()) {
            phaseEndMillis += phase.durationSeconds() * 1_000L;
            if (timeMillis < phaseEndMillis) {
                return phase.ratePerSecond();
            }
        }
        return 0;
    }

    private double getBurstFactor(long timeMillis) {
        Bursts bursts = traffic.bursts();
        double meanFactor = 1 + (bursts.rateMultiplier() - 1) * bursts.durationMillis() / bursts.intervalMillis();
        return (isInBurst(timeMillis) ? bursts.rateMultiplier() : 1) / meanFactor;
    }

    private boolean isInBurst(long timeMillis) {
        Bursts bursts = traffic.bursts();
        return Math.floorMod(timeMillis, bursts.intervalMillis()) >= bursts.intervalMillis() - bursts.durationMillis();
    }
}
