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
    /** Checkpoints then double the bytes written, and a restart reads two to three times the table. */
    private static final int LOG_TO_TABLE_RATIO = 2;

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
        environment.schedule(CHECK_INTERVAL, () -> {
            long logBytes = store.getLogBytes();
            if (damagedPosition >= store.getLog().getStartPosition()
                    || (logBytes > config.checkpointMinLogBytes()
                            && logBytes > LOG_TO_TABLE_RATIO * store.getTable().estimatePageBytes())) {
                writePage(store.getLog().getEndPosition(), ScanCursor.START);
            } else {
                start();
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
        store.awaitDurable(() -> {
            if (!stopped) {
                store.getLog().deleteBefore(startPosition);
                checkpointCounter.increment();
                start();
            }
        });
    }
}
