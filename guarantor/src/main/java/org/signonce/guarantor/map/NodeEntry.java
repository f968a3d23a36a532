package org.signonce.guarantor.map;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.runtime.rpc.Endpoint;

/**
 * A node of an operator.
 *
 * @param endpoint the address for both votes and replication
 * @param draining whether the controller moves every shard away from the node
 */
public record NodeEntry(String nodeId, Endpoint endpoint, boolean draining) implements Encodable {
    private static final int MAX_NODE_ID_BYTES = 128;
    private static final String NODE_ID_PATTERN = "[A-Za-z0-9._-]{1," + MAX_NODE_ID_BYTES + "}";

    public NodeEntry {
        if (!nodeId.matches(NODE_ID_PATTERN)) {
            throw new IllegalArgumentException("nodeId must match " + NODE_ID_PATTERN + ", got '" + nodeId + "'");
        }
    }

    public static NodeEntry readFrom(ByteReader reader) {
        return new NodeEntry(readNodeId(reader), Endpoint.CODEC.read(reader), reader.readBoolean());
    }

    public static String readNodeId(ByteReader reader) {
        return reader.readString("nodeId", MAX_NODE_ID_BYTES);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        Endpoint.CODEC.write(writer.writeString(nodeId), endpoint);
        writer.writeBoolean(draining);
    }
}
