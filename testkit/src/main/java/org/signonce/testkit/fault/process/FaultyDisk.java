package org.signonce.testkit.fault.process;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.IoQueue;

/**
 * A real disk that can be slow or full, and that emulates a power loss by undoing what was not fsynced: writes, file
 * creations and renames to a new name. Deletions, truncations and renames over an existing file stay in effect, which a
 * real power loss also permits.
 */
final class FaultyDisk implements Disk {
    /** The state before one write: the bytes that it replaced and the file's size. */
    private record UndoRecord(long offset, int length, byte[] oldBytes, long oldSize) {}

    private final Disk delegate;
    private final Map<String, List<UndoRecord>> undoRecordsByFile = new HashMap<>();
    private final List<IoQueue.Action> directoryUndoActions = new ArrayList<>();
    private volatile boolean isFull;
    private volatile long syncDelayMillis;
    private boolean hasPower = true;

    FaultyDisk(Disk delegate) {
        this.delegate = delegate;
    }

    void setFull(boolean isFull) {
        this.isFull = isFull;
    }

    void setSyncDelayMillis(long syncDelayMillis) {
        this.syncDelayMillis = syncDelayMillis;
    }

    /** Undoes the unsynced changes, tearing the oldest write of each file. Every later change or fsync fails. */
    synchronized void losePower(RandomGenerator random) throws IOException {
        hasPower = false;
        for (Map.Entry<String, List<UndoRecord>> entry : undoRecordsByFile.entrySet()) {
            List<UndoRecord> records = entry.getValue();
            try (DiskFile file = delegate.open(entry.getKey())) {
                for (int index = records.size() - 1; index >= 0; index--) {
                    UndoRecord record = records.get(index);
                    undoWrite(file, record, index == 0 ? random.nextInt(Math.max(1, record.length())) : 0);
                }
            }
        }
        for (IoQueue.Action action : directoryUndoActions.reversed()) {
            action.run();
        }
    }

    private static void undoWrite(DiskFile file, UndoRecord record, int keptBytes) throws IOException {
        if (keptBytes < record.oldBytes().length) {
            file.write(
                    record.offset() + keptBytes,
                    ByteBuffer.wrap(record.oldBytes()).position(keptBytes));
        }
        file.truncate(Math.max(record.oldSize(), record.offset() + keptBytes));
    }

    @Override
    public synchronized DiskFile open(String fileName) throws IOException {
        requirePower();
        if (!delegate.exists(fileName)) {
            directoryUndoActions.add(() -> delegate.delete(fileName));
        }
        return new FaultyFile(
                delegate.open(fileName), undoRecordsByFile.computeIfAbsent(fileName, _ -> new ArrayList<>()));
    }

    @Override
    public boolean exists(String fileName) throws IOException {
        return delegate.exists(fileName);
    }

    @Override
    public List<String> listFiles() throws IOException {
        return delegate.listFiles();
    }

    @Override
    public synchronized void rename(String sourceName, String targetName) throws IOException {
        requirePower();
        if (delegate.exists(targetName)) {
            directoryUndoActions.clear();
        } else {
            directoryUndoActions.add(() -> delegate.rename(targetName, sourceName));
        }
        delegate.rename(sourceName, targetName);
        List<UndoRecord> records = undoRecordsByFile.remove(sourceName);
        undoRecordsByFile.put(targetName, records == null ? new ArrayList<>() : records);
    }

    @Override
    public synchronized void delete(String fileName) throws IOException {
        requirePower();
        delegate.delete(fileName);
        undoRecordsByFile.remove(fileName);
        directoryUndoActions.clear();
    }

    @Override
    public void syncDirectory() throws IOException {
        syncAndForget(delegate::syncDirectory, directoryUndoActions);
    }

    @Override
    public long getFreeBytes() {
        return delegate.getFreeBytes();
    }

    @Override
    public @Nullable DiskFile openExisting(String fileName) throws IOException {
        return delegate.openExisting(fileName);
    }

    @Override
    public Disk resolveDirectory(String path) {
        return delegate.resolveDirectory(path);
    }

    @Override
    public @Nullable String getPath() {
        return delegate.getPath();
    }

    @Override
    public void attachResource(Closeable resource) {
        delegate.attachResource(resource);
    }

    @Override
    public String toString() {
        return delegate.toString();
    }

    /** Runs {@code sync} without holding the monitor, then forgets how to undo the changes that preceded it. */
    private <T> void syncAndForget(IoQueue.Action sync, List<T> undoSteps) throws IOException {
        List<T> coveredSteps;
        synchronized (this) {
            coveredSteps = List.copyOf(undoSteps);
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(syncDelayMillis));
        sync.run();
        synchronized (this) {
            requirePower();
            undoSteps.removeAll(coveredSteps);
        }
    }

    private void requirePower() throws IOException {
        if (!hasPower) {
            throw new IOException("emulated power loss");
        }
    }

    private final class FaultyFile implements DiskFile {
        private final DiskFile file;
        private final List<UndoRecord> undoRecords;

        private FaultyFile(DiskFile file, List<UndoRecord> undoRecords) {
            this.file = file;
            this.undoRecords = undoRecords;
        }

        @Override
        public void read(long offset, ByteBuffer target) throws IOException {
            file.read(offset, target);
        }

        @Override
        public void write(long offset, ByteBuffer source) throws IOException {
            synchronized (FaultyDisk.this) {
                requirePower();
                if (isFull) {
                    throw new IOException("No space left on device (emulated)");
                }
                long size = file.getSize();
                byte[] oldBytes = new byte[Math.clamp(size - offset, 0, source.remaining())];
                file.read(offset, ByteBuffer.wrap(oldBytes));
                undoRecords.add(new UndoRecord(offset, source.remaining(), oldBytes, size));
                file.write(offset, source);
            }
        }

        @Override
        public long getSize() throws IOException {
            return file.getSize();
        }

        @Override
        public void truncate(long size) throws IOException {
            synchronized (FaultyDisk.this) {
                requirePower();
                file.truncate(size);
            }
        }

        @Override
        public void sync() throws IOException {
            syncAndForget(file::sync, undoRecords);
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
