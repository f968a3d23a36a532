package org.signonce.guarantor.store;

import java.time.Duration;
import java.util.List;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.protocol.KeyRange;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;

/**
 * Bounds the log. A checkpoint rewrites the table into the log itself, one throttled page at a time between votes, and
 * then deletes the log before its first page. Because replay is a union, the table needs no consistent snapshot.
 */
public final class Checkpointer {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

    /** The log's size at which a checkpoint starts, in sizes of the table. A checkpoint's own pages are one of them. */
    private static final double MIN_LOG_TO_TABLE_RATIO = 1.5;

    /**
     * With {@link #MIN_LOG_TO_TABLE_RATIO} alone, a busy node logs enough during one checkpoint to start the next. So the log may
     * exceed the table by this many times {@code checkpoint_min_log_bytes}, or by twice the table if that is less.
     */
    private static final double MAX_SURPLUS_FACTOR = 6;

    /** Pages are written in bursts of about this much of the rate, because a timer for each would cost a wake-up. */
    private static final long MAX_BURST_NANOS = 3_000_000;

    /** The threshold is multiplied by a random factor up to this. All nodes log the same votes, and would otherwise start together. */
    private static final double MAX_JITTER_FACTOR = 4.0 / 3;

    /** The log is deleted in parts of this size, because no commit runs during a deletion. */
    private static final long DELETION_BYTES = 32 << 20;

    private static final Duration DELETION_INTERVAL = Duration.ofMillis(50);

    private final Environment environment;
    private final LockStore store;
    private final GuarantorConfig config;
    private final Counter checkpointCounter;
    private long damagedPosition = -1;
    private boolean stopped;

    public Checkpointer(Environment environment, LockStore store, GuarantorConfig config) {
        this.environment = environment;
        this.store = store;
        this.config = config;
        this.checkpointCounter =
                environment.getMetrics().getCounter("signonce_guarantor_checkpoints_total", "Completed checkpoints.");
    }

    public void start() {
        awaitThreshold(environment.getRandom().nextDouble(1, MAX_JITTER_FACTOR));
    }

    private void awaitThreshold(double jitterFactor) {
        environment.schedule(CHECK_INTERVAL, () -> {
            if (damagedPosition >= store.getLog().getStartPosition()
                    || store.getLogBytes() > jitterFactor * computeThresholdBytes()) {
                writePage(store.getLog().getEndPosition(), ScanCursor.START, environment.getMonotonicNanos());
            } else {
                awaitThreshold(jitterFactor);
            }
        });
    }

    private double computeThresholdBytes() {
        double tableBytes = (double) store.getTable().estimatePageBytes();
        double minBytes = (double) config.checkpointMinLogBytes();
        double surplusBytes = Math.min(2 * tableBytes, MAX_SURPLUS_FACTOR * minBytes);
        return Math.max(minBytes, Math.max(MIN_LOG_TO_TABLE_RATIO * tableBytes, tableBytes + surplusBytes));
    }

    /** Memory holds the effect of every record, so a checkpoint replaces a damaged one. */
    public void repairLog(long position) {
        damagedPosition = Math.max(damagedPosition, position);
        store.getLog().closeSegment(position);
    }

    public void stop() {
        stopped = true;
    }

    /** {@code dueNanos} is when the rate limit permits this page. */
    private void writePage(long startPosition, ScanCursor cursor, long dueNanos) {
        if (stopped) {
            return;
        }
        LockPage page =
                store.readPage(KeyRange.ALL, 0, cursor, Math.min(config.pageBytes(), SlicedPageReader.SLICE_BYTES));
        store.appendInBackground(page.locks());
        ScanCursor next = page.next();
        if (next == null) {
            finishCheckpoint(startPosition);
            return;
        }
        long nowNanos = environment.getMonotonicNanos();
        long nextDueNanos = Math.max(dueNanos, nowNanos - MAX_BURST_NANOS)
                + page.locks().content().length * 1_000_000_000L / config.checkpointBytesPerSecond();
        Runnable proceed = () -> store.awaitBackgroundCapacity(
                () -> environment.executeInBackground(() -> writePage(startPosition, next, nextDueNanos)));
        if (nextDueNanos - nowNanos > MAX_BURST_NANOS) {
            environment.schedule(Duration.ofNanos(nextDueNanos - nowNanos), proceed);
        } else {
            proceed.run();
        }
    }

    private void finishCheckpoint(long startPosition) {
        store.write(
                new LogEntry.Checkpoint(startPosition, store.getFloorMillis(), List.copyOf(store.getInstallRecords())));
        store.awaitDurable(() -> deleteLog(store.getLog().getStartPosition(), startPosition));
    }

    private void deleteLog(long fromPosition, long toPosition) {
        if (stopped) {
            return;
        }
        long position = Math.min(fromPosition + DELETION_BYTES, toPosition);
        store.getLog().deleteBefore(position);
        if (position < toPosition) {
            environment.schedule(DELETION_INTERVAL, () -> deleteLog(position, toPosition));
        } else {
            checkpointCounter.increment();
            start();
        }
    }
}
