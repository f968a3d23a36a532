package org.signonce.guarantor.member;

import java.util.List;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * One group commit, from a primary to its backups. Commits are unions, so they need no order.
 *
 * @param members the processes that the configuration names
 * @param committedFloorMillis a floor that is durable on all members
 */
public record ReplicateRequest(ShardId shardId, List<Member> members, long committedFloorMillis, LogEntry.Spends entry)
        implements Encodable {
    static ReplicateRequest readFrom(ByteReader reader) {
        return new ReplicateRequest(
                ShardId.readFrom(reader),
                reader.readList("member count", ShardConfiguration.MAX_MEMBERS, Member::readFrom),
                reader.readVarint(),
                LogEntry.Spends.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(shardId)
                .writeList(members)
                .writeVarint(committedFloorMillis)
                .write(entry);
    }
}
