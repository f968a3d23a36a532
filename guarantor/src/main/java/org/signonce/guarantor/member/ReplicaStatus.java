package org.signonce.guarantor.member;

import java.util.List;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * One configuration that the reporting process has installed, or of which it has a standby copy.
 *
 * @param sealed whether the process acknowledges no write for it, as is true of a standby copy
 * @param voteCount the votes cast in this configuration; 0 except on the primary
 * @param stalledNodeIds on the primary, the members (itself included) whose writes have failed or stalled for a second
 */
public record ReplicaStatus(
        ShardId shardId, boolean sealed, long lockCount, long voteCount, List<String> stalledNodeIds)
        implements Encodable {
    public ReplicaStatus {
        stalledNodeIds = List.copyOf(stalledNodeIds);
    }

    public static ReplicaStatus readFrom(ByteReader reader) {
        return new ReplicaStatus(
                ShardId.readFrom(reader),
                reader.readBoolean(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readList("stalled node count", ShardConfiguration.MAX_MEMBERS, NodeEntry::readNodeId));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(shardId).writeBoolean(sealed).writeVarint(lockCount).writeVarint(voteCount);
        writer.writeList(stalledNodeIds, ByteWriter::writeString);
    }
}
