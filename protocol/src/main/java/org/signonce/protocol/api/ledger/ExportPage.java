package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Consecutive length-prefixed entries of one partition's share of a sealed batch.
 *
 * @param nextCursor the cursor of the next page, or 0 on the last
 */
public record ExportPage(int nextCursor, byte[] entries) implements Encodable {
    public static ExportPage readFrom(ByteReader reader) {
        return new ExportPage(
                reader.readBoundedInt("cursor", Integer.MAX_VALUE), reader.readBytes("entries", Integer.MAX_VALUE));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(nextCursor).writeBytes(entries);
    }
}
