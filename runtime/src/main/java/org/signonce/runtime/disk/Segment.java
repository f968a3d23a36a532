package org.signonce.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.RecordLog.Entry;
import org.signonce.runtime.storage.StorageException;

/**
 * One file of a log, and the record format.
 *
 * <p>A record header holds the payload length, the record's offset within its group commit, the payload's CRC32C and a
 * check value. The check value covers the header, the record's position and the log's random salt, so neither stale
 * bytes in a reused file nor a client-chosen payload pass for a record.
 */
record Segment(String fileName, SegmentFile file, long startPosition, long salt) {
    static final int HEADER_BYTES = 28;

    private static final int MAGIC = 0x534f4c47;
    private static final int FORMAT_VERSION = 1;
    private static final int RECORD_HEADER_BYTES = RecordLog.RECORD_OVERHEAD_BYTES;
    private static final int SEARCH_BUFFER_BYTES = 1 << 20;

    static ByteBuffer encodeHeader(long startPosition, long salt) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        header.putInt(MAGIC).putInt(FORMAT_VERSION).putLong(startPosition).putLong(salt);
        return header.putInt(computeChecksum(header.array(), HEADER_BYTES - Integer.BYTES))
                .flip();
    }

    static Segment open(Disk disk, String fileName, long expectedStartPosition) throws IOException {
        SegmentFile file = new SegmentFile(disk, fileName);
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        file.read(0, header);
        int checksum = header.getInt(HEADER_BYTES - Integer.BYTES);
        boolean isIntact = checksum == computeChecksum(header.array(), HEADER_BYTES - Integer.BYTES);
        if (isIntact && header.getInt(0) == MAGIC && header.getInt(4) != FORMAT_VERSION) {
            file.close();
            throw new StorageException("log segment %s has format version %d, expected %d"
                    .formatted(fileName, header.getInt(4), FORMAT_VERSION));
        }
        long salt = header.getLong(16);
        if (!header.flip().equals(encodeHeader(expectedStartPosition, salt))) {
            file.close();
            throw new CorruptDataException("log segment %s has a damaged header".formatted(fileName));
        }
        return new Segment(fileName, file, expectedStartPosition, salt);
    }

    static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    long toFileOffset(long position) {
        return HEADER_BYTES + position - startPosition;
    }

    /** Appends one record to {@code group}, which holds the group commit that starts at {@code groupPosition}. */
    void encodeRecord(ByteBuffer group, long groupPosition, byte[] payload) {
        int groupOffset = group.position();
        int checksum = computeChecksum(payload, payload.length);
        group.putInt(payload.length).putInt(groupOffset).putInt(checksum);
        group.putInt(computeCheckValue(groupPosition + groupOffset, payload.length, groupOffset, checksum));
        group.put(payload);
    }

    /**
     * Passes valid records in {@code [fromPosition, limitPosition)} to {@code consumer} until it returns false or a
     * record is invalid. Returns the position after the last record passed.
     */
    long readRecords(long fromPosition, long limitPosition, int bufferBytes, Predicate<Entry> consumer)
            throws IOException {
        return readRecords(file, fromPosition, limitPosition, bufferBytes, consumer);
    }

    /** Reads through {@code source}, which is another descriptor of this segment's file. */
    long readRecords(DiskFile source, long fromPosition, long limitPosition, int bufferBytes, Predicate<Entry> consumer)
            throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(
                        Math.clamp(limitPosition - fromPosition, RECORD_HEADER_BYTES, bufferBytes))
                .limit(0);
        long position = fromPosition;
        while (position + RECORD_HEADER_BYTES <= limitPosition) {
            if (buffer.remaining() < RECORD_HEADER_BYTES) {
                source.read(toFileOffset(position), buffer.clear());
                buffer.flip();
            }
            int index = buffer.position();
            if (buffer.remaining() < RECORD_HEADER_BYTES || !isValidHeader(buffer, index, position, limitPosition)) {
                break;
            }
            byte[] payload = new byte[buffer.getInt(index)];
            int bufferedBytes = Math.min(payload.length, buffer.remaining() - RECORD_HEADER_BYTES);
            buffer.position(index + RECORD_HEADER_BYTES).get(payload, 0, bufferedBytes);
            if (bufferedBytes < payload.length) {
                long offset = toFileOffset(position) + RECORD_HEADER_BYTES + bufferedBytes;
                source.read(offset, ByteBuffer.wrap(payload).position(bufferedBytes));
            }
            if (buffer.getInt(index + 8) != computeChecksum(payload, payload.length)) {
                break;
            }
            Entry entry = new Entry(position, payload);
            position = entry.getNextPosition();
            if (!consumer.test(entry)) {
                break;
            }
        }
        return position;
    }

    /** Returns whether the bytes at {@code position} are a valid record header. */
    boolean hasRecordAt(long position, long limitPosition) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(RECORD_HEADER_BYTES);
        file.read(toFileOffset(position), header);
        return isValidHeader(header, 0, position, limitPosition);
    }

    /**
     * Returns the position after the last valid record, and writes the last group commit again. After a failed fsync,
     * Linux keeps the data readable but marks it clean, so without the rewrite no later fsync would persist it.
     *
     * @param keepsDamage whether to continue after an invalid record that a later group commit proves to have been durable
     * @throws CorruptDataException if there is such a record, unless {@code keepsDamage}
     */
    long recoverEndPosition(boolean keepsDamage) throws IOException {
        long limitPosition = startPosition + file.getSize() - HEADER_BYTES;
        long[] lastPosition = {startPosition};
        long endPosition;
        long commitPosition = startPosition;
        do {
            endPosition = readRecords(commitPosition, limitPosition, SEARCH_BUFFER_BYTES, entry -> {
                lastPosition[0] = entry.position();
                return true;
            });
            commitPosition = findLaterCommit(endPosition, limitPosition);
            if (commitPosition >= 0 && !keepsDamage) {
                throw new CorruptDataException(
                        "log segment %s is damaged at position %d, before a later commit at position %d"
                                .formatted(fileName, endPosition, commitPosition));
            }
        } while (commitPosition >= 0);
        if (endPosition > startPosition) {
            ByteBuffer header = ByteBuffer.allocate(RECORD_HEADER_BYTES);
            file.read(toFileOffset(lastPosition[0]), header);
            long groupPosition = lastPosition[0] - header.getInt(4);
            ByteBuffer group = ByteBuffer.allocate((int) (endPosition - groupPosition));
            file.read(toFileOffset(groupPosition), group);
            file.write(toFileOffset(groupPosition), group.flip());
        }
        return endPosition;
    }

    /** Returns the first valid record of a group commit that starts after {@code endPosition}, or -1. */
    long findLaterCommit(long endPosition, long limitPosition) throws IOException {
        return findLaterRecord(endPosition, endPosition + 1, limitPosition);
    }

    /** Returns the first valid record after {@code endPosition} whose group commit starts at {@code minGroupPosition} or later, or -1. */
    long findLaterRecord(long endPosition, long minGroupPosition, long limitPosition) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(limitPosition - endPosition, 0, SEARCH_BUFFER_BYTES));
        int stride = SEARCH_BUFFER_BYTES - RECORD_HEADER_BYTES;
        for (long base = endPosition + 1; base < limitPosition; base += stride) {
            file.read(toFileOffset(base), buffer.clear());
            for (int index = 0; index + RECORD_HEADER_BYTES <= buffer.position(); index++) {
                long position = base + index;
                if (isValidHeader(buffer, index, position, limitPosition)
                        && position - buffer.getInt(index + 4) >= minGroupPosition
                        && readRecords(position, limitPosition, RECORD_HEADER_BYTES, _ -> false) > position) {
                    return position;
                }
            }
        }
        return -1;
    }

    private boolean isValidHeader(ByteBuffer buffer, int index, long position, long limitPosition) {
        int length = buffer.getInt(index);
        if (length < 0
                || length > Math.min(RecordLog.MAX_RECORD_BYTES, limitPosition - position - RECORD_HEADER_BYTES)) {
            return false;
        }
        int expected = computeCheckValue(position, length, buffer.getInt(index + 4), buffer.getInt(index + 8));
        return buffer.getInt(index + 12) == expected;
    }

    /** Never returns 0, so a zero-filled region holds no empty record. */
    private int computeCheckValue(long position, int length, int groupOffset, int checksum) {
        long state = mixBits(salt ^ position);
        state = mixBits(state ^ (((long) length << 32) | Integer.toUnsignedLong(groupOffset)));
        int value = (int) mixBits(state ^ checksum);
        return value == 0 ? 1 : value;
    }

    /** The SplitMix64 finalizer. */
    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
