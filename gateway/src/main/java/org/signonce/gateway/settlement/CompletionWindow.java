package org.signonce.gateway.settlement;

import java.time.Duration;
import org.signonce.gateway.payment.AdmissionControl;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Limits the completions in flight to what the guarantors answer quickly, so that they build no queue in front of
 * payments. The window grows by a quarter per fast round trip and halves per slow one.
 */
final class CompletionWindow {
    private static final int MIN_BYTES = 32 << 10;
    private static final int MAX_BYTES = 1 << 20;
    /** An entry also costs a round of messages and fsyncs, however small it is. */
    private static final int ENTRY_OVERHEAD_BYTES = 8 << 10;

    private static final long MAX_FAST_MILLIS = 100;
    /** An attempt that waits for silent operators uses no capacity, so it leaves the window after this time. */
    private static final Duration MAX_SLOT_TIME = Duration.ofMillis(250);

    private final Environment environment;
    private final AdmissionControl admission;
    private final Runnable onSlotReleased;
    private long limitBytes = MIN_BYTES;
    private long bytesInFlight;

    CompletionWindow(Environment environment, AdmissionControl admission, Runnable onSlotReleased) {
        this.admission = admission;
        this.environment = environment;
        this.onSlotReleased = onSlotReleased;
    }

    boolean hasCapacity() {
        return bytesInFlight < limitBytes;
    }

    Slot acquireSlot(int payloadBytes) {
        int bytes = payloadBytes + ENTRY_OVERHEAD_BYTES;
        bytesInFlight += bytes;
        return new Slot(bytes);
    }

    /** The share of one outbox entry. */
    final class Slot {
        private final long startMillis = environment.getMonotonicMillis();
        private final Cancellable timer = environment.schedule(MAX_SLOT_TIME, () -> release(false));
        private int bytes;

        private Slot(int bytes) {
            this.bytes = bytes;
        }

        /** Only an attempt that got answers, as {@code hasProgress} says, shows that there is spare capacity. */
        void release(boolean hasProgress) {
            // With no payment to delay, a longer queue is harmless.
            long maxFastMillis = admission.getInFlightCount() == 0 ? MAX_SLOT_TIME.toMillis() - 1 : MAX_FAST_MILLIS;
            if (environment.getMonotonicMillis() - startMillis > maxFastMillis) {
                limitBytes = Math.max(MIN_BYTES, limitBytes - bytes / 2);
            } else if (hasProgress && 2 * bytesInFlight >= limitBytes) {
                limitBytes = Math.min(MAX_BYTES, limitBytes + bytes / 4);
            }
            timer.cancel();
            bytesInFlight -= bytes;
            bytes = 0;
            environment.execute(onSlotReleased);
        }
    }
}
