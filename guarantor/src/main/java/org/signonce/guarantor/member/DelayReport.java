package org.signonce.guarantor.member;

import java.util.List;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The delays that one node has observed in the last 0.9 s.
 *
 * @param loopDelay how late the node's own event loop ran a timer
 * @param commitDelays for each member of the shards of which the node is the primary, how long a commit waited for that member alone
 * @param firstAcknowledgementMicros the mean time until the fastest member had acknowledged one of those commits
 * @param committedRecordCount the records in those commits
 * @param maxCopiedLockCount the size of the largest shard that the node can take over from a slow member without a standby copy
 * @param idleSyncDelay on a node without commits, how long its last write took to become durable, and the shorter of the last two; otherwise 0
 */
public record DelayReport(
        Delay loopDelay,
        List<CommitDelay> commitDelays,
        long firstAcknowledgementMicros,
        long committedRecordCount,
        long maxCopiedLockCount,
        Delay idleSyncDelay)
        implements Encodable {
    /** @param persistentMicros the lowest mean among the thirds of the period, which a single stall does not raise */
    public record Delay(long meanMicros, long persistentMicros) implements Encodable {
        static Delay readFrom(ByteReader reader) {
            return new Delay(reader.readVarint(), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(meanMicros).writeVarint(persistentMicros);
        }
    }

    public record CommitDelay(String nodeId, Delay delay) implements Encodable {
        static CommitDelay readFrom(ByteReader reader) {
            return new CommitDelay(NodeEntry.readNodeId(reader), Delay.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeString(nodeId).write(delay);
        }
    }

    public DelayReport {
        commitDelays = List.copyOf(commitDelays);
    }

    static DelayReport readFrom(ByteReader reader) {
        return new DelayReport(
                Delay.readFrom(reader),
                reader.readList("commit delay count", RoutingTable.MAX_NODES, CommitDelay::readFrom),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                Delay.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(loopDelay)
                .writeList(commitDelays)
                .writeVarint(firstAcknowledgementMicros)
                .writeVarint(committedRecordCount)
                .writeVarint(maxCopiedLockCount)
                .write(idleSyncDelay);
    }
}
