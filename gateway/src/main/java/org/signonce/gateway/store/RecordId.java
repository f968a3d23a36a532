package org.signonce.gateway.store;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Identifies an outbox record and all its copies.
 *
 * @param incarnation identifies the process that created the record
 * @param sequence increases with each record of one incarnation
 */
public record RecordId(long incarnation, long sequence) implements Encodable, Comparable<RecordId> {
    public static RecordId readFrom(ByteReader reader) {
        return new RecordId(reader.readLong(), reader.readVarint());
    }

    @Override
    public int compareTo(RecordId other) {
        return incarnation == other.incarnation
                ? Long.compare(sequence, other.sequence)
                : Long.compare(incarnation, other.incarnation);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(incarnation).writeVarint(sequence);
    }
}
