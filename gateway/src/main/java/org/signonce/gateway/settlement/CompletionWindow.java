package org.signonce.gateway.settlement;

import java.time.Duration;
import org.signonce.gateway.payment.AdmissionControl;
import org.signonce.gateway.payment.QueueingDelayMeter;
import org.signonce.runtime.Environment;

/**
 * Limits the reversed spends of one committee that wait for votes, so that they use spare capacity and build only a short
 * queue in front of payments. Distant or slow operators do not count as a queue. See journal/failed-taps.md.
 */
final class CompletionWindow {
    private static final int MIN_SPENDS = 8;
    /** The highest limit, relative to the least window of payments. */
    private static final double MAX_SHARE = 0.375;

    private static final long MAX_QUEUEING_MILLIS = 50;

    /** A round that waits for silent operators uses no capacity, so it leaves the window after this time. */
    private static final Duration MAX_SLOT_TIME = Duration.ofMillis(250);

    private final Environment environment;
    private final AdmissionControl admission;
    private final QueueingDelayMeter delayMeter = new QueueingDelayMeter();
    private final int minLimit;
    private final int maxLimit;
    private int limit;
    private int inFlightCount;

    CompletionWindow(Environment environment, AdmissionControl admission) {
        this.environment = environment;
        this.admission = admission;
        this.minLimit = Math.max(MIN_SPENDS, admission.getMinWindowSize() / ReversalLimits.PAYMENTS_PER_REVERSAL);
        this.maxLimit = Math.max(minLimit, (int) (MAX_SHARE * admission.getMinWindowSize()));
        this.limit = minLimit;
    }

    /** Returns how many more spends may start now; negative if too many have. */
    int getFreeCount() {
        int share = ReversalLimits.computeCongestedShare(admission);
        if (!admission.isCongested()) {
            return limit - inFlightCount;
        }
        limit = Math.max(minLimit, Math.min(limit, 2 * share));
        return Math.min(limit, share) - inFlightCount;
    }

    Slot acquireSlot(int spendCount) {
        inFlightCount += spendCount;
        Slot slot = new Slot(spendCount);
        environment.schedule(MAX_SLOT_TIME, slot::release);
        return slot;
    }

    /** The share of one round. */
    final class Slot {
        private final int spendCount;
        private final boolean isLimitReached = 2 * inFlightCount >= limit;
        private boolean isReleased;

        private Slot(int spendCount) {
            this.spendCount = spendCount;
        }

        /** Over one round trip, the limit grows by half if answers were fast, and halves if they were slow. */
        void recordLatency(long latencyMillis) {
            int step = Math.ceilDiv(spendCount, 2);
            if (delayMeter.measureDelayMillis(environment.getMonotonicMillis(), latencyMillis) > MAX_QUEUEING_MILLIS) {
                limit = Math.max(minLimit, limit - step);
            } else if (isLimitReached) {
                limit = Math.min(maxLimit, limit + step);
            }
        }

        void release() {
            inFlightCount -= isReleased ? 0 : spendCount;
            isReleased = true;
        }
    }
}
