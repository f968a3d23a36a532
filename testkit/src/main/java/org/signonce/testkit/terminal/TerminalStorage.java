package org.signonce.testkit.terminal;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.SectorFile;
import org.signonce.runtime.storage.SnapshotWriter;
import org.signonce.runtime.storage.Storage;

/** One terminal's storage on a {@link SharedLog}. It supports what a terminal host uses: logs and small snapshots. */
final class TerminalStorage implements Storage {
    private final SharedLog sharedLog;
    private final Map<String, TerminalLog> logs = new TreeMap<>();
    private final Map<String, byte[]> snapshots = new TreeMap<>();
    private int crashCount;

    TerminalStorage(SharedLog sharedLog) {
        this.sharedLog = sharedLog;
    }

    static UnsupportedOperationException createUnsupportedError(String methodName) {
        return new UnsupportedOperationException("the storage of a separate terminal does not support " + methodName);
    }

    /** Undoes every write that is not durable, as a power loss would. Its callback never runs. */
    void dropUnsyncedWrites() {
        crashCount++;
        logs.values().forEach(TerminalLog::dropUnsyncedWrites);
    }

    @Override
    public RecordLog createLog(String name) {
        var log = new TerminalLog(sharedLog);
        if (logs.putIfAbsent(name, log) != null) {
            throw new IllegalStateException("log %s already exists".formatted(name));
        }
        return log;
    }

    @Override
    public RecordLog openLog(String name) {
        return Objects.requireNonNull(logs.get(name), name);
    }

    @Override
    public List<String> listLogs() {
        return List.copyOf(logs.keySet());
    }

    @Override
    public void writeSnapshot(String name, byte[] content, Runnable onDurable) {
        int crashCountAtWrite = crashCount;
        sharedLog.append(content, () -> {
            if (crashCount == crashCountAtWrite) {
                snapshots.put(name, content);
                onDurable.run();
            }
        });
    }

    @Override
    public Optional<byte[]> readSnapshot(String name) {
        return Optional.ofNullable(snapshots.get(name));
    }

    @Override
    public SectorFile openSealFile(String logName) {
        return new SectorFile() {
            @Override
            public Optional<byte[]> read() {
                return readSnapshot(logName + ".seal");
            }

            @Override
            public void write(byte[] content, Consumer<Optional<IOException>> callback) {
                writeSnapshot(logName + ".seal", content, () -> callback.accept(Optional.empty()));
            }
        };
    }

    @Override
    public List<String> listSnapshots() {
        return List.copyOf(snapshots.keySet());
    }

    @Override
    public void deleteLog(String name) {
        throw createUnsupportedError("deleteLog");
    }

    @Override
    public void writeSnapshotBlocking(String name, byte[] content) {
        throw createUnsupportedError("writeSnapshotBlocking");
    }

    @Override
    public SnapshotWriter beginSnapshot(String name) {
        throw createUnsupportedError("beginSnapshot");
    }

    @Override
    public boolean readSnapshotChunks(String name, Consumer<byte[]> consumer) {
        throw createUnsupportedError("readSnapshotChunks");
    }

    @Override
    public void deleteSnapshot(String name, Runnable onDurable) {
        throw createUnsupportedError("deleteSnapshot");
    }

    @Override
    public Disk getDisk() {
        throw createUnsupportedError("getDisk");
    }

    @Override
    public IoQueue createIoQueue() {
        throw createUnsupportedError("createIoQueue");
    }

    /** All logs share one file, so their writes are already serial. */
    @Override
    public void deferHalts() {}

    @Override
    public void halt(String reason, Throwable cause) {
        throw createUnsupportedError("halt");
    }
}
