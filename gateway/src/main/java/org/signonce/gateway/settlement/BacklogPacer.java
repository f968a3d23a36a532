package org.signonce.gateway.settlement;

import java.time.Duration;
import org.signonce.runtime.Environment;

/**
 * Spaces out the submissions of a backlog, so that they take only the time that payments leave. The backlog shrinks even on a
 * gateway that has no such time. See journal/bugs/draining-backlog-failed-taps.md.
 */
final class BacklogPacer {
    /** A pause is this many times as long as the event loop stayed busy after the submission. */
    private static final int PAUSE_FACTOR = 6;

    private static final long MAX_PAUSE_NANOS = 1_000_000_000;

    /** A pause ends early enough for the submissions to carry this percentage of the new bytes. */
    private static final int MIN_DRAIN_PERCENT = 150;

    private final Environment environment;
    private final Runnable onResumed;
    private long pauseCount;

    /** Positive during a pause. */
    private long remainingBytes;

    BacklogPacer(Environment environment, Runnable onResumed) {
        this.environment = environment;
        this.onResumed = onResumed;
    }

    boolean isPaused() {
        return remainingBytes > 0;
    }

    void recordNewEntry(long payloadBytes) {
        remainingBytes -= payloadBytes * MIN_DRAIN_PERCENT / 100;
    }

    /** Starts the pause after a submission of {@code payloadBytes}. Run the result just before that is sent or abandoned. */
    Runnable startPause(long payloadBytes) {
        long pauseIndex = ++pauseCount;
        remainingBytes = payloadBytes;
        return () -> {
            long startNanos = environment.getMonotonicNanos();
            environment.execute(() -> environment.schedule(
                    Duration.ofNanos(
                            Math.min(MAX_PAUSE_NANOS, PAUSE_FACTOR * (environment.getMonotonicNanos() - startNanos))),
                    () -> endPause(pauseIndex)));
        };
    }

    private void endPause(long pauseIndex) {
        if (pauseIndex == pauseCount) {
            remainingBytes = 0;
            onResumed.run();
        }
    }
}
