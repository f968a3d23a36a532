package org.signonce.ledger.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.signonce.protocol.codec.Codec;
import org.signonce.runtime.storage.RecordLog;

/**
 * Identifies a log by its last record. Each record starts with the checksum of the one before it, so equal tails imply
 * equal logs.
 */
public record LogTail(long recordPosition, long endPosition, int checksum) {
    public static final LogTail EMPTY = new LogTail(0, 0, 0);

    public static final Codec<LogTail> CODEC = new Codec<>(
            (writer, tail) -> writer.writeVarint(tail.recordPosition)
                    .writeVarint(tail.endPosition)
                    .writeInt(tail.checksum),
            reader -> new LogTail(reader.readVarint(), reader.readVarint(), reader.readInt()));

    /** Returns the tail of a log that holds no record yet and starts at {@code position}. Any record can follow it. */
    static LogTail startAt(long position) {
        return new LogTail(position, position, 0);
    }

    /** Returns the tail of a log that ends with {@code entry}. */
    public static LogTail of(RecordLog.Entry entry) {
        CRC32C checksum = new CRC32C();
        checksum.update(entry.payload());
        return new LogTail(entry.position(), entry.getNextPosition(), (int) checksum.getValue());
    }

    /** Returns the record that stores {@code command} after this tail. */
    byte[] createNextRecord(byte[] command) {
        return ByteBuffer.allocate(Integer.BYTES + command.length)
                .putInt(checksum)
                .put(command)
                .array();
    }

    boolean isFollowedBy(byte[] record) {
        return record.length >= Integer.BYTES
                && (!hasRecord() || ByteBuffer.wrap(record).getInt() == checksum);
    }

    boolean hasRecord() {
        return recordPosition < endPosition;
    }

    /** Returns the record that stores {@code command} after the same tail as {@code record}. */
    public static byte[] replaceCommand(byte[] record, byte[] command) {
        return new LogTail(0, 0, ByteBuffer.wrap(record).getInt()).createNextRecord(command);
    }

    public static byte[] extractCommand(byte[] record) {
        return Arrays.copyOfRange(record, Integer.BYTES, record.length);
    }
}
