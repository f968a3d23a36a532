package org.signonce.gateway.store;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.runtime.rpc.Network;

/**
 * One unit of work for an outbox, as it is replicated and logged.
 *
 * @param incarnation identifies the process that created the record
 * @param sequence increases with each record of one incarnation
 * @param route selects the queue that processes the record
 * @param timeBoundMillis the creator's upper bound on ledger time at the creation
 */
public record OutboxRecord(long incarnation, long sequence, int route, long timeBoundMillis, byte[] payload)
        implements Encodable {
    public static OutboxRecord readFrom(ByteReader reader) {
        return new OutboxRecord(
                reader.readLong(),
                reader.readVarint(),
                reader.readBoundedInt("route", Integer.MAX_VALUE),
                reader.readVarint(),
                reader.readBytes("payload", Network.MAX_MESSAGE_BYTES));
    }

    RecordId getId() {
        return new RecordId(incarnation, sequence);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(incarnation)
                .writeVarint(sequence)
                .writeVarint(route)
                .writeVarint(timeBoundMillis)
                .writeBytes(payload);
    }
}
