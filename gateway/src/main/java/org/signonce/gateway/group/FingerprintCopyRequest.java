package org.signonce.gateway.group;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Asks a peer for the next entries of one table.
 *
 * @param incarnation the peer's process that returned {@code cursor}; any other starts at its first table
 */
record FingerprintCopyRequest(long incarnation, int tableIndex, FingerprintTable.Cursor cursor) implements Encodable {
    static final FingerprintCopyRequest FIRST = new FingerprintCopyRequest(0, 0, FingerprintTable.Cursor.START);

    private static final int VERSION = 1;

    static FingerprintCopyRequest readFrom(ByteReader reader) {
        reader.expectVersion("fingerprint copy request", VERSION);
        return new FingerprintCopyRequest(
                reader.readLong(),
                reader.readBoundedInt("table index", Integer.MAX_VALUE),
                new FingerprintTable.Cursor(
                        reader.readVarint(),
                        reader.readBoundedInt("older count", Integer.MAX_VALUE),
                        reader.readBoundedInt("newer count", Integer.MAX_VALUE)));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).writeLong(incarnation).writeVarint(tableIndex);
        writer.writeVarint(cursor.epoch()).writeVarint(cursor.olderCount()).writeVarint(cursor.newerCount());
    }
}
