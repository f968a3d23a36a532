package org.signonce.guarantor.store;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** A position in a scan of one process's {@link RecordTable}. Locks move only to higher positions, so it stays valid under updates. */
public record ScanCursor(long segmentId, int slot) implements Encodable {
    public static final ScanCursor START = new ScanCursor(0, 0);

    public static ScanCursor readFrom(ByteReader reader) {
        return new ScanCursor(reader.readVarint(), reader.readBoundedInt("slot", Integer.MAX_VALUE));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(segmentId).writeVarint(slot);
    }
}
