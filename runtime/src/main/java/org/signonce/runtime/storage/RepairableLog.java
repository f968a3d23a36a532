package org.signonce.runtime.storage;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A log whose damage can be found and, given another copy of its records, repaired. */
public interface RepairableLog extends RecordLog {
    /** Returns the first position of the file that holds {@code position}, at which a record starts. Thread-safe. */
    long getSegmentStart(long position);

    /** Returns the first position of the next file, or the durable position if there is none. Thread-safe. */
    long getSegmentEnd(long position);

    /**
     * Checks the durable records from {@code fromPosition} on, and passes the position after the last intact one to {@code
     * callback}. If that is below {@code toPosition}, which must not exceed the durable position, a damaged record starts there.
     */
    void verify(long fromPosition, long toPosition, LongConsumer callback);

    /** The intact records before {@code endPosition}. Positions that none of them occupies are damaged. */
    record IntactRecords(List<Entry> entries, long endPosition) {}

    /** Like {@link #replay}, but skips damaged records. {@code consumer} must not throw {@link CorruptDataException}. */
    void replayIntact(long fromPosition, Consumer<Entry> consumer);

    /** Like {@link #scan}, but skips damaged records. It ends at {@code fromPosition} if that is deleted or not durable. */
    void scanIntact(long fromPosition, int maxBytes, Consumer<IntactRecords> callback);

    /** Starts to rewrite each damaged file header from memory. */
    void restoreHeaders();

    /** Returns the last durable record, or null if there is none. Blocks. */
    @Nullable
    Entry readLastRecord();

    /** Overwrites durable records with intact copies of themselves. It skips those that are deleted. */
    void rewrite(List<Entry> entries, Runnable onDurable);

    /**
     * Durably drops all records, so that the next one has {@code position}, which is beyond the end. A crash can leave any
     * range of the old records instead. Blocks. Returns false, and does nothing, while an append or a deletion is pending.
     */
    boolean trySkipTo(long position);

    /** Like {@link #truncateFrom}, for a damaged record. Returns false if a change is pending or the record is deleted. */
    boolean tryDiscardFrom(long position);
}
