package org.signonce.gateway.payment;

import java.util.ArrayDeque;
import org.signonce.gateway.config.GatewayConfig;

/**
 * Bounds the payments that a committee works on at once, so that they finish within a target latency wherever the
 * bottleneck is. By Little's law that is the recent throughput times the target.
 *
 * <p>Throughput equals capacity only while a queue exists. So the bound applies only once a batch has run for half of
 * the deadline, and for as long as it then holds payments back. See journal/flow-control.md.
 */
final class PaymentWindow {
    /** The rest of the deadline is for the wait for a batch, the network and the terminal's two log writes. */
    private static final double TARGET_SHARE_OF_DEADLINE = 0.6;

    private static final long LIMITING_MEMORY_MILLIS = 500;

    /** Throughput is averaged over this many target latencies. */
    private static final int AVERAGED_TARGETS = 3;

    /** The window holds at least this many batches. A single one would leave each stage idle most of the time. */
    private static final int MIN_BATCHES = 3;

    private record FinishedBatch(long timeMillis, long durationMillis, double acceptedWeight) {}

    private final GatewayConfig config;
    private final long targetMillis;
    private final ArrayDeque<FinishedBatch> recentBatches = new ArrayDeque<>();
    private long limitingUntilMillis = Long.MIN_VALUE;

    PaymentWindow(GatewayConfig config) {
        this.config = config;
        this.targetMillis = (long) (TARGET_SHARE_OF_DEADLINE * config.deadlineMillis());
    }

    /** Returns what an accepted payment counts. One that came with less time counts less, which lowers the latency. */
    double computeWeight(long timeoutMillis) {
        return Math.min(1.0, (double) timeoutMillis / config.deadlineMillis());
    }

    /** {@code acceptedWeight} is the sum of {@link #computeWeight} over the payments that have just been accepted. */
    void recordAcceptance(long nowMillis, long durationMillis, double acceptedWeight) {
        recentBatches.addLast(new FinishedBatch(nowMillis, durationMillis, acceptedWeight));
    }

    /** Notes that the limit has held a payment back. */
    void recordLimiting(long nowMillis) {
        limitingUntilMillis = nowMillis + LIMITING_MEMORY_MILLIS;
    }

    /** {@code oldestAgeMillis} is how long the oldest unfinished batch has run, or 0. */
    boolean isLimiting(long nowMillis, long oldestAgeMillis) {
        return 2 * oldestAgeMillis > config.deadlineMillis() || nowMillis < limitingUntilMillis;
    }

    /** Returns how many payments may run once the next batch has joined {@code runningCount} others. */
    int computeLimit(long nowMillis, long oldestAgeMillis, int runningCount) {
        removeOldBatches(nowMillis);
        if (!isLimiting(nowMillis, oldestAgeMillis)) {
            return Integer.MAX_VALUE;
        }
        double acceptedWeight = recentBatches.stream()
                .mapToDouble(FinishedBatch::acceptedWeight)
                .sum();
        int limit = Math.max(config.minPaymentsInFlight(), (int) (acceptedWeight / AVERAGED_TARGETS));
        return Math.min(limit, runningCount + Math.ceilDiv(limit, MIN_BATCHES));
    }

    /** Returns the time below which a payment that starts now has no chance. */
    long estimateMinLatencyMillis(long nowMillis) {
        removeOldBatches(nowMillis);
        return Math.min(
                targetMillis,
                recentBatches.stream()
                        .mapToLong(FinishedBatch::durationMillis)
                        .min()
                        .orElse(0));
    }

    private void removeOldBatches(long nowMillis) {
        while (!recentBatches.isEmpty()
                && recentBatches.getFirst().timeMillis < nowMillis - AVERAGED_TARGETS * targetMillis) {
            recentBatches.removeFirst();
        }
    }
}
