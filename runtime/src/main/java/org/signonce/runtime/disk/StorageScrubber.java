package org.signonce.runtime.disk;

import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.Storage;
import org.signonce.runtime.storage.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a node's open logs and snapshots in the background, so that damage is found while another copy still exists. It
 * reports each damage to the owner again and again, until the data is intact or deleted.
 */
public final class StorageScrubber {

    public static final int STEP_BYTES = 1 << 20;

    public static final Duration PASS_DELAY = Duration.ofSeconds(30);

    private static final Duration RECHECK_DELAY = Duration.ofSeconds(1);
    private static final int BYTES_PER_SECOND = 4 << 20;
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageScrubber.class);

    /** Starts a repair, unless one is running. */
    public interface Repairer {
        /** A damaged record starts at {@code position}. */
        void repairLog(String name, long position);

        default void repairSnapshot(Storage storage, String name) {
            storage.tryRewriteSnapshot(name);
        }
    }

    private final Environment environment;
    private final Storage storage;
    private final Repairer repairer;
    private final IoQueue snapshotReads;
    private final Counter scrubbedBytes;
    private final Counter damageCounter;
    private final Set<String> damagedFiles = new TreeSet<>();

    public StorageScrubber(Environment environment, Repairer repairer) {
        this.environment = environment;
        this.repairer = repairer;
        storage = environment.getStorage();
        snapshotReads = storage.createIoQueue();
        Metrics metrics = environment.getMetrics();
        scrubbedBytes = metrics.getCounter(
                "signonce_storage_scrubbed_bytes_total", "Stored bytes whose checksums were verified.");
        damageCounter = getDamageCounter(metrics);
        metrics.registerGauge(
                "signonce_storage_damaged_files", "Files with damage that is not yet repaired.", damagedFiles::size);
    }

    public static Counter getDamageCounter(Metrics metrics) {
        return metrics.getCounter("signonce_storage_damage_total", "Files in which damage was found.");
    }

    public void start() {
        environment.schedule(PASS_DELAY, () -> scrubNextLog(""));
    }

    public List<String> getDamagedFiles() {
        return List.copyOf(damagedFiles);
    }

    /** Returns the pause after {@code byteCount} bytes that limits scrubbing to 4 MiB/s. */
    public static Duration computeDelay(long byteCount) {
        return Duration.ofSeconds(byteCount).dividedBy(BYTES_PER_SECOND);
    }

    public void countScrubbedBytes(long byteCount) {
        scrubbedBytes.add(byteCount);
    }

    /** Records the outcome of a check of {@code file}, and returns whether it found damage that was unknown. */
    public boolean recordCheck(String file, boolean isDamaged) {
        if (!isDamaged && damagedFiles.remove(file)) {
            LOGGER.info("{} is repaired", file);
        }
        boolean isNew = isDamaged && damagedFiles.add(file);
        if (isNew) {
            damageCounter.increment();
            LOGGER.error("{} is damaged; repairing it", file);
        }
        return isNew;
    }

    /** Checks, ahead of its turn, the file of log {@code name} that holds {@code position}. */
    public void checkSegment(String name, long position, Runnable onDone) {
        RepairableLog log = Objects.requireNonNull(storage.getOpenLogs().get(name));
        scrubLog(name, log, log.getSegmentStart(position), log.getSegmentEnd(position), Duration.ZERO, onDone);
    }

    private void scrubNextLog(String previousName) {
        Map.Entry<String, RepairableLog> next = storage.getOpenLogs().higherEntry(previousName);
        if (next == null) {
            snapshotReads.submit(storage::listSnapshots, names -> scrubSnapshots(names.iterator()));
            return;
        }
        RepairableLog log = next.getValue();
        log.restoreHeaders();
        scrubLog(
                next.getKey(),
                log,
                log.getStartPosition(),
                log.getDurablePosition(),
                computeDelay(STEP_BYTES),
                () -> scrubNextLog(next.getKey()));
    }

    private void scrubLog(
            String name, RepairableLog log, long position, long endPosition, Duration delay, Runnable onDone) {
        long toPosition = Math.min(position + STEP_BYTES, Math.min(endPosition, log.getDurablePosition()));
        if (position >= toPosition) {
            onDone.run();
            return;
        }
        log.verify(position, toPosition, reached -> {
            scrubbedBytes.add(Math.min(reached, toPosition) - position);
            boolean isDamaged = reached < toPosition;
            if (isDamaged) {
                watchLog(
                        name,
                        log,
                        "%s.%016x.log".formatted(name, log.getSegmentStart(reached)),
                        reached,
                        /* isFirst= */ true);
            }
            long nextPosition = isDamaged ? log.getSegmentEnd(reached) : reached;
            environment.schedule(delay, () -> scrubLog(name, log, nextPosition, endPosition, delay, onDone));
        });
    }

    /** Verifies one file until it is intact or deleted. */
    private void watchLog(String name, RepairableLog log, String file, long position, boolean isFirst) {
        long endPosition = log.getSegmentEnd(position);
        // The owner may have truncated the log during a pass, after which only the start of a file is known to be a
        // record.
        log.verify(log.getSegmentStart(position), endPosition, reached -> {
            boolean isDamaged = reached < Math.min(endPosition, log.getDurablePosition());
            if (recordCheck(file, isDamaged) || (isDamaged && !isFirst)) {
                repairer.repairLog(name, reached);
                environment.schedule(RECHECK_DELAY, () -> watchLog(name, log, file, reached, /* isFirst= */ false));
            }
        });
    }

    private void scrubSnapshots(Iterator<String> names) {
        if (names.hasNext()) {
            checkSnapshot(
                    names.next(),
                    /* isFirst= */ true,
                    byteCount -> environment.schedule(computeDelay(byteCount), () -> scrubSnapshots(names)));
        } else {
            start();
        }
    }

    private void checkSnapshot(String name, boolean isFirst, LongConsumer onRead) {
        long[] byteCount = {0};
        snapshotReads.submit(
                () -> {
                    try {
                        String fileName = name + SnapshotFile.SUFFIX;
                        SnapshotFile.readChunks(
                                storage.getDisk().openUncached(fileName),
                                fileName,
                                chunk -> byteCount[0] += chunk.length);
                        return false;
                    } catch (StorageException | IOException _) {
                        return true;
                    }
                },
                isDamaged -> {
                    scrubbedBytes.add(byteCount[0]);
                    if (recordCheck(name + SnapshotFile.SUFFIX, isDamaged) || (isDamaged && !isFirst)) {
                        repairer.repairSnapshot(storage, name);
                        environment.schedule(
                                RECHECK_DELAY.multipliedBy(1 + byteCount[0] / (64 * STEP_BYTES)),
                                () -> checkSnapshot(name, /* isFirst= */ false, _ -> {}));
                    }
                    onRead.accept(byteCount[0]);
                });
    }
}
