package org.signonce.runtime.storage;

import java.util.List;
import java.util.function.Consumer;

/**
 * An append-only log of checksummed records with group commit.
 *
 * <p>A position is a logical byte offset. The first record is at 0 and each record occupies {@link
 * #RECORD_OVERHEAD_BYTES} plus its length, so two logs with equal records have equal positions. After a crash the log
 * holds a prefix of the appended records that includes every durable one.
 */
public interface RecordLog {
    int RECORD_OVERHEAD_BYTES = 16;
    int MAX_RECORD_BYTES = 64 << 20;

    /** A record and its position. */
    record Entry(long position, byte[] payload) {
        /** Returns the position of the following record. */
        public long getNextPosition() {
            return position + RECORD_OVERHEAD_BYTES + payload.length;
        }
    }

    /** Queues a record and returns its position. {@code payload} must not be modified afterwards. */
    long append(byte[] payload);

    /** Queues a record and runs {@code onDurable} when it and all earlier records are fsynced. */
    default long append(byte[] payload, Runnable onDurable) {
        long position = append(payload);
        awaitDurable(onDurable);
        return position;
    }

    /** Runs {@code onDurable} when all records appended so far are fsynced. Callbacks run in registration order. */
    void awaitDurable(Runnable onDurable);

    /** Returns the position of the first record that is not deleted. */
    long getStartPosition();

    /** Returns the position up to which records are fsynced. */
    long getDurablePosition();

    /** Returns the position that the next record will have. */
    long getEndPosition();

    /** Returns the number of bytes that are not yet durable. The caller refuses new work when this grows too large. */
    default long getPendingBytes() {
        return getEndPosition() - getDurablePosition();
    }

    /**
     * Passes the durable records from {@code fromPosition} on to {@code consumer}. Blocks; meant for recovery.
     *
     * @throws CorruptDataException if a record is damaged or missing
     */
    void replay(long fromPosition, Consumer<Entry> consumer);

    /** Returns the durable record at {@code position}. Blocks, and may also be called from an {@link IoQueue} task. */
    byte[] readBlocking(long position);

    /** Reads the record at {@code position}, first waiting until it is durable. A damaged record halts the node. */
    void read(long position, Consumer<byte[]> callback);

    /**
     * Reads consecutive durable records until they total {@code maxBytes} or more. The list is empty if {@code
     * fromPosition} is not a durable record's position, so a position received from a peer may be passed unchecked.
     */
    void scan(long fromPosition, int maxBytes, Consumer<List<Entry>> callback);

    /**
     * Allows the deletion of durable records before {@code position}. Only whole segments are deleted, so earlier
     * records may remain, and deleted ones may reappear after a crash.
     */
    void deleteBefore(long position);

    /** Keeps later records out of the file that holds the durable {@code position}, so that it can be deleted sooner. */
    default void closeSegment(long position) {}

    /** Durably removes the records from {@code position} on. Blocks. No append may be pending. */
    void truncateFrom(long position);

    /** Makes pending records durable, closes the files and runs {@code onClosed}. */
    void close(Runnable onClosed);
}
