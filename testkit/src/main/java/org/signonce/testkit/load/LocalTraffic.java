package org.signonce.testkit.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.signonce.cluster.Role;
import org.signonce.cluster.process.WarmUp;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SignatureSupport;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.testkit.ledger.FundedLocks;
import org.signonce.testkit.report.AttemptStatistics;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.WorkerShare;
import org.signonce.testkit.workload.TrafficSpec;

/** The load threads of this process, with their wallets and terminals. */
final class LocalTraffic implements TrafficSource {
    private static final long DRAIN_POLL_INTERVAL_MILLIS = 100;

    private static final int MIN_RATE_FOR_WARM_UP = 2_000;
    private static final int WARM_UP_PAYMENTS = 32_000;
    private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(30);

    private record RunningThread(ProductionEnvironment environment, LoadThread thread) {}

    private final RunContext context;
    private final TrafficSpec traffic;
    private final LoadLayout layout;
    private final WalletFunding funding;
    private final List<RunningThread> threads = new ArrayList<>();

    /** Generates new wallets, and blocks until the ledger has confirmed their locks and the terminals are connected. */
    LocalTraffic(RunContext context, LoadLayout layout, int processIndex) throws InterruptedException {
        this.context = context;
        this.traffic = context.getWorkload().traffic();
        this.layout = layout;
        NetworkId networkId = context.getDirectory().parameters().networkId();
        int walletCount = new WorkerShare(processIndex, layout.processCount())
                .divideCount(context.getShare().divideCount(traffic.wallets().count()));
        SignatureSupport.warmUp();
        WalletKeys keys = WalletKeys.generate(context.getDirectory(), walletCount);
        this.funding = new WalletFunding(context, keys);
        if (traffic.warmupSeconds() == 0 && traffic.findMaxRatePerSecond() >= MIN_RATE_FOR_WARM_UP) {
            warmUpGenerator();
        }
        FundedLocks locks = funding.fundAllWallets();
        List<int[]> walletGroups = traffic.terminals().areSeparate()
                ? keys.divideEvenly(layout.threadsPerProcess())
                : keys.divideByPartitionKey(layout.threadsPerProcess());
        for (int[] walletIndexes : walletGroups) {
            int threadIndex = processIndex * layout.threadsPerProcess() + threads.size();
            LoadThread.Assignment assignment =
                    createAssignment(threadIndex, new WalletPool(networkId, traffic, keys, walletIndexes, locks));
            ProductionEnvironment environment = traffic.terminals().areSeparate()
                    ? context.createPacedEnvironment("thread-" + threadIndex)
                    : context.createEnvironment("thread-" + threadIndex);
            threads.add(new RunningThread(
                    environment,
                    environment.callOnLoop(() -> new LoadThread(environment, context, assignment, funding))));
        }
        context.runTasks(threads.stream()
                .<RunContext.Task>map(running -> () -> running.environment()
                        .<Boolean>await(callback -> running.thread().connect(() -> callback.accept(true))))
                .toList());
    }

    @Override
    public void start(long startTimeMillis) {
        funding.startTopUps();
        threads.forEach(
                running -> running.environment().execute(() -> running.thread().start(startTimeMillis)));
    }

    @Override
    public void drain(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (countUnfinished() > 0 && System.nanoTime() < deadlineNanos) {
            Thread.sleep(DRAIN_POLL_INTERVAL_MILLIS);
        }
        context.getCounters().add("unfinished_attempts", countUnfinished());
        threads.forEach(running ->
                context.getCounters().addAll(running.environment().callOnLoop(running.thread()::getCounters)));
    }

    @Override
    public List<AttemptStatistics> collectSeconds(int startSecond, int endSecond) {
        return AttemptStatistics.sumSeconds(threads.stream()
                .map(running -> running.environment()
                        .callOnLoop(() -> AttemptStatistics.sumSeconds(
                                List.of(running.thread().getSeconds().subList(startSecond, endSecond)))))
                .toList());
    }

    private int countUnfinished() {
        return threads.stream()
                .mapToInt(running -> running.environment().callOnLoop(running.thread()::countUnfinished))
                .sum();
    }

    /** The first thread of the first worker carries the hottest wallet's share on top of its equal share. */
    private LoadThread.Assignment createAssignment(int threadIndex, WalletPool wallets) {
        WorkerShare worker = context.getShare();
        long threadId = (long) worker.index() * LoadLayout.MAX_THREADS + threadIndex;
        double hottestShare = threadId == 0 ? traffic.wallets().hottestShare() : 0;
        double rateShare =
                hottestShare + (1 - traffic.wallets().hottestShare()) / worker.count() / layout.countThreads();
        var thread = new WorkerShare(threadIndex, layout.countThreads());
        int workerTerminalCount = worker.divideCount(traffic.terminals().count());
        return new LoadThread.Assignment(
                threadId,
                rateShare,
                hottestShare / rateShare,
                wallets,
                worker.findFirstIndex(traffic.terminals().count()) + thread.findFirstIndex(workerTerminalCount),
                thread.divideCount(workerTerminalCount));
    }

    /** A cold generator would fail its own taps. It compiles its code on a private network, and sends the cluster nothing. */
    private void warmUpGenerator() throws InterruptedException {
        try {
            WarmUp.runPayments(
                    Role.GATEWAY,
                    context.resolveScratchDirectory("warm-up"),
                    WARM_UP_PAYMENTS,
                    System.nanoTime() + WARM_UP_TIMEOUT.toNanos());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
