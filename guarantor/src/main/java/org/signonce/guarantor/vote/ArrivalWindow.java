package org.signonce.guarantor.vote;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.time.Duration;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Decides how long requests wait for others, with which they share a signature batch and a commit. A commit costs as much
 * as a hundred votes, whatever its size. The first request opens the window. It closes when every active connection has
 * sent a request, or after {@code maxDuration}. Gateways send at the same instants, so it is usually brief.
 */
final class ArrivalWindow {
    /** A connection is active for this long after a request, which exceeds a gateway's batch interval. */
    private static final long ACTIVE_NANOS = 50_000_000;

    private final Environment environment;
    private final Duration maxDuration;
    private final Runnable onClosed;

    /** The time of each active connection's latest request, the oldest first. */
    private final Long2LongLinkedOpenHashMap arrivalNanosByConnection = new Long2LongLinkedOpenHashMap();

    private Cancellable timer = Cancellable.NONE;
    private long openNanos;
    private boolean isOpen;
    private boolean isClosing;

    ArrivalWindow(Environment environment, Duration maxDuration, Runnable onClosed) {
        this.environment = environment;
        this.maxDuration = maxDuration;
        this.onClosed = onClosed;
    }

    boolean isOpen() {
        return isOpen;
    }

    void recordArrival(long connectionId) {
        long nowNanos = environment.getMonotonicNanos();
        boolean isFirst = !isOpen;
        if (isFirst) {
            isOpen = true;
            openNanos = nowNanos;
        }
        arrivalNanosByConnection.putAndMoveToLast(connectionId, nowNanos);
        while (nowNanos - getOldestArrivalNanos() > ACTIVE_NANOS) {
            arrivalNanosByConnection.removeFirstLong();
        }
        if (isClosing) {
            return;
        }
        if (getOldestArrivalNanos() - openNanos >= 0) {
            isClosing = true;
            timer.cancel();
            // Deferred, so that the requests that follow in the same socket read are included.
            environment.execute(this::close);
        } else if (isFirst) {
            timer = environment.schedule(maxDuration, this::close);
        }
    }

    private long getOldestArrivalNanos() {
        return arrivalNanosByConnection.get(arrivalNanosByConnection.firstLongKey());
    }

    private void close() {
        isOpen = false;
        isClosing = false;
        onClosed.run();
    }
}
