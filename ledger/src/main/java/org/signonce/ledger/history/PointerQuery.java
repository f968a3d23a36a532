package org.signonce.ledger.history;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Asks for the highest pointer up to {@code maxPointer} that has {@code keyHash}; the answer is 0 if there is none.
 *
 * @param keyBytes the part of the key stream that an index must hold to answer. All such indexes give the same answer.
 */
public record PointerQuery(long lineage, long keyBytes, long keyHash, long maxPointer) implements Encodable {
    static PointerQuery readFrom(ByteReader reader) {
        return new PointerQuery(reader.readLong(), reader.readVarint(), reader.readLong(), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(lineage).writeVarint(keyBytes).writeLong(keyHash).writeVarint(maxPointer);
    }
}
