package org.signonce.guarantor.member;

import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Asks a node to copy {@code range} from {@code source}, a member of {@code parent}. A rate of 0 is unlimited. */
public record CopyRequest(ShardConfiguration parent, KeyRange range, NodeEntry source, long bytesPerSecond)
        implements Encodable {
    static CopyRequest readFrom(ByteReader reader) {
        return new CopyRequest(
                ShardConfiguration.readFrom(reader),
                KeyRange.readFrom(reader),
                NodeEntry.readFrom(reader),
                reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(parent).write(range).write(source).writeVarint(bytesPerSecond);
    }
}
