package org.signonce.runtime.storage;

import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Named logs and snapshots in one data directory. Names consist of letters, digits, {@code -} and {@code _}.
 *
 * <p>A method without a callback blocks the event loop for its I/O, so it is meant for initialization and recovery, and
 * it throws {@link StorageException}. A method with a callback does its I/O on another thread, and any I/O error halts
 * the environment. Asynchronous snapshot operations run in call order.
 */
public interface Storage {
    /** Durably creates an empty log. Fails if the log exists. */
    RecordLog createLog(String name);

    /**
     * Opens a log, truncates a torn tail and makes the remaining records durable.
     *
     * @throws MissingDataException if the log does not exist
     * @throws CorruptDataException if the last segment is damaged before its last group commit
     */
    RecordLog openLog(String name);

    /** Like {@link #openLog}, but leaves damaged records in place for an owner that can repair them. */
    default RepairableLog openLogForRepair(String name) {
        throw new UnsupportedOperationException("this storage cannot repair log " + name);
    }

    /** Returns the open logs that can be scrubbed, by name. */
    default NavigableMap<String, RepairableLog> getOpenLogs() {
        return Collections.emptyNavigableMap();
    }

    /** Returns the names of all logs, sorted. */
    List<String> listLogs();

    /** Durably deletes a log that is not open, even a corrupt one. Has no effect if the log does not exist. */
    void deleteLog(String name);

    /** Atomically and durably creates or replaces a snapshot. */
    void writeSnapshotBlocking(String name, byte[] content);

    /** Atomically creates or replaces a snapshot. {@code content} must not be modified afterwards. */
    void writeSnapshot(String name, byte[] content, Runnable onDurable);

    /** Starts a snapshot that is written in chunks. An existing snapshot stays in effect until the commit. */
    SnapshotWriter beginSnapshot(String name);

    /**
     * Returns the concatenated chunks of a snapshot, or empty if it does not exist.
     *
     * @throws CorruptDataException if the snapshot is damaged
     */
    Optional<byte[]> readSnapshot(String name);

    /**
     * Passes each chunk to {@code consumer}, as it was written. Returns false if the snapshot does not exist.
     *
     * @throws CorruptDataException if the snapshot is damaged, possibly after earlier chunks were consumed
     */
    boolean readSnapshotChunks(String name, Consumer<byte[]> consumer);

    /** Writes a small snapshot again as this process last read or wrote it. Returns false if memory has no such copy. */
    default boolean tryRewriteSnapshot(String name) {
        return false;
    }

    /** Returns the names of all committed snapshots, sorted. */
    List<String> listSnapshots();

    /** Deletes a snapshot if it exists. */
    void deleteSnapshot(String name, Runnable onDurable);

    /** Returns the file with the name of log {@code logName} and the suffix {@code .seal}. */
    SectorFile openSealFile(String logName);

    /** Returns the raw file interface, for on-disk structures that are neither logs nor snapshots. */
    Disk getDisk();

    /** Creates a queue for blocking operations on {@link #getDisk}. */
    IoQueue createIoQueue();

    /**
     * Makes a failure in a log that is opened after this call halt the environment only once the writes in flight have run their callbacks. A
     * client needs that, because its callers take an exception for a write without effect. A server halts at once, also while another write hangs.
     */
    void deferHalts();

    /** Halts the environment after a failed disk operation, as {@link #deferHalts} specifies. */
    void halt(String reason, Throwable cause);
}
