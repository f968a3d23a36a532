package org.signonce.gateway.outbox;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Asks a peer for the unfinished records that the caller lacks, in order of ID.
 *
 * @param startId the first ID of the page
 * @param heldIds the first IDs from {@code startId} on that the caller holds. A full list ends the page.
 */
record OutboxCopyRequest(RecordId startId, List<RecordId> heldIds) implements Encodable {
    static final int MAX_HELD_IDS = 4096;

    private static final int VERSION = 1;

    static OutboxCopyRequest readFrom(ByteReader reader) {
        reader.expectVersion("outbox copy request", VERSION);
        return new OutboxCopyRequest(
                RecordId.readFrom(reader), reader.readList("ID count", MAX_HELD_IDS, RecordId::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).write(startId).writeList(heldIds);
    }
}
