package org.signonce.simulator;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.signonce.simulator.common.Counters;

/** Runs one scenario for a range of seeds on several threads. A scenario returns its counters or throws. */
public final class SeedRunner {
    /** No further seed starts after this many failures. */
    private static final int MAX_FAILURES = 50;

    /** {@code counters} are the sums over the seeds that passed. */
    public record Report(long passedCount, SortedMap<Long, Throwable> failuresBySeed, Map<String, Long> counters) {}

    private final LongFunction<Map<String, Long>> scenario;
    private final LongConsumer onProgress;
    private final Counters totals = new Counters();
    private final SortedMap<Long, Throwable> failures = new TreeMap<>();
    private long passedCount;

    private SeedRunner(LongFunction<Map<String, Long>> scenario, LongConsumer onProgress) {
        this.scenario = scenario;
        this.onProgress = onProgress;
    }

    /** Runs the seeds in {@code [firstSeed, firstSeed + seedCount)}; {@code onProgress} receives the number finished. */
    public static Report runSeeds(
            LongFunction<Map<String, Long>> scenario,
            long firstSeed,
            long seedCount,
            int threadCount,
            LongConsumer onProgress) {
        SeedRunner runner = new SeedRunner(scenario, onProgress);
        AtomicLong nextIndex = new AtomicLong();
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            for (int thread = 0; thread < threadCount; thread++) {
                threads.execute(() -> {
                    long index = nextIndex.getAndIncrement();
                    while (index < seedCount && runner.runSeed(firstSeed + index)) {
                        index = nextIndex.getAndIncrement();
                    }
                });
            }
        }
        return new Report(runner.passedCount, runner.failures, runner.totals.toMap());
    }

    /** Returns whether to continue with another seed. */
    private boolean runSeed(long seed) {
        try {
            Map<String, Long> counters = scenario.apply(seed);
            synchronized (this) {
                counters.forEach(totals::add);
                passedCount++;
            }
        } catch (RuntimeException | Error failure) {
            synchronized (this) {
                failures.put(seed, failure);
            }
        }
        synchronized (this) {
            onProgress.accept(passedCount + failures.size());
            return failures.size() < MAX_FAILURES;
        }
    }
}
