package org.signonce.testkit.load;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.runtime.Environment;
import org.signonce.testkit.load.ShopperModel.Purchase;
import org.signonce.testkit.report.AttemptStatistics;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.TrafficSpec;

/** One load thread: it starts each purchase at its scheduled time, whatever happened to the earlier ones. */
final class LoadThread {
    /** After this many purchases the event loop handles replies, so that a backlog does not delay them. */
    private static final int MAX_PURCHASES_PER_TICK = 512;

    /**
     * What distinguishes the threads of a run.
     *
     * @param threadId unique among all workers
     * @param rateShare this thread's share of the workload's rate
     */
    record Assignment(long threadId, double rateShare, double hottestWalletProbability, WalletPool wallets) {}

    private final Environment environment;
    private final TrafficSpec traffic;
    private final LatencyRecorder recorder;
    private final ArrivalProcess arrivals;
    private final ShopperModel shoppers;
    private final TapDriver driver;
    private final Duration tickInterval;
    private long maxLagNanos;
    private long unsentCount;
    private long unfundedCount;

    /** Runs on the event loop, as do all other methods. */
    LoadThread(
            Environment environment,
            RunContext context,
            Assignment assignment,
            WalletFunding funding,
            long startTimeMillis) {
        this.environment = environment;
        this.traffic = context.getWorkload().traffic();
        this.recorder = new LatencyRecorder(environment, startTimeMillis, traffic.sumDurationSeconds());
        this.tickInterval = Duration.ofNanos(traffic.terminalFlushIntervalMicros() * 1_000L);
        var random = new SplittableRandom(
                new SplittableRandom(context.getWorkload().seed()).nextLong() ^ assignment.threadId());
        this.shoppers = new ShopperModel(
                traffic,
                assignment.wallets(),
                funding,
                assignment.hottestWalletProbability(),
                environment,
                random.split());
        HistoryWriter history = context.createHistoryWriter("thread-" + assignment.threadId());
        this.driver = new TapDriver(
                environment,
                context,
                new TapDriver.ThreadState(assignment.threadId(), assignment.wallets(), shoppers, recorder, history));
        long warmupStartNanos = Math.clamp(recorder.getElapsedNanos(), traffic.warmupSeconds() * -1_000_000_000L, 0);
        this.arrivals = new ArrivalProcess(traffic, assignment.rateShare(), warmupStartNanos, random.split());
    }

    void startDuePurchases() {
        long nowNanos = recorder.getElapsedNanos();
        for (int count = 0; !arrivals.isFinished() && arrivals.getTimeNanos() <= nowNanos; count++) {
            if (count == MAX_PURCHASES_PER_TICK) {
                environment.schedule(Duration.ZERO, this::startDuePurchases);
                return;
            }
            startPurchase(arrivals.getTimeNanos(), nowNanos - arrivals.getTimeNanos());
            arrivals.advance();
        }
        if (!arrivals.isFinished()) {
            long remainingNanos = nowNanos + tickInterval.toNanos() - recorder.getElapsedNanos();
            environment.schedule(Duration.ofNanos(Math.max(0, remainingNanos)), this::startDuePurchases);
        }
    }

    int countUnfinished() {
        return driver.countUnfinished() + (arrivals.isFinished() ? 0 : 1);
    }

    List<AttemptStatistics> getSeconds() {
        return recorder.getSeconds();
    }

    Map<String, Long> getCounters() {
        return Map.of(
                "max_generator_lag_ms", maxLagNanos / 1_000_000,
                "unsent_attempts", unsentCount,
                "unfunded_attempts", unfundedCount);
    }

    /** An attempt that cannot be sent still counts as a failed one, so an overloaded generator lowers the ratios. */
    private void startPurchase(long scheduledNanos, long lagNanos) {
        if (scheduledNanos >= 0) {
            maxLagNanos = Math.max(maxLagNanos, lagNanos);
        }
        long timeoutMillis = traffic.tapTimeoutMillis() - lagNanos / 1_000_000;
        // A generator that signs only taps that are about to expire never catches up.
        if (2 * timeoutMillis <= traffic.tapTimeoutMillis()) {
            unsentCount++;
            recorder.getStatistics(scheduledNanos).recordAttempt();
            return;
        }
        Purchase purchase = shoppers.drawPurchase(arrivals.drawBurstIndex());
        if (purchase == null) {
            unfundedCount++;
            recorder.getStatistics(scheduledNanos).recordAttempt();
            recorder.getStatistics(scheduledNanos).recordRefused();
            return;
        }
        driver.startPurchase(purchase, scheduledNanos, Duration.ofMillis(timeoutMillis));
    }
}
