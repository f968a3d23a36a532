package org.signonce.gateway.store;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;

/** One record of an outbox's log. */
sealed interface OutboxLogEntry extends Encodable {
    /** The first two bytes of an entry are its format version and its tag. */
    int ADDITION_HEADER = 0x0101;

    int CHECKPOINT_HEADER = 0x0102;
    int DISCARD_HEADER = 0x0203;

    /** Adds unfinished work. */
    record Addition(OutboxRecord record) implements OutboxLogEntry {
        @Override
        public void writeTo(ByteWriter writer) {
            writeHeader(writer, ADDITION_HEADER).write(record);
        }
    }

    /** Every record before {@code position} is finished. */
    record Checkpoint(long position) implements OutboxLogEntry {
        @Override
        public void writeTo(ByteWriter writer) {
            writeHeader(writer, CHECKPOINT_HEADER).writeVarint(position);
        }
    }

    /** The record at {@code position} must not be processed. Only 0.4.0 wrote this. */
    record Discard(long position) implements OutboxLogEntry {
        @Override
        public void writeTo(ByteWriter writer) {
            writeHeader(writer, DISCARD_HEADER).writeVarint(position);
        }
    }

    static OutboxLogEntry readFrom(ByteReader reader) {
        int header = (reader.readByte() << 8) | reader.readByte();
        return switch (header) {
            case ADDITION_HEADER -> new Addition(OutboxRecord.readFrom(reader));
            case CHECKPOINT_HEADER -> new Checkpoint(reader.readVarint());
            case DISCARD_HEADER -> new Discard(reader.readVarint());
            default ->
                throw new DecodeException("outbox log entry has unknown version and tag 0x%04x".formatted(header));
        };
    }

    private static ByteWriter writeHeader(ByteWriter writer, int header) {
        return writer.writeByte(header >> 8).writeByte(header & 0xff);
    }
}
