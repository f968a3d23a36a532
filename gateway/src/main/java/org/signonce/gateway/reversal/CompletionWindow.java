package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.signonce.gateway.payment.QueueingDelayMeter;
import org.signonce.runtime.Environment;

/**
 * Limits the reversed spends that wait for votes. They get their {@link ReservedShare}, and
 * beyond it the capacity that builds only a short queue in front of payments. Distant or slow operators do not count as a queue.
 */
final class CompletionWindow {
    private static final int INITIAL_LIMIT = 8;
    private static final long MAX_QUEUEING_MILLIS = 50;

    /** A round that waits for silent operators uses no capacity, so it leaves the window after this time. */
    private static final Duration MAX_SLOT_TIME = Duration.ofMillis(250);

    private final Environment environment;
    private final ReservedShare share;
    private final Map<Integer, QueueingDelayMeter> delayMetersByCommittee = new HashMap<>();
    private int limit;
    private int inFlightCount;

    CompletionWindow(Environment environment, ReservedShare share) {
        this.environment = environment;
        this.share = share;
        this.limit = Math.max(INITIAL_LIMIT, share.getMinCount());
    }

    /** Returns how many more spends may start now. If {@code isCongested}, only the reserved share counts. */
    int getFreeCount(boolean isCongested) {
        int reservedCount = share.getCount();
        if (isCongested) {
            limit = Math.min(limit, 2 * reservedCount);
        }
        return Math.max(0, (isCongested ? reservedCount : Math.max(limit, reservedCount)) - inFlightCount);
    }

    Slot acquireSlot(int committeeId, int spendCount) {
        inFlightCount += spendCount;
        Slot slot = new Slot(
                delayMetersByCommittee.computeIfAbsent(committeeId, _ -> new QueueingDelayMeter()), spendCount);
        environment.schedule(MAX_SLOT_TIME, slot::release);
        return slot;
    }

    /** The share of one round. */
    final class Slot {
        private final QueueingDelayMeter delayMeter;
        private final int spendCount;
        private final boolean isLimitReached = 2 * inFlightCount >= limit;
        private boolean isReleased;

        private Slot(QueueingDelayMeter delayMeter, int spendCount) {
            this.delayMeter = delayMeter;
            this.spendCount = spendCount;
        }

        /** Over one round trip, the limit grows by half if answers were fast, and halves if they were slow. */
        void recordLatency(long latencyMillis) {
            int step = Math.ceilDiv(spendCount, 2);
            if (delayMeter.measureDelayMillis(environment.getMonotonicMillis(), latencyMillis) > MAX_QUEUEING_MILLIS) {
                limit = Math.max(share.getMinCount(), limit - step);
            } else if (isLimitReached) {
                limit = Math.min(share.getMaxCount(), limit + step);
            }
        }

        void release() {
            inFlightCount -= isReleased ? 0 : spendCount;
            isReleased = true;
        }
    }
}
