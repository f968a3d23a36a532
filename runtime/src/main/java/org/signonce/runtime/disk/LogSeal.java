package org.signonce.runtime.disk;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.MissingDataException;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/**
 * A snapshot beside a log that has no replica, which records how much of the log was durable. The log alone cannot tell
 * a damaged last commit, a truncated segment or a deleted one from a write that never finished. Used on the event loop.
 *
 * <p>No write to the log waits for the seal, so after a crash the last {@link #UPDATE_DELAY} is not covered.
 */
public final class LogSeal {
    public static final Duration UPDATE_DELAY = Duration.ofSeconds(5);

    private static final byte VERSION = 1;
    private static final int SEAL_BYTES = 1 + Long.BYTES;

    private final Environment environment;
    private final String sealName;
    private final RecordLog log;
    private long sealedPosition;
    private boolean isUpdateScheduled;

    /**
     * Opens the log, or creates it if neither it nor its seal exists.
     *
     * @throws CorruptDataException if the log lacks records that the seal covers
     * @throws MissingDataException if only the seal exists
     */
    public LogSeal(Environment environment, String logName) {
        this.environment = environment;
        this.sealName = logName + "-seal";
        Storage storage = environment.getStorage();
        sealedPosition =
                storage.readSnapshot(sealName).map(this::decodePosition).orElse(0L);
        log = sealedPosition > 0 || storage.listLogs().contains(logName)
                ? storage.openLog(logName)
                : storage.createLog(logName);
        if (log.getEndPosition() < sealedPosition) {
            throw new CorruptDataException("log %s ends at position %d, but was durable up to position %d"
                    .formatted(logName, log.getEndPosition(), sealedPosition));
        }
        if (log.getEndPosition() > sealedPosition) {
            scheduleUpdate();
        }
    }

    public RecordLog getLog() {
        return log;
    }

    /** Call this after each append. */
    public void scheduleUpdate() {
        if (!isUpdateScheduled) {
            isUpdateScheduled = true;
            environment.schedule(UPDATE_DELAY, () -> {
                isUpdateScheduled = false;
                update(() -> {});
            });
        }
    }

    /** Runs {@code onDurable} when all records appended so far are durable and sealed. Call this before closing. */
    public void update(Runnable onDurable) {
        log.awaitDurable(() -> {
            long position = log.getDurablePosition();
            if (position == sealedPosition) {
                onDurable.run();
                return;
            }
            byte[] seal = ByteBuffer.allocate(SEAL_BYTES)
                    .put(VERSION)
                    .putLong(position)
                    .array();
            environment.getStorage().writeSnapshot(sealName, seal, () -> {
                sealedPosition = position;
                onDurable.run();
            });
        });
    }

    private long decodePosition(byte[] seal) {
        if (seal.length != SEAL_BYTES || seal[0] != VERSION) {
            throw new CorruptDataException("snapshot %s is not a seal of version %d".formatted(sealName, VERSION));
        }
        return ByteBuffer.wrap(seal).getLong(1);
    }
}
