package org.signonce.guarantor.member;

import java.util.List;
import java.util.Optional;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** What a node reports to the controller. {@code mapVersion} is 0 until the node has learned a shard map. */
public record NodeStatus(Member member, long mapVersion, List<ReplicaStatus> replicas) implements Encodable {
    private static final int MAX_REPLICAS = 1 << 16;

    public NodeStatus {
        replicas = List.copyOf(replicas);
    }

    public static NodeStatus readFrom(ByteReader reader) {
        return new NodeStatus(
                Member.readFrom(reader),
                reader.readVarint(),
                reader.readList("replica count", MAX_REPLICAS, ReplicaStatus::readFrom));
    }

    public Optional<ReplicaStatus> findReplica(ShardId shardId) {
        return replicas.stream()
                .filter(replica -> replica.shardId().equals(shardId))
                .findFirst();
    }

    /**
     * Returns whether this process acknowledges writes for {@code shard}. For a status that was requested after the
     * shard's activation, false is final: the shard signs again only after a reconfiguration.
     */
    public boolean isServing(ShardConfiguration shard) {
        return shard.members().contains(member)
                && findReplica(shard.getId())
                        .filter(replica -> !replica.sealed())
                        .isPresent();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(member).writeVarint(mapVersion).writeList(replicas);
    }
}
