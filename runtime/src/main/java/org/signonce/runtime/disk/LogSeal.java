package org.signonce.runtime.disk;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.MissingDataException;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.SectorFile;
import org.signonce.runtime.storage.Storage;

/**
 * A file beside a log that has no replica, which records which part of the log was durable and needed. The log alone cannot
 * tell a damaged last commit or a truncated segment from a write that never finished, nor a lost first segment from a freed
 * one. Used on the event loop.
 */
public final class LogSeal {
    public static final Duration UPDATE_DELAY = Duration.ofSeconds(5);

    /** A seal of version 1 is a snapshot, which remains valid as a lower bound. */
    private static final byte SNAPSHOT_VERSION = 1;

    private static final byte VERSION = 2;
    private static final int SEAL_BYTES = 1 + 2 * Long.BYTES;

    private record Range(long startPosition, long endPosition) {}

    private final Environment environment;
    private final String logName;
    private final RecordLog log;
    private final SectorFile file;
    private List<Runnable> waiters = new ArrayList<>();
    private Range sealed;
    private long retainedPosition;
    private boolean isUpdateScheduled;
    private boolean isWriting;

    /**
     * Opens the log, or creates it if neither it nor its seal exists.
     *
     * @throws CorruptDataException if the log lacks records that the seal covers
     * @throws MissingDataException if only the seal exists
     */
    public LogSeal(Environment environment, String logName) {
        this.environment = environment;
        this.logName = logName;
        Storage storage = environment.getStorage();
        file = storage.openSealFile(logName);
        Optional<Range> stored = file.read().map(this::decodeRange);
        long sealedPosition = Math.max(
                stored.map(Range::endPosition).orElse(0L),
                storage.readSnapshot(logName + "-seal")
                        .map(LogSeal::decodeSnapshot)
                        .orElse(0L));
        log = sealedPosition > 0 || storage.listLogs().contains(logName)
                ? storage.openLog(logName)
                : storage.createLog(logName);
        if (log.getEndPosition() < sealedPosition) {
            throw new CorruptDataException("log %s ends at position %d, but was durable up to position %d"
                    .formatted(logName, log.getEndPosition(), sealedPosition));
        }
        retainedPosition = stored.map(Range::startPosition).orElse(log.getStartPosition());
        if (log.getStartPosition() > retainedPosition) {
            throw new CorruptDataException("log %s starts at position %d, but is needed from position %d"
                    .formatted(logName, log.getStartPosition(), retainedPosition));
        }
        sealed = new Range(retainedPosition, sealedPosition);
        if (log.getEndPosition() > sealedPosition) {
            scheduleUpdate();
        }
    }

    public RecordLog getLog() {
        return log;
    }

    /** Call this after an append for which no {@link #update} waits. */
    public void scheduleUpdate() {
        if (!isUpdateScheduled) {
            isUpdateScheduled = true;
            environment.schedule(UPDATE_DELAY, () -> {
                isUpdateScheduled = false;
                update(() -> {});
            });
        }
    }

    /**
     * Runs {@code onDurable} when all records appended so far and their seal are durable. The seal is written, but not yet
     * fsynced, before later waiters of {@link RecordLog#awaitDurable} run.
     */
    public void update(Runnable onDurable) {
        log.awaitDurable(() -> {
            waiters.add(onDurable);
            if (!isWriting) {
                isWriting = true;
                writeSeal();
            }
        });
    }

    /** Frees the records before the durable {@code position}, once the next update has sealed that they are not needed. */
    public void deleteBefore(long position) {
        retainedPosition = Math.max(retainedPosition, position);
    }

    private void writeSeal() {
        List<Runnable> covered = waiters;
        waiters = new ArrayList<>();
        var range = new Range(retainedPosition, log.getDurablePosition());
        if (range.equals(sealed)) {
            finishWrite(covered);
            return;
        }
        file.write(encodeRange(range), failure -> {
            // The records take effect at the next opening even without their seal, so their callers must learn of them.
            sealed = range;
            finishWrite(covered);
            failure.ifPresentOrElse(
                    cause -> environment.getStorage().halt("cannot write the seal of log " + logName, cause),
                    () -> log.deleteBefore(range.startPosition()));
        });
    }

    private void finishWrite(List<Runnable> covered) {
        covered.forEach(Runnable::run);
        isWriting = !waiters.isEmpty();
        if (isWriting) {
            environment.execute(this::writeSeal);
        }
    }

    private static byte[] encodeRange(Range range) {
        return ByteBuffer.allocate(SEAL_BYTES)
                .put(VERSION)
                .putLong(range.startPosition())
                .putLong(range.endPosition())
                .array();
    }

    private Range decodeRange(byte[] content) {
        ByteBuffer seal = ByteBuffer.wrap(content);
        if (content.length != SEAL_BYTES || seal.get() != VERSION) {
            throw new CorruptDataException("the seal of log %s is not of version %d".formatted(logName, VERSION));
        }
        return new Range(seal.getLong(), seal.getLong());
    }

    private static long decodeSnapshot(byte[] seal) {
        if (seal.length != 1 + Long.BYTES || seal[0] != SNAPSHOT_VERSION) {
            throw new CorruptDataException("a seal snapshot is not of version " + SNAPSHOT_VERSION);
        }
        return ByteBuffer.wrap(seal).getLong(1);
    }
}
