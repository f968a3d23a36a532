package org.signonce.guarantor.vote;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Decides how long requests wait for others, with which they share a signature batch and a commit. A commit costs as much
 * as dozens of votes, whatever its size. Gateways send periodically and at the same instants, so the requests that arrived
 * together last time will do so again. The first request opens the window. It closes when those others have arrived, or
 * after {@code maxDuration}.
 */
final class ArrivalWindow {
    /** A request is remembered for this long, which exceeds a gateway's batch interval. */
    private static final long HISTORY_NANOS = 50_000_000;

    private final Environment environment;
    private final Duration maxDuration;
    private final Runnable onClosed;

    /** The time of each connection's latest request, the oldest first. */
    private final Long2LongLinkedOpenHashMap arrivalNanosByConnection = new Long2LongLinkedOpenHashMap();

    private final LongSet expectedConnectionIds = new LongOpenHashSet();
    private Cancellable timer = Cancellable.NONE;
    private boolean isOpen;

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
        while (!arrivalNanosByConnection.isEmpty()
                && nowNanos - arrivalNanosByConnection.get(arrivalNanosByConnection.firstLongKey()) > HISTORY_NANOS) {
            arrivalNanosByConnection.removeFirstLong();
        }
        if (!isOpen) {
            open(connectionId);
        } else if (expectedConnectionIds.remove(connectionId) && expectedConnectionIds.isEmpty()) {
            timer.cancel();
            closeAfterSocketRead();
        }
        arrivalNanosByConnection.putAndMoveToLast(connectionId, nowNanos);
    }

    private void open(long connectionId) {
        isOpen = true;
        expectedConnectionIds.clear();
        if (arrivalNanosByConnection.containsKey(connectionId)) {
            long previousNanos = arrivalNanosByConnection.remove(connectionId);
            Long2LongMaps.fastForEach(arrivalNanosByConnection, arrival -> {
                if (Math.abs(arrival.getLongValue() - previousNanos) < maxDuration.toNanos()) {
                    expectedConnectionIds.add(arrival.getLongKey());
                }
            });
        }
        if (expectedConnectionIds.isEmpty()) {
            closeAfterSocketRead();
        } else {
            timer = environment.schedule(maxDuration, this::close);
        }
    }

    /** Includes the requests that follow on the same socket. */
    private void closeAfterSocketRead() {
        environment.execute(this::close);
    }

    private void close() {
        isOpen = false;
        onClosed.run();
    }
}
