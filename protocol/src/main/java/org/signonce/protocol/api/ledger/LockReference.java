package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Names a lock by what a guarantor stores: its partition key and the first two words of its ID. */
public record LockReference(long partitionKey, long idWord0, long idWord1) implements Encodable {
    public static LockReference readFrom(ByteReader reader) {
        return new LockReference(reader.readVarint(), reader.readLong(), reader.readLong());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(partitionKey).writeLong(idWord0).writeLong(idWord1);
    }
}
