package org.signonce.guarantor.store;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** One page of a scan. {@code next} is null on the last page. */
public record LockPage(LogEntry.Page locks, @Nullable ScanCursor next) implements Encodable {
    public static LockPage readFrom(ByteReader reader) {
        return new LockPage(LogEntry.Page.readFrom(reader), reader.readOptional(ScanCursor::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(locks).writeOptional(next);
    }
}
