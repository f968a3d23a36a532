package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Asks for one page of a batch; the first page has {@code cursor} 0. */
public record PageRequest(long height, int cursor) implements Encodable {
    public static PageRequest readFrom(ByteReader reader) {
        return new PageRequest(reader.readVarint(), reader.readBoundedInt("cursor", Integer.MAX_VALUE));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(height).writeVarint(cursor);
    }
}
