package org.signonce.gateway.deferred;

import java.util.function.BooleanSupplier;
import org.signonce.protocol.api.gateway.PaymentOutcome;

/**
 * How many taps of a {@link CollectionQueue} are in progress. They share every queue with online taps, so their latency shows what they cost
 * those. The window grows while that latency is low, and shrinks at the first sign of a queue.
 */
final class CollectionWindow {
    static final int INITIAL_SIZE = 16;
    static final int MAX_SIZE = 1_024;

    private static final int MIN_SILENT_SIZE = 8;
    private static final long PERIOD_MILLIS = 100;

    /** After so long without a collection, the measurements are outdated. */
    private static final long IDLE_MILLIS = 10_000;

    private final long deadlineMillis;
    private final BooleanSupplier isCongested;
    private int size = INITIAL_SIZE;

    /** The lowest mean latency of a period, which the distances between the nodes explain. */
    private double floorMillis = Double.MAX_VALUE;

    private long periodStartMillis = Long.MIN_VALUE / 2;
    private long latencySumMillis;
    private int sampleCount;
    private boolean hasOverload;
    private boolean wasFull;

    /** @param deadlineMillis that of an online tap */
    CollectionWindow(long deadlineMillis, BooleanSupplier isCongested) {
        this.deadlineMillis = deadlineMillis;
        this.isCongested = isCongested;
    }

    boolean hasRoom(int runningCount, long nowMillis) {
        if (nowMillis - periodStartMillis >= IDLE_MILLIS) {
            size = INITIAL_SIZE;
            floorMillis = Double.MAX_VALUE;
            startPeriod(nowMillis);
        } else if (nowMillis - periodStartMillis >= PERIOD_MILLIS && sampleCount > 0) {
            resize();
            startPeriod(nowMillis);
        }
        wasFull |= runningCount >= size;
        return runningCount < size;
    }

    void recordOutcome(PaymentOutcome outcome, long latencyMillis) {
        // A refusal takes another path, whose latency says nothing about the queues.
        if (outcome.isAccepted() || outcome.indicatesOverload()) {
            hasOverload |= outcome.indicatesOverload();
            latencySumMillis += latencyMillis;
            sampleCount++;
        }
    }

    /** Notes a tap that got no answer while no other did. The remaining size lets taps pass a few that fail for reasons of their own. */
    void recordSilence() {
        size = Math.max(Math.min(size, MIN_SILENT_SIZE), size - 1);
    }

    boolean isOverdue(long latencyMillis) {
        return latencyMillis > deadlineMillis;
    }

    int getSize() {
        return size;
    }

    private void resize() {
        double meanMillis = (double) latencySumMillis / sampleCount;
        floorMillis = hasOverload ? floorMillis : Math.min(floorMillis, meanMillis);
        double targetMillis = Math.max(deadlineMillis / 5.0, floorMillis + deadlineMillis / 15.0);
        if (hasOverload || meanMillis > targetMillis || isCongested.getAsBoolean()) {
            size = Math.max(1, size * 3 / 4);
        } else if (wasFull) {
            size = Math.min(MAX_SIZE, size + 2 + size / 16);
        }
    }

    private void startPeriod(long nowMillis) {
        periodStartMillis = nowMillis;
        latencySumMillis = 0;
        sampleCount = 0;
        hasOverload = false;
        wasFull = false;
    }
}
