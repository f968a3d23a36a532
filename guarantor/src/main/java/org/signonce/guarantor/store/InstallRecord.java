package org.signonce.guarantor.store;

import org.signonce.guarantor.map.ShardId;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** States that the process {@code incarnation} held every record of the predecessors of {@code shardId}. */
public record InstallRecord(ShardId shardId, long incarnation) implements Encodable {
    static InstallRecord readFrom(ByteReader reader) {
        return new InstallRecord(ShardId.readFrom(reader), reader.readLong());
    }

    /** Returns whether activating {@code other} means that this record's configuration is replaced or never activated. */
    public boolean isSupersededBy(ShardId other) {
        return shardId.range().overlaps(other.range()) && shardId.epoch() <= other.epoch() && !shardId.equals(other);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(shardId).writeLong(incarnation);
    }
}
