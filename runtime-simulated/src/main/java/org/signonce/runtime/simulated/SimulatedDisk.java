package org.signonce.runtime.simulated;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;

/** An in-memory directory that distinguishes visible from durable state and injects I/O errors. */
public final class SimulatedDisk implements Disk {
    private static final double[] KEEP_PROBABILITIES = {0, 0, 0.5, 0.9, 1};
    private static final int PAGE_BYTES = 4096;

    private final Map<String, SimulatedFile> visibleFiles = new TreeMap<>();
    private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();
    private final List<Consumer<Map<String, SimulatedFile>>> unsyncedEntries = new ArrayList<>();
    private final IdentityHashMap<SimulatedFile, BitSet> unreadablePages = new IdentityHashMap<>();
    private int operationsUntilCrash = -1;
    private int operationsUntilFailure;
    private int remainingFailureCount;
    private boolean isCrashPending;
    private @Nullable SimulatedDisk secondDisk;
    private boolean isAbsent;
    private boolean isFull;
    private boolean isNextSyncFailing;
    private boolean isSyncIgnored;
    private boolean hasVolatileCache;
    private long syncCount;
    private long reportedCapacityBytes = Long.MAX_VALUE;

    /** Affects only {@link #getFreeBytes}. */
    public void setReportedCapacityBytes(long byteCount) {
        reportedCapacityBytes = byteCount;
    }

    /** While full, a write stores half of its bytes and fails. */
    public void setFull(boolean isFull) {
        this.isFull = isFull;
    }

    /** While absent, like a volume that is not mounted, the disk shows no file and every change fails. */
    public void setAbsent(boolean isAbsent) {
        this.isAbsent = isAbsent;
    }

    void setSecondDisk(SimulatedDisk secondDisk) {
        this.secondDisk = secondDisk;
    }

    /** Fails the next file sync. Its data stays readable until a power loss, but never becomes durable. */
    public void failNextSync() {
        isNextSyncFailing = true;
    }

    /** Fails {@code failureCount} modifying operations, after {@code operationCount} more have succeeded. A failed one changes nothing. */
    public void failOperations(int operationCount, int failureCount) {
        operationsUntilFailure = operationCount;
        remainingFailureCount = failureCount;
    }

    /** Makes file syncs succeed without effect. This is outside the fault model: it shows that a test can fail. */
    public void setSyncIgnored(boolean isSyncIgnored) {
        this.isSyncIgnored = isSyncIgnored;
        hasVolatileCache |= isSyncIgnored;
    }

    /** Flips one bit of the byte at {@code offset}. */
    public void corruptByte(String fileName, int offset) {
        SimulatedFile file = visibleFiles.get(fileName);
        if (file == null || offset >= file.getSize()) {
            throw new IllegalArgumentException("file %s has no byte at offset %d".formatted(fileName, offset));
        }
        file.flipBit(offset);
    }

    /** Fails each read, and each partial write, of the 4 KiB page that holds {@code offset}, until a write replaces that page. */
    public void makeUnreadable(String fileName, int offset) {
        corruptByte(fileName, offset);
        unreadablePages
                .computeIfAbsent(visibleFiles.get(fileName), _ -> new BitSet())
                .set(offset / PAGE_BYTES);
    }

    /** Returns 0 if the file does not exist. */
    public int getFileSize(String fileName) {
        SimulatedFile file = visibleFiles.get(fileName);
        return file == null ? 0 : file.getSize();
    }

    /** Returns a backup of the durable state, for {@link SimulatedMachine#replaceDisk}. */
    public SimulatedDisk copyDurable() {
        SimulatedDisk copy = new SimulatedDisk();
        durableFiles.forEach((fileName, file) -> copy.durableFiles.put(fileName, file.copyDurable()));
        copy.visibleFiles.putAll(copy.durableFiles);
        return copy;
    }

    /** Returns the number of file syncs so far. */
    public long getSyncCount() {
        return syncCount;
    }

    /** Throws {@link SimulatedCrash} from the modifying operation after {@code count} more; -1 disables that. */
    void setOperationsUntilCrash(int count) {
        operationsUntilCrash = count;
        isCrashPending = false;
    }

    /** Returns whether {@link SimulatedCrash} was thrown and the power is still on, as when a future has captured the error. */
    boolean isCrashPending() {
        return isCrashPending;
    }

    /** Keeps a random prefix of the unsynced directory changes and a random subset of the unsynced sectors. */
    void losePower(RandomGenerator random) {
        isCrashPending = false;
        unsyncedEntries.subList(0, random.nextInt(unsyncedEntries.size() + 1)).forEach(c -> c.accept(durableFiles));
        unsyncedEntries.clear();
        double keepProbability = KEEP_PROBABILITIES[random.nextInt(KEEP_PROBABILITIES.length)];
        durableFiles.values().forEach(file -> file.losePower(random, keepProbability));
        visibleFiles.clear();
        visibleFiles.putAll(durableFiles);
    }

    @Override
    public DiskFile open(String fileName) {
        SimulatedFile file = visibleFiles.get(fileName);
        if (file != null) {
            return new Handle(file);
        }
        SimulatedFile created = new SimulatedFile();
        changeDirectory(files -> files.put(fileName, created));
        return new Handle(created);
    }

