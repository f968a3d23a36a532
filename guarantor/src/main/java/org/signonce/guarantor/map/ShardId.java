package org.signonce.guarantor.map;

import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Identifies a configuration: at most one with this range and epoch is ever activated. */
public record ShardId(KeyRange range, long epoch) implements Encodable {
    public static ShardId readFrom(ByteReader reader) {
        return new ShardId(KeyRange.readFrom(reader), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(range).writeVarint(epoch);
    }

    @Override
    public String toString() {
        return range + "@" + epoch;
    }
}
