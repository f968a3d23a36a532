package org.signonce.ledger.history;

import java.io.IOException;
import java.time.Duration;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.SnapshotFile;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.IoQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches the free space of the data directory, because a failed write halts the node. */
public final class DiskSpace {
    public static final String REFUSAL_MESSAGE = "the disk of a ledger node is nearly full";

    private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpace.class);
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

    /** For the backlog that is already admitted, and the indexes' compactions. The next snapshot needs space too. */
    private static final long MIN_FREE_BYTES = 128 << 20;

    public enum Level {
        SUFFICIENT,
        /** Less than three times the minimum is free. A primary stores nothing for keys without money. */
        RESERVED,
        /** Less than twice the minimum is free. A primary takes only what settles or reverses accepted payments, and registrations of transfers. */
        LOW,
        /** The node takes no change, so batches and ledger time stop. */
        EXHAUSTED
    }

    private final Environment environment;
    private final Disk disk;
    private final IoQueue queue;
    private final String snapshotFileName;
    private Level level = Level.SUFFICIENT;

    public DiskSpace(Environment environment, String snapshotName) {
        this.environment = environment;
        disk = environment.getStorage().getDisk();
        queue = environment.getStorage().createIoQueue();
        snapshotFileName = snapshotName + SnapshotFile.SUFFIX;
    }

    public Level getLevel() {
        return level;
    }

    /** Fails the request retryably and returns false if the space is at {@code refusingLevel} or below it. */
    public boolean admitChange(Level refusingLevel, Responder<?> responder) {
        boolean isAdmitted = level.compareTo(refusingLevel) < 0;
        if (!isAdmitted) {
            responder.fail(ErrorCode.UNAVAILABLE, REFUSAL_MESSAGE);
        }
        return isAdmitted;
    }

    public void refreshPeriodically() {
        queue.submit(this::measureLevel, measured -> {
            if (measured.compareTo(level) > 0) {
                LOGGER.warn("the free space of {} is {}; add space, or set archive_directory", disk, measured);
            }
            level = measured;
            environment.schedule(REFRESH_INTERVAL, this::refreshPeriodically);
        });
    }

    private Level measureLevel() throws IOException {
        try (DiskFile snapshot = disk.openExisting(snapshotFileName)) {
            long minFreeBytes = MIN_FREE_BYTES + (snapshot == null ? 0 : snapshot.getSize() * 3 / 2);
            long freeBytes = disk.getFreeBytes();
            return freeBytes < minFreeBytes
                    ? Level.EXHAUSTED
                    : freeBytes < 2 * minFreeBytes
                            ? Level.LOW
                            : freeBytes < 3 * minFreeBytes ? Level.RESERVED : Level.SUFFICIENT;
        }
    }
}
