package org.signonce.guarantor.member;

import java.util.List;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** Asks a node to join {@code shardId}, which needs the records of each of {@code parents} that overlaps it. */
public record InstallRequest(ShardId shardId, List<ShardConfiguration> parents) implements Encodable {
    static InstallRequest readFrom(ByteReader reader) {
        return new InstallRequest(
                ShardId.readFrom(reader),
                reader.readList("parent count", RoutingTable.MAX_SHARDS, ShardConfiguration::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(shardId).writeList(parents);
    }
}
