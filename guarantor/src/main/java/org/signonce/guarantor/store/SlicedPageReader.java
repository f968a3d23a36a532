package org.signonce.guarantor.store;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteWriter;

/**
 * Reads one page of a shard that still votes, in slices between which the table may change. A scan for changes leaves the busy
 * locks to a later one, so only a scan with {@link LockStore#readPage} completes a copy.
 */
public final class SlicedPageReader {
    /** Reading or adding this much of a page takes about 200 µs. */
    public static final int SLICE_BYTES = 16 << 10;

    private final LockStore store;
    private final KeyRange range;
    private final long afterSequence;
    private final int maxBytes;
    private final ByteWriter content = new ByteWriter();
    private ScanCursor cursor;
    private int lockCount;

    public SlicedPageReader(LockStore store, KeyRange range, long afterSequence, ScanCursor cursor, int maxBytes) {
        this.store = store;
        this.range = range;
        this.afterSequence = afterSequence;
        this.cursor = cursor;
        this.maxBytes = maxBytes;
    }

    /** Returns the page once it is full or if {@code isLast}, and null before that. */
    public @Nullable LockPage readSlice(boolean isLast) {
        if (RecordTable.isAtClosedLocks(cursor)) {
            return store.readPage(range, afterSequence, cursor, maxBytes);
        }
        // A small maxBytes is divided too, so that the simulation covers the slices.
        LockPage slice = store.getTable()
                .readPage(
                        range,
                        afterSequence,
                        cursor,
                        Math.min(SLICE_BYTES, Math.ceilDiv(maxBytes, 4)),
                        store.getFloorMillis(),
                        /* defersBusyLocks= */ afterSequence > 0);
        content.writeRaw(slice.locks().content());
        lockCount += slice.locks().lockCount();
        ScanCursor next = slice.next();
        if (isLast || next == null || RecordTable.isAtClosedLocks(next) || content.size() >= maxBytes) {
            // The last floor covers every lock that has expired before its slice was read.
            return new LockPage(
                    new LogEntry.Locks(slice.locks().floorMillis(), lockCount, content.toByteArray()), next);
        }
        cursor = next;
        return null;
    }
}
