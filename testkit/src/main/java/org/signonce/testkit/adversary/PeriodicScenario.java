package org.signonce.testkit.adversary;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.Scenario;

/**
 * Runs attempts at a fixed rate, open loop. The attempts that are due at one tick form a round, which is blocking code
 * on its own virtual thread.
 */
abstract class PeriodicScenario implements Scenario {
    private static final long TICK_MILLIS = 20;
    private static final int MAX_OPEN_ROUNDS = 50_000;
    private static final long ROUND_TIMEOUT_MILLIS = 600_000;

    /** The work of one scenario, created when the cluster is running. */
    interface Attack {
        void runRound(int attemptCount) throws InterruptedException;

        /** Runs once after all rounds have ended. */
        default void finishAttack() throws InterruptedException {}
    }

    private final String name;
    private final double ratePerSecond;
    private final ExecutorService roundThreads = Executors.newVirtualThreadPerTaskExecutor();
    private final Semaphore roundPermits = new Semaphore(MAX_OPEN_ROUNDS);
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private @Nullable Attacker attacker;
    private @Nullable Attack attack;
    private RunContext.@Nullable RunningTask ticker;
    private volatile boolean isStopping;

    PeriodicScenario(String name, double ratePerSecond) {
        this.name = name;
        this.ratePerSecond = ratePerSecond;
    }

    abstract Attack createAttack(Attacker attacker) throws InterruptedException;

    /** Returns whether attempts also run, uncounted, during the warm-up. */
    boolean runsDuringWarmup() {
        return false;
    }

    /** Returns whether the attempts of one tick share a round. If not, each has its own, and they wait in parallel. */
    boolean sharesRounds() {
        return true;
    }

    final boolean isEnabled() {
        return ratePerSecond > 0;
    }

    @Override
    public final void prepare(RunContext context) throws InterruptedException {
        Attacker created = new Attacker(context, name);
        attacker = created;
        attack = createAttack(created);
        context.startTask(failure::get);
    }

    @Override
    public final void beginWarmup() {
        if (runsDuringWarmup()) {
            startTicker();
        }
    }

    @Override
    public final void start() {
        Objects.requireNonNull(attacker).beginMeasuring();
        if (!runsDuringWarmup()) {
            startTicker();
        }
    }

    @Override
    public final void stop() throws InterruptedException {
        isStopping = true;
        Objects.requireNonNull(ticker).await();
        roundThreads.shutdown();
        // A round may wait for two confirmations in sequence: of its funding, and of its reclaim.
        long timeoutMillis = ROUND_TIMEOUT_MILLIS
                + 2 * Objects.requireNonNull(attacker).getParameters().getSettlementMarginMillis();
        if (!roundThreads.awaitTermination(timeoutMillis, TimeUnit.MILLISECONDS)) {
            throw new IllegalStateException("the rounds of %s did not end within %d ms".formatted(name, timeoutMillis));
        }
        Objects.requireNonNull(attack).finishAttack();
        Objects.requireNonNull(attacker).getTerminal().awaitReversals();
    }

    /** Runs {@code task} like a round: {@link #stop} waits for it, and its failure fails the run. */
    final void startRound(RunContext.Task task) {
        if (isStopping || !roundPermits.tryAcquire()) {
            Objects.requireNonNull(attacker).addCount("skipped_cheating_rounds", isStopping ? 0 : 1);
            return;
        }
        roundThreads.execute(() -> {
            try {
                task.run();
            } catch (Throwable cause) {
                failure.completeExceptionally(cause);
            } finally {
                roundPermits.release();
            }
        });
    }

    private void startTicker() {
        RunContext context = Objects.requireNonNull(attacker).getContext();
        Attack running = Objects.requireNonNull(attack);
        double attemptsPerNano = ratePerSecond / context.getShare().count() / 1e9;
        ticker = context.startTask(() -> {
            long startNanos = System.nanoTime();
            long startedCount = 0;
            while (!isStopping) {
                long dueCount = 1 + (long) ((System.nanoTime() - startNanos) * attemptsPerNano);
                int attemptCount = Math.toIntExact(dueCount - startedCount);
                startedCount = dueCount;
                int roundSize = sharesRounds() ? attemptCount : 1;
                for (int index = 0; index < attemptCount; index += roundSize) {
                    startRound(() -> running.runRound(roundSize));
                }
                Thread.sleep(TICK_MILLIS);
            }
        });
    }
}
