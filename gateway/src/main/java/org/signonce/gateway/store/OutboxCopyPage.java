package org.signonce.gateway.store;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Answers a {@link OutboxCopyRequest}.
 *
 * @param incarnation identifies the sending process
 * @param isDiskNew whether the sender itself has yet to copy the records of its peers to a new disk
 */
record OutboxCopyPage(
        List<OutboxRecord> records, long incarnation, long nextPosition, boolean isLast, boolean isDiskNew)
        implements Encodable {
    static OutboxCopyPage readFrom(ByteReader reader) {
        return new OutboxCopyPage(
                reader.readList("record count", Integer.MAX_VALUE, OutboxRecord::readFrom),
                reader.readLong(),
                reader.readVarint(),
                reader.readBoolean(),
                reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(records)
                .writeLong(incarnation)
                .writeVarint(nextPosition)
                .writeBoolean(isLast)
                .writeBoolean(isDiskNew);
    }
}
