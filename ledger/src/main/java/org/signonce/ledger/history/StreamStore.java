package org.signonce.ledger.history;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.StorageException;

/**
 * One node's copy of a partition's streams. The newest part of the log is in segments; everything else is in {@link
 * BlockFile}s of one size, in the data directory or in the archive, so that finding an offset needs no catalog.
 */
public final class StreamStore {
    public static final String LOG_NAME = "ledger";

    static final int MAX_OPEN_FILES_PER_TASK = 16;

    /**
     * @param peer the other node of the partition
     * @param fileBytes the size of a block file on a new disk
     * @param localBytes how much of each stream stays out of the archive
     */
    public record Setup(
            NetworkId networkId,
            int partition,
            boolean isPrimary,
            @Nullable Endpoint peer,
            @Nullable String archiveDirectory,
            long fileBytes,
            long localBytes) {}

    /** A blocking computation. It is repeated after a {@link DataNotLoaded}, so it reads before it writes. */
    @FunctionalInterface
    public interface Task<T> {
        T run(StreamReader reader) throws IOException;
    }

    private final Setup setup;
    private final RepairableLog log;
    private final LogImage logImage;
    private final List<Disk> disks;
    private final PointerIndex index;
    private final long fileBytes;
    private final Map<StreamId, String> streamNames = new ConcurrentHashMap<>();
    private final Map<StreamId, StreamAppender> appenders = new ConcurrentHashMap<>();
    private final PeerFetcher fetcher;

    public StreamStore(Environment environment, Setup setup) {
        this.setup = setup;
        Disk disk = environment.getStorage().getDisk();

        log = environment.getStorage().openLogForRepair(LOG_NAME);
        logImage = new LogImage(log);
        disks = setup.archiveDirectory() == null
                ? List.of(disk)
                : List.of(disk, disk.resolveDirectory(setup.archiveDirectory()));
        index = new PointerIndex(disk.getPath());
        disk.attachResource(index);
        try {
            convertLocalizedFiles(disk);
            fileBytes = findFileBytes(disk).orElse(setup.fileBytes());
        } catch (IOException exception) {
            throw new StorageException("cannot open the history in " + disk, exception);
        }
        fetcher = new PeerFetcher(environment, setup.peer());
    }

    public Setup getSetup() {
        return setup;
    }

    public RepairableLog getLog() {
        return log;
    }

    /** Returns the records, by position, that reads take from memory. The primary adds and removes them. */
    public NavigableMap<Long, byte[]> getUnmirroredRecords() {
        return logImage.unmirroredRecords;
    }

    public PointerIndex getIndex() {
        return index;
    }

    /** Returns the data directory and then, if one is configured, the archive. */
    public List<Disk> getDisks() {
        return disks;
    }

    public Disk getLocalDisk() {
        return disks.getFirst();
    }

    /** Returns the file that holds, or will hold, {@code offset}. */
    public BlockFile getFile(StreamId stream, long offset) {
        long start = offset - offset % fileBytes;
        String streamName = streamNames.computeIfAbsent(
                stream,
                _ -> String.format(
                        Locale.ROOT,
                        "ledger-%s-%016x-%d-%016x",
                        stream.kind().name().toLowerCase(Locale.ROOT),
                        setup.networkId().value().word0(),
                        setup.partition(),
                        stream.lineage()));
        return new BlockFile(streamName, start, start + fileBytes, getReplicaName());
    }

    /** Deletes the derived streams of this partition from the data directory, except those of {@code lineage}. Blocks. */
    public void deleteOtherLineages(long lineage) throws IOException {
        for (StreamId stream : new HistoryExtent(lineage, 0, 0).getStreams()) {
            String streamName = getFile(stream, 0).streamName();
            String prefix = streamName.substring(0, streamName.lastIndexOf('-') + 1);
            for (BlockFile file : listLocalFiles()) {
                if (file.streamName().startsWith(prefix) && !file.streamName().equals(streamName)) {
                    getLocalDisk().delete(file.getName());
                }
            }
        }
    }

