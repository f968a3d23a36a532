package org.signonce.guarantor.member;

import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.store.ScanCursor;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Asks for the next page of the locks in {@code range} that changed after {@code afterSequence}.
 *
 * @param floorMillis the summary counts no locks with an earlier fallback time
 */
public record LockPageRequest(
        ShardConfiguration parent, KeyRange range, long afterSequence, ScanCursor cursor, long floorMillis)
        implements Encodable {
    static LockPageRequest readFrom(ByteReader reader) {
        return new LockPageRequest(
                ShardConfiguration.readFrom(reader),
                KeyRange.readFrom(reader),
                reader.readVarint(),
                ScanCursor.readFrom(reader),
                reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(parent)
                .write(range)
                .writeVarint(afterSequence)
                .write(cursor)
                .writeVarint(floorMillis);
    }
}
