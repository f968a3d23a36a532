package org.signonce.guarantor.member;

import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** From a member of {@code parentId} to a member of the activated configuration {@code child}. */
public record InstallSequenceRequest(ShardId parentId, ShardConfiguration child) implements Encodable {
    static InstallSequenceRequest readFrom(ByteReader reader) {
        return new InstallSequenceRequest(ShardId.readFrom(reader), ShardConfiguration.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(parentId).write(child);
    }
}
