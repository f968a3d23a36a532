package org.signonce.gateway.store;

import java.time.Duration;

/**
 * How long one gateway, which may be this one, usually takes for a durable write, and whether it is late now.
 *
 * <p>A gateway becomes late when a write outlasts its hedge delay. No payment waits for it from then on. It only gets one duplicate write
 * at a time, as a probe, until such a write is in time or beats the others. Heartbeats cannot replace these probes, because they do not touch the disk.
 */
public final class WriteLatency {
    private static final long MIN_MARGIN_MILLIS = 20;
    private static final long MAX_MARGIN_MILLIS = 40;
    private static final long MIN_PROBE_INTERVAL_MILLIS = 100;

    private static final long UNSTEADY_MILLIS = 3_000;

    /** Exceeds the time slices that a starved host withholds. */
    private static final long SILENCE_MILLIS = 150;

    private static final long NO_WRITE = Long.MAX_VALUE;

    private double usualMillis;

    /** The start of the first write that no success has followed. */
    private long firstUnansweredMillis = NO_WRITE;

    private long unsteadyUntilMillis = Long.MIN_VALUE;
    private long nextProbeMillis = Long.MIN_VALUE;
    private int openWriteCount;
    private boolean isLate;

    /** One write. */
    public final class Write {
        private final long startMillis;
        private final long hedgeDelayMillis;
        private final boolean isProbe = isLate;
        private boolean isOpen = true;

        private Write(long startMillis, long hedgeDelayMillis) {
            this.startMillis = startMillis;
            this.hedgeDelayMillis = hedgeDelayMillis;
        }

        public Duration getHedgeDelay() {
            return Duration.ofMillis(hedgeDelayMillis);
        }

        /** Call this once the hedge delay has passed. It has no effect on a write that has ended. */
        public void recordLateness() {
            isLate |= isOpen;
        }

        /**
         * Only a probe that beats the other gateways raises the usual latency, because then the whole network is slower. Otherwise a gateway
         * that slows down gradually would never be late.
         *
         * @param wasAwaited whether the caller was still waiting for a result
         */
        public void recordSuccess(long nowMillis, boolean wasAwaited) {
            closeWrite();
            firstUnansweredMillis = NO_WRITE;
            long latencyMillis = nowMillis - startMillis;
            if (latencyMillis < usualMillis) {
                usualMillis -= (usualMillis - latencyMillis) / 64;
            } else if (isProbe && wasAwaited) {
                // The limit keeps one pause of this process from raising the hedge delay for long.
                usualMillis += (Math.min(latencyMillis, 2 * hedgeDelayMillis) - usualMillis) / 2;
            }
            unsteadyUntilMillis = latencyMillis > hedgeDelayMillis ? nowMillis + UNSTEADY_MILLIS : unsteadyUntilMillis;
            isLate &= latencyMillis > hedgeDelayMillis && !(isProbe && wasAwaited);
        }

        public void recordFailure() {
            closeWrite();
        }

        private void closeWrite() {
            isOpen = false;
            openWriteCount--;
        }
    }

    /** {@code roundTripMillis} is a lower bound on the latency, which applies until there are enough samples. */
    public Write startWrite(long nowMillis, long roundTripMillis) {
        openWriteCount++;
        firstUnansweredMillis = Math.min(firstUnansweredMillis, nowMillis);
        nextProbeMillis = nowMillis + MIN_PROBE_INTERVAL_MILLIS;
        long expectedMillis = Math.max(roundTripMillis, Math.round(usualMillis));
        return new Write(
                nowMillis, expectedMillis + Math.clamp(expectedMillis / 2, MIN_MARGIN_MILLIS, MAX_MARGIN_MILLIS));
    }

    public boolean isLate() {
        return isLate;
    }

    /** Returns whether a recent write was late. A host that withholds CPU time lets most writes be in time. */
    boolean isUnsteady(long nowMillis) {
        return nowMillis < unsteadyUntilMillis;
    }

    /** Returns whether a write is open and none has succeeded for long. A further one would only wait behind it. */
    boolean isSilent(long nowMillis) {
        return openWriteCount > 0 && firstUnansweredMillis < nowMillis - SILENCE_MILLIS;
    }

    public boolean needsProbe(long nowMillis) {
        return isLate && openWriteCount == 0 && nowMillis >= nextProbeMillis;
    }

    /** Returns 0 unless the gateway is late. Among late ones, a lower rank has fewer unanswered writes. */
    public int getRank() {
        return isLate ? 1 + openWriteCount : 0;
    }
}
