package org.signonce.testkit.load;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.runtime.Environment;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.testkit.load.ShopperModel.Purchase;
import org.signonce.testkit.report.AttemptStatistics;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.terminal.SeparateTerminalPool;
import org.signonce.testkit.terminal.SharedTerminalPool;
import org.signonce.testkit.terminal.TerminalContext;
import org.signonce.testkit.terminal.TerminalPool;
import org.signonce.testkit.workload.TerminalSpec;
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
     * @param firstTerminalId the first of this thread's {@code terminalCount} separate terminals
     */
    record Assignment(
            long threadId,
            double rateShare,
            double hottestWalletProbability,
            WalletPool wallets,
            int firstTerminalId,
            int terminalCount) {}

    private final Environment environment;
    private final TrafficSpec traffic;
    private final LatencyRecorder recorder;
    private final double rateShare;
    private final SplittableRandom arrivalRandom;
    private final TerminalPool terminals;
    private final ShopperModel shoppers;
    private final IncomingFunds incoming;
    private final TapDriver driver;
    private final Duration tickInterval;
    private boolean hasArrivals = true;
    private long connectionCount;
    private long extraHttpConnectionCount;
    private long maxLagNanos;
    private long unsentCount;
    private long unfundedCount;

    /** Runs on the event loop, as do all other methods. */
    LoadThread(ProductionEnvironment environment, RunContext context, Assignment assignment, WalletFunding funding) {
        this.environment = environment;
        this.traffic = context.getWorkload().traffic();
        this.recorder = new LatencyRecorder(environment, traffic.sumDurationSeconds());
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
        this.rateShare = assignment.rateShare();
        this.incoming = new IncomingFunds(environment, context, assignment.wallets(), recorder);
        this.arrivalRandom = random.split();
        this.driver = new TapDriver(
                environment,
                context,
                new TapDriver.ThreadState(assignment.wallets(), shoppers, incoming, recorder, history),
                listener -> {
                    List<TerminalContext> sites = IntStream.range(
                                    0, context.getWorkload().sites().count())
                            .mapToObj(site -> TerminalContext.create(environment, context, listener, site))
                            .toList();
                    return assignment.terminalCount() > 0
                            ? new SeparateTerminalPool(
                                    sites,
                                    context,
                                    assignment.firstTerminalId(),
                                    assignment.terminalCount(),
                                    random.split())
                            : new SharedTerminalPool(
                                    sites.get((int) (assignment.threadId() % sites.size())),
                                    context.getMerchants(),
                                    assignment.threadId());
                });
        this.terminals = driver.getTerminals();
    }

    void connect(Runnable onFinished) {
        terminals.connect(onFinished);
    }

    /** Starts the warm-up, which leads into the measured interval at Unix time {@code startTimeMillis}. */
    void start(long startTimeMillis) {
        recorder.setStartTime(startTimeMillis);
        for (TerminalSpec.Reconnection reconnection : traffic.terminals().reconnections()) {
            if (reconnection.atSeconds() < traffic.sumDurationSeconds()) {
                long delayNanos = (long) (reconnection.atSeconds() * 1e9) - recorder.getElapsedNanos();
                environment.schedule(Duration.ofNanos(delayNanos), () -> terminals.reconnect(reconnection.share()));
            }
        }
        long warmupStartNanos = Math.clamp(recorder.getElapsedNanos(), traffic.warmupSeconds() * -1_000_000_000L, 0);
        startDuePurchases(new ArrivalProcess(traffic, rateShare, warmupStartNanos, arrivalRandom));
    }

    private void startDuePurchases(ArrivalProcess arrivals) {
        long nowNanos = recorder.getElapsedNanos();
        for (int count = 0; !arrivals.isFinished() && arrivals.getTimeNanos() <= nowNanos; count++) {
            if (count == MAX_PURCHASES_PER_TICK) {
                environment.schedule(Duration.ZERO, () -> startDuePurchases(arrivals));
                return;
            }
            startPurchase(arrivals, nowNanos - arrivals.getTimeNanos());
            arrivals.advance();
        }
        if (arrivals.isFinished()) {
            hasArrivals = false;
            connectionCount = terminals.countConnections();
            extraHttpConnectionCount = terminals.countExtraHttpConnections();
        } else {
            long remainingNanos = nowNanos + tickInterval.toNanos() - recorder.getElapsedNanos();
            environment.schedule(Duration.ofNanos(Math.max(0, remainingNanos)), () -> startDuePurchases(arrivals));
        }
    }

    int countUnfinished() {
        return driver.countUnfinished() + (hasArrivals ? 1 : 0);
    }

    List<AttemptStatistics> getSeconds() {
        return recorder.getSeconds();
    }

    Map<String, Long> getCounters() {
        Map<String, Long> counters = driver.getCounters();
        counters.put("max_generator_lag_ms", maxLagNanos / 1_000_000);
        counters.put("unsent_attempts", unsentCount);
        counters.put("unfunded_attempts", unfundedCount);
        counters.put("terminal_connections", connectionCount);
        counters.put("extra_http_connections", extraHttpConnectionCount);
        return counters;
    }

    /** An attempt that cannot be sent still counts as a failed one, so an overloaded generator lowers the ratios. */
    private void startPurchase(ArrivalProcess arrivals, long lagNanos) {
        long scheduledNanos = arrivals.getTimeNanos();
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
        IncomingFunds.ReceivedLock received = incoming.pollReceivedLock();
        Purchase purchase = received == null
                ? shoppers.drawPurchase(terminals, arrivals.drawBurstIndex())
                : shoppers.drawRespend(terminals, arrivals.drawBurstIndex(), received);
        if (purchase == null) {
            unfundedCount++;
            recorder.getStatistics(scheduledNanos).recordAttempt();
            recorder.getStatistics(scheduledNanos).recordRefused();
            return;
        }
        driver.startPurchase(purchase, scheduledNanos, Duration.ofMillis(timeoutMillis));
    }
}