    /** Reads the durable content, unless the device has ignored syncs, and so answers from a cache of its own. */
    @Override
    public @Nullable DiskFile openUncached(String fileName) {
        SimulatedFile file = isAbsent ? null : visibleFiles.get(fileName);
        if (file == null) {
            return null;
        }
        Handle handle = new Handle(file);
        handle.readsDurable = !hasVolatileCache;
        return handle;
    }

    @Override
    public boolean exists(String fileName) {
        return !isAbsent && visibleFiles.containsKey(fileName);
    }

    @Override
    public List<String> listFiles() {
        return isAbsent ? List.of() : List.copyOf(visibleFiles.keySet());
    }

    @Override
    public void rename(String sourceName, String targetName) throws IOException {
        SimulatedFile file = visibleFiles.get(sourceName);
        if (file == null) {
            throw new NoSuchFileException(sourceName);
        }
        injectFailure();
        changeDirectory(files -> {
            files.remove(sourceName);
            files.put(targetName, file);
        });
    }

    @Override
    public void delete(String fileName) {
        changeDirectory(files -> files.remove(fileName));
    }

    @Override
    public void syncDirectory() {
        try {
            injectFailure();
        } catch (InjectedIoException exception) {
            throw new UncheckedIOException(exception);
        }
        countOperation();
        unsyncedEntries.forEach(change -> change.accept(durableFiles));
        unsyncedEntries.clear();
    }

    @Override
    public long getFreeBytes() {
        return Math.max(
                0,
                reportedCapacityBytes
                        - visibleFiles.values().stream()
                                .mapToLong(SimulatedFile::getSize)
                                .sum());
    }

    /** Every path leads to {@link SimulatedMachine#getSecondDisk}. */
    @Override
    public Disk resolveDirectory(String path) {
        return Objects.requireNonNull(secondDisk, "the disk belongs to no running machine");
    }

    @Override
    public @Nullable String getPath() {
        return null;
    }

    @Override
    public void attachResource(Closeable resource) {}

    @Override
    public String toString() {
        return "the simulated disk";
    }

    private void changeDirectory(Consumer<Map<String, SimulatedFile>> change) {
        countOperation();
        change.accept(visibleFiles);
        unsyncedEntries.add(change);
    }

    private void countOperation() {
        if (isAbsent) {
            throw new UncheckedIOException(new InjectedIoException("No such file or directory"));
        }
        if (isCrashPending || (operationsUntilCrash >= 0 && --operationsUntilCrash < 0)) {
            isCrashPending = true;
            throw new SimulatedCrash();
        }
    }

    private void injectFailure() throws InjectedIoException {
        if (remainingFailureCount > 0 && --operationsUntilFailure < 0) {
            remainingFailureCount--;
            throw new InjectedIoException("Input/output error");
        }
    }

    private final class Handle implements DiskFile {
        private final SimulatedFile file;
        private boolean readsDurable;
        private boolean isClosed;

        private Handle(SimulatedFile file) {
            this.file = file;
        }

        @Override
        public void read(long offset, ByteBuffer target) throws IOException {
            requireOpen();
            requireReadable(offset, Math.min(file.getSize(), offset + target.remaining()));
            file.read(offset, target, readsDurable);
        }

        @Override
        public void write(long offset, ByteBuffer source) throws IOException {
            requireOpen();
            injectFailure();
            countOperation();
            BitSet pages = unreadablePages.get(file);
            long endOffset = offset + source.remaining();
            if (pages != null && Math.ceilDiv(offset, PAGE_BYTES) < endOffset / PAGE_BYTES) {
                pages.clear((int) Math.ceilDiv(offset, PAGE_BYTES), (int) (endOffset / PAGE_BYTES));
            }
            requireReadable(offset, endOffset);
            if (isFull) {
                file.write(offset, source.slice(source.position(), source.remaining() / 2));
                throw new InjectedIoException("No space left on device");
            }
            file.write(offset, source);
        }

        @Override
        public long getSize() {
            return file.getSize();
        }

        @Override
        public void truncate(long size) throws IOException {
            requireOpen();
            injectFailure();
            countOperation();
            file.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            requireOpen();
            injectFailure();
            countOperation();
            syncCount++;
            if (isNextSyncFailing) {
                isNextSyncFailing = false;
                file.failSync();
                throw new InjectedIoException("Input/output error");
            }
            if (!isSyncIgnored) {
                file.sync();
            }
        }

        @Override
        public void close() {
            isClosed = true;
        }

        private void requireReadable(long offset, long endOffset) throws InjectedIoException {
            BitSet pages = unreadablePages.get(file);
            int pageIndex = pages == null || offset >= endOffset ? -1 : pages.nextSetBit((int) (offset / PAGE_BYTES));
            if (pageIndex >= 0 && (long) pageIndex * PAGE_BYTES < endOffset) {
                throw new InjectedIoException("Input/output error");
            }
        }

        private void requireOpen() throws IOException {
            if (isClosed) {
                throw new ClosedChannelException();
            }
        }
    }
}
