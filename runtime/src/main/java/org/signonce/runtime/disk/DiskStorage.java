package org.signonce.runtime.disk;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.SnapshotWriter;
import org.signonce.runtime.storage.Storage;
import org.signonce.runtime.storage.StorageException;

/** {@link Storage} on any {@link Disk}. Production and simulation share this class. */
public final class DiskStorage implements Storage {
    public static final long DEFAULT_SEGMENT_BYTES = 32 << 20;

    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9_-]{1,128}");

    private final Environment environment;
    private final Disk disk;
    private final Supplier<IoQueue> queueFactory;
    private final long segmentBytes;
    private final IoQueue snapshotQueue;
    private final Set<String> openLogNames = new HashSet<>();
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
        return loadLog(name, true);
    }

    @Override
    public RecordLog openLog(String name) {
        return loadLog(name, false);
    }

    private RecordLog loadLog(String name, boolean isNew) {
        requireClosedLog(name);
        SegmentSet segments = new SegmentSet(disk, name, segmentBytes);
        long endPosition = 0;
        try {
            if (isNew) {
                runBlocking(() -> segments.create(environment.getRandom().nextLong()));
            } else {
                endPosition = callBlocking(segments::recover);
            }
        } catch (StorageException exception) {
            runBlocking(segments::close);
            throw exception;
        }
        openLogNames.add(name);
        return new SegmentedLog(environment, this, segments, endPosition, () -> openLogNames.remove(name));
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
        runBlocking(() -> createSnapshotFile(name).writeAndCommit(content));
    }

    @Override
    public void writeSnapshot(String name, byte[] content, Runnable onDurable) {
        SnapshotFile file = createSnapshotFile(name);
        snapshotQueue.run(() -> file.writeAndCommit(content), onDurable);
    }

    @Override
    public SnapshotWriter beginSnapshot(String name) {
        SnapshotFile file = createSnapshotFile(name);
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
        return readSnapshotChunks(name, content::writeBytes) ? Optional.of(content.toByteArray()) : Optional.empty();
    }

    @Override
    public boolean readSnapshotChunks(String name, Consumer<byte[]> consumer) {
        requireValidName(name);
        return callBlocking(() -> SnapshotFile.readChunks(disk, name, consumer));
    }

    @Override
    public List<String> listSnapshots() {
        return listNames(SnapshotFile.SUFFIX);
    }

    @Override
    public void deleteSnapshot(String name, Runnable onDurable) {
        requireValidName(name);
        snapshotQueue.run(
                () -> {
                    disk.delete(name + SnapshotFile.SUFFIX);
                    disk.syncDirectory();
                },
                onDurable);
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public IoQueue createIoQueue() {
        return queueFactory.get();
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
        if (openLogNames.contains(name)) {
            throw new IllegalStateException("log %s is open".formatted(name));
        }
    }

    private static void requireValidName(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException("name must match %s, got %s".formatted(NAME_PATTERN, name));
        }
    }
}
