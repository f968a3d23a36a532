package org.signonce.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.MissingDataException;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/**
 * A file beside a log that has no replica, which records which part of the log was durable and needed. The log alone cannot
 * tell a damaged last commit or a truncated segment from a write that never finished, nor a lost first segment from a freed
 * one. Used on the event loop.
 *
 * <p>The file is overwritten in place. It is smaller than a sector, so an update is atomic and needs no free space.
 */
public final class LogSeal {
    public static final Duration UPDATE_DELAY = Duration.ofSeconds(5);

    /** A seal of version 1 is a snapshot, which remains valid as a lower bound. */
    private static final byte SNAPSHOT_VERSION = 1;

    private static final byte VERSION = 2;
    private static final int CONTENT_BYTES = 1 + 2 * Long.BYTES;
    private static final int SEAL_BYTES = CONTENT_BYTES + Integer.BYTES;

    private record Range(long startPosition, long endPosition) {}

    private final Environment environment;
    private final String fileName;
    private final RecordLog log;
    private final DiskFile file;
    private final IoQueue writeQueue;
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
        this.fileName = logName + ".seal";
        Storage storage = environment.getStorage();
        Optional<Range> stored = DiskStorage.callBlocking(() -> readRange(storage.getDisk()));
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
        file = DiskStorage.callBlocking(() -> openFile(storage.getDisk()));
        writeQueue = storage.createIoQueue();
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

    /** Runs {@code onDurable} when all records appended so far are durable and sealed. Act on a record only then. */
    public void update(Runnable onDurable) {
        log.awaitDurable(() -> {
            waiters.add(onDurable);
            if (!isWriting) {
                isWriting = true;
                // Deferred, so that the waiters of one group commit share one write.
                environment.execute(this::writeSeal);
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
        writeQueue.submit(() -> tryWriteRange(range), failure -> {
            // The records take effect at the next opening even without their seal, so their callers must learn of them.
            sealed = range;
            finishWrite(covered);
            failure.ifPresentOrElse(cause -> environment.halt("cannot write " + fileName, cause), () -> log.deleteBefore(range.startPosition()));
        });
    }

    private void finishWrite(List<Runnable> covered) {
        covered.forEach(Runnable::run);
        isWriting = !waiters.isEmpty();
        if (isWriting) {
            environment.execute(this::writeSeal);
        }
    }

    private Optional<IOException> tryWriteRange(Range range) {
        try {
            writeRange(file, range);
            return Optional.empty();
        } catch (IOException exception) {
            return Optional.of(exception);
        }
    }

    private DiskFile openFile(Disk disk) throws IOException {
        if (!disk.exists(fileName)) {
            String temporaryName = fileName + SnapshotFile.TEMPORARY_SUFFIX;
            try (DiskFile temporary = disk.open(temporaryName)) {
                writeRange(temporary, sealed);
            }
            disk.rename(temporaryName, fileName);
            disk.syncDirectory();
        }
        return disk.open(fileName);
    }

    private Optional<Range> readRange(Disk disk) throws IOException {
        try (DiskFile existing = disk.openExisting(fileName)) {
            if (existing == null) {
                return Optional.empty();
            }
            ByteBuffer seal = ByteBuffer.allocate(SEAL_BYTES);
            existing.read(0, seal);
            var range = new Range(seal.getLong(1), seal.getLong(1 + Long.BYTES));
            if (!seal.flip().equals(encodeSeal(range))) {
                throw new CorruptDataException(
                        "%s is damaged, or not a seal of version %d".formatted(fileName, VERSION));
            }
            return Optional.of(range);
        }
    }

    private static void writeRange(DiskFile target, Range range) throws IOException {
        target.write(0, encodeSeal(range));
        target.sync();
    }

    private static ByteBuffer encodeSeal(Range range) {
        byte[] bytes = new byte[SEAL_BYTES];
        ByteBuffer seal = ByteBuffer.wrap(bytes).put(VERSION).putLong(range.startPosition()).putLong(range.endPosition());
        return seal.putInt(Segment.computeChecksum(bytes, CONTENT_BYTES)).flip();
    }

    private static long decodeSnapshot(byte[] seal) {
        if (seal.length != 1 + Long.BYTES || seal[0] != SNAPSHOT_VERSION) {
            throw new CorruptDataException("a seal snapshot is not of version " + SNAPSHOT_VERSION);
        }
        return ByteBuffer.wrap(seal).getLong(1);
    }
}