    /** Gives this node's block files on {@code disk} names that depend on no locale. Blocks. */
    public void convertLocalizedFiles(Disk disk) throws IOException {
        String owner = String.format(
                Locale.ROOT, "-%016x-%d-", setup.networkId().value().word0(), setup.partition());
        LocalizedFiles.convertAll(
                disk,
                file -> file.streamName().contains(owner) && file.replica().equals(getReplicaName()));
    }

    private String getReplicaName() {
        return setup.isPrimary() ? "primary" : "mirror";
    }

    /** Returns the block files in the data directory, each stream's in ascending order. Blocks. */
    public List<BlockFile> listLocalFiles() throws IOException {
        return listFiles(getLocalDisk());
    }

    /** Writes whole blocks to the data directory. A file is synced once it is full, and otherwise if {@code isSynced}. Blocks. */
    public void writeLocal(StreamId stream, long offset, byte[] bytes, boolean isSynced) throws IOException {
        int index = 0;
        do {
            BlockFile file = getFile(stream, offset + index);
            int endIndex = (int) Math.min(bytes.length, file.end() - offset);
            try (DiskFile opened = getLocalDisk().open(file.getName())) {
                file.write(opened, offset + index, Arrays.copyOfRange(bytes, index, endIndex));
                if (isSynced || offset + endIndex == file.end()) {
                    opened.sync();
                    getLocalDisk().syncDirectory();
                }
            }
            index = endIndex;
        } while (index < bytes.length);
    }

    /** Removes from the data directory what follows {@code sizeBytes}, which is the end of a block. Blocks. */
    public void truncate(StreamId stream, long sizeBytes) throws IOException {
        for (BlockFile file : listLocalFiles().reversed()) {
            if (file.end() > sizeBytes && file.equals(getFile(stream, file.start()))) {
                if (file.start() >= sizeBytes) {
                    getLocalDisk().delete(file.getName());
                } else {
                    try (DiskFile opened = getLocalDisk().open(file.getName())) {
                        opened.truncate(file.toFileSize(sizeBytes));
                        opened.sync();
                    }
                }
            }
        }
        getLocalDisk().syncDirectory();
    }

    /** Makes {@code listener} learn of each range that a task had to request from the peer. */
    public void setMissListener(Consumer<HistoryMethods.Range> listener) {
        fetcher.setMissListener(listener);
    }

    /** Makes {@code listener} learn of each range whose start neither node could read. */
    public void setGapListener(Consumer<HistoryMethods.Range> listener) {
        fetcher.setGapListener(listener);
    }

    /** Reports a {@code range} that the peer requested and whose start this node cannot read either. */
    public void reportGap(HistoryMethods.Range range) {
        fetcher.reportGap(range);
    }

    /**
     * Runs {@code task} on {@code queue}, and fetches from the peer what this node lacks. No error halts the node: the result
     * is {@code NOT_FOUND} if neither node has the data, and otherwise {@code UNAVAILABLE}.
     */
    public <T> void submit(IoQueue queue, Task<T> task, Consumer<CallResult<T>> callback) {
        fetcher.submit(queue, new StreamReader(this), task, callback);
    }

    /** Runs {@code task} on the calling thread, with this node's copy alone. */
    public <T> T callBlocking(Task<T> task) throws IOException {
        StreamReader reader = new StreamReader(this);
        try {
            return task.run(reader);
        } finally {
            reader.closeFiles();
        }
    }

    void setAppender(StreamId stream, StreamAppender appender) {
        appenders.put(stream, appender);
    }

    /** Returns the longest prefix of the range that needs no block file. Blocks. */
    byte[] readNewest(StreamId stream, long offset, int length) {
        if (stream.equals(StreamId.LOG)) {
            return logImage.read(offset, length);
        }
        StreamAppender appender = appenders.get(stream);
        return appender == null ? new byte[0] : appender.readRecent(offset, length);
    }

    LogImage getLogImage() {
        return logImage;
    }

    /** The size of the existing files overrides the setting, because another size would hide them. */
    private static OptionalLong findFileBytes(Disk disk) throws IOException {
        return listFiles(disk).stream()
                .mapToLong(file -> file.end() - file.start())
                .findFirst();
    }

    static List<BlockFile> listFiles(Disk disk) throws IOException {
        return disk.listFiles().stream()
                .map(BlockFile::parseName)
                .filter(Objects::nonNull)
                .toList();
    }
}
