package org.signonce.ledger.history;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.StorageException;

/**
 * Presents the records of a log as a stream whose offsets are their positions. Unlike the segment files, which depend on a
 * salt and on the timing of group commits, it is the same on both nodes. A record's header is its position and its length,
 * in 8 bytes each.
 */
final class LogImage {
    static final int HEADER_BYTES = RecordLog.RECORD_OVERHEAD_BYTES;

    private final RepairableLog log;

    /** The record in which the last read ended, so that a sequential copy need not search each segment again. */
    private volatile long knownPosition;

    /** Records that the peer does not have yet, so that memory is their only other copy. */
    final NavigableMap<Long, byte[]> unmirroredRecords = new ConcurrentSkipListMap<>();

    LogImage(RepairableLog log) {
        this.log = log;
    }

    /** Returns the length in a record's {@code header}, or -1 if no record starts at {@code position}. */
    static int decodeLength(byte[] header, long position) {
        ByteBuffer fields = ByteBuffer.wrap(header);
        long length = fields.getLong(Long.BYTES);
        return fields.getLong(0) == position && length >= 0 && length <= RecordLog.MAX_RECORD_BYTES ? (int) length : -1;
    }

    /** Returns null unless memory or the segments hold an intact, durable record at {@code position}. Blocks. */
    byte @Nullable [] findRecord(long position) {
        byte[] unmirrored = unmirroredRecords.get(position);
        if (unmirrored != null && position < log.getDurablePosition()) {
            return unmirrored;
        }
        try {
            return position >= log.getSegmentStart(position) && position < log.getDurablePosition()
                    ? log.readBlocking(position)
                    : null;
        } catch (StorageException _) {
            return null;
        }
    }

    /** Returns up to {@code length} bytes from {@code offset} on, as far as the segments hold them intact. Blocks. */
    byte[] read(long offset, int length) {
        long position = log.getSegmentStart(offset);
        if (offset < position || offset >= log.getDurablePosition()) {
            return new byte[0];
        }
        long hint = findRecord(offset) != null ? offset : knownPosition;
        // The record of the hint may have been discarded.
        position = hint > position && hint <= offset && findRecord(hint) != null ? hint : position;
        ByteBuffer output = ByteBuffer.allocate(length);
        while (output.hasRemaining()) {
            byte[] payload = findRecord(position);
            if (payload == null) {
                break;
            }
            int recordBytes = HEADER_BYTES + payload.length;
            if (position + recordBytes > offset) {
                byte[] record = ByteBuffer.allocate(recordBytes)
                        .putLong(position)
                        .putLong(payload.length)
                        .put(payload)
                        .array();
                int skippedBytes = (int) Math.max(0, offset - position);
                output.put(record, skippedBytes, Math.min(recordBytes - skippedBytes, output.remaining()));
                knownPosition = position;
            }
            position += recordBytes;
        }
        return Arrays.copyOf(output.array(), output.position());
    }
}
