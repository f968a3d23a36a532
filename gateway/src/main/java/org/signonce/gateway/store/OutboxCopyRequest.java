package org.signonce.gateway.store;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Asks a peer for the unfinished records that the caller lacks, in the order of the peer's log.
 *
 * @param incarnation the peer's process that returned {@code startPosition}; any other starts at its oldest record
 * @param heldIds some of the IDs that the caller holds
 */
record OutboxCopyRequest(long incarnation, long startPosition, RecordIdSet heldIds) implements Encodable {
    private static final int VERSION = 1;

    static OutboxCopyRequest readFrom(ByteReader reader) {
        reader.expectVersion("outbox copy request", VERSION);
        return new OutboxCopyRequest(reader.readLong(), reader.readVarint(), RecordIdSet.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION)
                .writeLong(incarnation)
                .writeVarint(startPosition)
                .write(heldIds);
    }
}
