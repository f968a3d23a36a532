package org.signonce.testkit.load;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.testkit.ledger.FundedLocks;
import org.signonce.testkit.report.AttemptStatistics;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.TrafficSpec;

/** One worker's share of the honest wallets and their traffic, divided among load threads. */
public final class HonestTraffic {
    private static final double MAX_RATE_PER_THREAD = 12_000;
    private static final int MIN_WALLETS_PER_THREAD = 100;
    private static final int MAX_THREADS = 256;
    private static final long DRAIN_POLL_INTERVAL_MILLIS = 100;

    private record RunningThread(ProductionEnvironment environment, LoadThread thread) {}

    private final RunContext context;
    private final TrafficSpec traffic;
    private final WalletFunding funding;
    private final List<WalletPool> pools;
    private final List<RunningThread> threads = new ArrayList<>();

    /** Generates new wallets and blocks until the ledger has confirmed their locks. */
    public HonestTraffic(RunContext context) throws InterruptedException {
        this.context = context;
        this.traffic = context.getWorkload().traffic();
        NetworkId networkId = context.getDirectory().parameters().networkId();
        int walletCount = context.getShare().divideCount(traffic.wallets().count());
        // The keys do not depend on the seed, so a repeated run on one cluster never meets its own earlier state.
        var keys = new WalletKeys(networkId, Hash.createRandom(new SecureRandom()), context.getKeyRange(), walletCount);
        context.getProgress()
                .accept("Funding %d wallets; their locks are confirmed with a batch".formatted(walletCount));
        this.funding = new WalletFunding(context, keys);
        FundedLocks locks = funding.fundAllWallets();
        this.pools = keys.divideByPartitionKey(countThreads(walletCount)).stream()
                .map(walletIndexes -> new WalletPool(networkId, traffic, keys, walletIndexes, locks))
                .toList();
    }

    /** Starts the warm-up, which leads into the measured interval at Unix time {@code startTimeMillis}. */
    public void start(long startTimeMillis) {
        funding.startTopUps();
        for (int index = 0; index < pools.size(); index++) {
            LoadThread.Assignment assignment = createAssignment(index);
            ProductionEnvironment environment = context.createEnvironment("thread-" + index);
            LoadThread thread = environment.callOnLoop(
                    () -> new LoadThread(environment, context, assignment, funding, startTimeMillis));
            environment.execute(thread::startDuePurchases);
            threads.add(new RunningThread(environment, thread));
        }
    }

    /** Waits until every tap has an outcome and every reversal a receipt. The checker reports what is left. */
    public void drain(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (countUnfinished() > 0 && System.nanoTime() < deadlineNanos) {
            Thread.sleep(DRAIN_POLL_INTERVAL_MILLIS);
        }
        context.getCounters().add("unfinished_attempts", countUnfinished());
        threads.forEach(running ->
                context.getCounters().addAll(running.environment().callOnLoop(running.thread()::getCounters)));
    }

    /** Returns a copy of the statistics of the measured seconds in {@code [startSecond, endSecond)}. */
    public List<AttemptStatistics> collectSeconds(int startSecond, int endSecond) {
        List<AttemptStatistics> seconds = Stream.generate(AttemptStatistics::new)
                .limit(endSecond - startSecond)
                .toList();
        for (RunningThread running : threads) {
            running.environment().runOnLoop(() -> {
                for (int second = startSecond; second < endSecond; second++) {
                    seconds.get(second - startSecond)
                            .add(running.thread().getSeconds().get(second));
                }
            });
        }
        return seconds;
    }

    private int countUnfinished() {
        return threads.stream()
                .mapToInt(running -> running.environment().callOnLoop(running.thread()::countUnfinished))
                .sum();
    }

    private int countThreads(int walletCount) {
        double ratePerSecond =
                traffic.findMaxRatePerSecond() / context.getShare().count();
        int neededCount = Math.clamp(
                (long) Math.ceil(ratePerSecond / MAX_RATE_PER_THREAD),
                1,
                Runtime.getRuntime().availableProcessors());
        int requestedCount = traffic.loadThreads() > 0 ? traffic.loadThreads() : neededCount;
        return Math.clamp(walletCount / MIN_WALLETS_PER_THREAD, 1, Math.min(MAX_THREADS, requestedCount));
    }

    /** The first thread of the first worker carries the hottest wallet's share on top of its equal share. */
    private LoadThread.Assignment createAssignment(int threadIndex) {
        long threadId = (long) context.getShare().index() * MAX_THREADS + threadIndex;
        double hottestShare = threadId == 0 ? traffic.wallets().hottestShare() : 0;
        double rateShare = hottestShare
                + (1 - traffic.wallets().hottestShare()) / context.getShare().count() / pools.size();
        return new LoadThread.Assignment(threadId, rateShare, hottestShare / rateShare, pools.get(threadIndex));
    }
}
