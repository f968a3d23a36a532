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
    /** Checkpoints then about double the bytes written, and a restart reads at most three times the table. */
    private static final double MIN_LOG_TO_TABLE_RATIO = 1.5;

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
            double thresholdBytes = Math.max(
                    (double) config.checkpointMinLogBytes(),
                    MIN_LOG_TO_TABLE_RATIO * (double) store.getTable().estimatePageBytes());
            if (damagedPosition >= store.getLog().getStartPosition()
                    || store.getLogBytes() > jitterFactor * thresholdBytes) {
                writePage(store.getLog().getEndPosition(), ScanCursor.START);
            } else {
                awaitThreshold(jitterFactor);
            }
        });
    }

    /** Memory holds the effect of every record, so a checkpoint replaces a damaged one. */
    public void repairLog(long position) {
        damagedPosition = Math.max(damagedPosition, position);
        store.getLog().closeSegment(position);
    }

    public void stop() {
        stopped = true;
    }

    private void writePage(long startPosition, ScanCursor cursor) {
        if (stopped) {
            return;
        }
        LockPage page = store.readPage(KeyRange.ALL, 0, cursor, config.pageBytes());
        store.append(page.locks());
        ScanCursor next = page.next();
        if (next == null) {
            finishCheckpoint(startPosition);
            return;
        }
        Duration delay = Duration.ofSeconds(page.locks().content().length).dividedBy(config.checkpointBytesPerSecond());
        store.awaitDurable(() -> environment.schedule(delay, () -> writePage(startPosition, next)));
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
