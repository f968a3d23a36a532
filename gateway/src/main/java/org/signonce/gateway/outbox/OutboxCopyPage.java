package org.signonce.gateway.outbox;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Answers a {@link OutboxCopyRequest}.
 *
 * @param nextId the start of the next page, or null after the last
 * @param isDiskNew whether the sender itself has yet to copy the records of its peers to a new disk
 */
record OutboxCopyPage(List<OutboxRecord> records, @Nullable RecordId nextId, boolean isDiskNew) implements Encodable {
    static final int MAX_RECORDS = 1024;

    static OutboxCopyPage readFrom(ByteReader reader) {
        return new OutboxCopyPage(
                reader.readList("record count", MAX_RECORDS, OutboxRecord::readFrom),
                reader.readOptional(RecordId::readFrom),
                reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(records).writeOptional(nextId).writeBoolean(isDiskNew);
    }
}
