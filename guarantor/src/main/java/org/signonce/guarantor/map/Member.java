package org.signonce.guarantor.map;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * One process of one node. The incarnation is drawn at random at each process start, because a rolled-back disk is
 * indistinguishable from a current one: only a process that has kept running is known to hold what it acknowledged.
 */
public record Member(String nodeId, long incarnation) implements Encodable {
    public static Member readFrom(ByteReader reader) {
        return new Member(NodeEntry.readNodeId(reader), reader.readLong());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(nodeId).writeLong(incarnation);
    }

    @Override
    public String toString() {
        return nodeId + "/" + Long.toHexString(incarnation);
    }
}
