package org.signonce.runtime.disk;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.SectorFile;
import org.signonce.runtime.storage.SnapshotWriter;
import org.signonce.runtime.storage.Storage;
import org.signonce.runtime.storage.StorageException;

/** {@link Storage} on any {@link Disk}. Production and simulation share this class. */
public final class DiskStorage implements Storage {
    public static final long DEFAULT_SEGMENT_BYTES = 32 << 20;

    private static final int MAX_SMALL_SNAPSHOT_BYTES = 4 << 20;
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9_-]{1,128}");

    private final Environment environment;
    private final Disk disk;
    private final Supplier<IoQueue> queueFactory;
    private final long segmentBytes;
    private final IoQueue snapshotQueue;
    private final NavigableMap<String, RepairableLog> openLogs = new TreeMap<>();
    private final Map<String, byte[]> smallSnapshots = new ConcurrentHashMap<>();
    private @Nullable DeferredHalt deferredHalt;
    private long nextWriterId;

    /** Removes unfinished snapshots. A log starts a new segment when its last one holds {@code segmentBytes}. */
    public DiskStorage(Environment environment, Disk disk, Supplier<IoQueue> queueFactory, long segmentBytes) {
        this.environment = environment;
        this.disk = disk;
        this.queueFactory = queueFactory;
        this.segmentBytes = segmentBytes;
        this.snapshotQueue = queueFactory.get();
        runBlocking(() -> {
            for (String fileName : disk.listFiles()) {
                if (fileName.endsWith(SnapshotFile.TEMPORARY_SUFFIX)) {
                    disk.delete(fileName);
                }
            }
            // A killed process may have left renames that are visible but not durable.
            disk.syncDirectory();
        });
    }

    static <T> T callBlocking(IoQueue.Task<T> task) {
        try {
            return task.call();
        } catch (IOException exception) {
            throw new StorageException("disk operation failed: " + exception, exception);
        }
    }

    static void runBlocking(IoQueue.Action action) {
        callBlocking(() -> {
            action.run();
            return action;
        });
    }

    @Override
    public RecordLog createLog(String name) {
        if (listLogs().contains(name)) {
            throw new StorageException("log %s already exists in %s".formatted(name, disk));
        }
        return loadLog(name, segments -> {
            runBlocking(() -> segments.create(environment.getRandom().nextLong()));
            return 0;
        });
    }

    @Override
    public RecordLog openLog(String name) {
        return loadLog(name, segments -> callBlocking(() -> segments.recover(/* keepsDamage= */ false)));
    }

    @Override
    public RepairableLog openLogForRepair(String name) {
        return loadLog(name, segments -> callBlocking(() -> segments.recover(/* keepsDamage= */ true)));
    }

    @Override
    public NavigableMap<String, RepairableLog> getOpenLogs() {
        return Collections.unmodifiableNavigableMap(openLogs);
    }

    /** @param loader returns the end position */
    private RepairableLog loadLog(String name, ToLongFunction<SegmentSet> loader) {
        requireClosedLog(name);
        SegmentSet segments = new SegmentSet(disk, name, segmentBytes);
        long endPosition;
        try {
            endPosition = loader.applyAsLong(segments);
        } catch (StorageException exception) {
            runBlocking(segments::close);
            throw exception;
        }
        var log = new SegmentedLog(environment, this, segments, endPosition, () -> openLogs.remove(name));
        openLogs.put(name, log);
        return log;
    }

    @Override
    public List<String> listLogs() {
        return listNames(SegmentSet.SEGMENT_SUFFIX).stream()
                .filter(name -> name.contains("."))
                .map(name -> name.substring(0, name.indexOf('.')))
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public void deleteLog(String name) {
        requireClosedLog(name);
        runBlocking(() -> {
            for (String suffix : List.of(SegmentSet.SPARE_SUFFIX, SegmentSet.SEGMENT_SUFFIX)) {
                for (String fileName : SegmentSet.listFiles(disk, name, suffix)) {
                    disk.delete(fileName);
                    disk.syncDirectory();
                }
            }
        });
    }

    @Override
    public void writeSnapshotBlocking(String name, byte[] content) {
        runBlocking(() -> createSnapshotFile(name).writeAndCommit(retainIfSmall(name, content)));
    }

    @Override
    public void writeSnapshot(String name, byte[] content, Runnable onDurable) {
        SnapshotFile file = createSnapshotFile(name);
        retainIfSmall(name, content);
        snapshotQueue.run(() -> file.writeAndCommit(content), onDurable);
    }

    @Override
    public boolean tryRewriteSnapshot(String name) {
        byte[] content = smallSnapshots.get(name);
        if (content != null) {
            writeSnapshot(name, content, () -> {});
        }
        return content != null;
    }

    @Override
    public SnapshotWriter beginSnapshot(String name) {
        SnapshotFile file = createSnapshotFile(name);
        smallSnapshots.remove(name);
        return new SnapshotWriter() {
            @Override
            public void write(byte[] chunk, Runnable onWritten) {
                snapshotQueue.run(() -> file.writeChunk(chunk), onWritten);
            }

            @Override
            public void commit(Runnable onDurable) {
                snapshotQueue.run(file::commit, onDurable);
            }

            @Override
            public void abort() {
                snapshotQueue.run(file::abort, () -> {});
            }
        };
    }

    @Override
    public Optional<byte[]> readSnapshot(String name) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        if (!readSnapshotChunks(name, content::writeBytes)) {
            return Optional.empty();
        }
        // A queued write is newer than the file.
        if (!smallSnapshots.containsKey(name)) {
            retainIfSmall(name, content.toByteArray());
        }
        return Optional.of(content.toByteArray());
    }

    @Override
    public boolean readSnapshotChunks(String name, Consumer<byte[]> consumer) {
        requireValidName(name);
        return callBlocking(() -> SnapshotFile.readChunks(disk, name + SnapshotFile.SUFFIX, consumer));
    }

    @Override
    public List<String> listSnapshots() {
        return listNames(SnapshotFile.SUFFIX);
    }

    @Override
    public void deleteSnapshot(String name, Runnable onDurable) {
        requireValidName(name);
        smallSnapshots.remove(name);
        snapshotQueue.run(
                () -> {
                    disk.delete(name + SnapshotFile.SUFFIX);
                    disk.syncDirectory();
                },
                onDurable);
    }

    @Override
    public SectorFile openSealFile(String logName) {
        requireValidName(logName);
        return new DiskSectorFile(disk, logName + ".seal", createIoQueue());
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public IoQueue createIoQueue() {
        return deferredHalt == null ? queueFactory.get() : deferredHalt.wrapQueue(queueFactory.get());
    }

    @Override
    public void deferHalts() {
        if (deferredHalt == null) {
            deferredHalt = new DeferredHalt(environment);
        }
    }

    @Override
    public void halt(String reason, Throwable cause) {
        if (deferredHalt == null) {
            environment.halt(reason, cause);
        } else {
            deferredHalt.halt(reason, cause);
        }
    }

    private byte[] retainIfSmall(String name, byte[] content) {
        smallSnapshots.compute(name, (_, _) -> content.length <= MAX_SMALL_SNAPSHOT_BYTES ? content : null);
        return content;
    }

    private SnapshotFile createSnapshotFile(String name) {
        requireValidName(name);
        return new SnapshotFile(disk, name, nextWriterId++);
    }

    private List<String> listNames(String suffix) {
        return callBlocking(disk::listFiles).stream()
                .filter(fileName -> fileName.endsWith(suffix))
                .map(fileName -> fileName.substring(0, fileName.length() - suffix.length()))
                .sorted()
                .toList();
    }

    private void requireClosedLog(String name) {
        requireValidName(name);
        if (openLogs.containsKey(name)) {
            throw new IllegalStateException("log %s is open".formatted(name));
        }
    }

    private static void requireValidName(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException("name must match %s, got %s".formatted(NAME_PATTERN, name));
        }
    }
}
