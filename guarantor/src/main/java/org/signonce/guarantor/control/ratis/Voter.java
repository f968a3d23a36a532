package org.signonce.guarantor.control.ratis;

import org.apache.ratis.protocol.RaftPeer;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A Raft peer: one data directory of one node. A node that loses its disk has forgotten its votes, so it comes back as
 * another peer.
 *
 * @param diskId drawn at random when the data directory is initialized, or {@link #GENESIS_DISK_ID}
 * @param address {@code host:port} of the node's RPC server
 */
record Voter(String nodeId, long diskId, String address) implements Encodable {
    /** The first voters must know each other's peer IDs before they have exchanged a message. */
    static final long GENESIS_DISK_ID = 0;

    private static final int MAX_TEXT_BYTES = 512;

    static Voter readFrom(ByteReader reader) {
        return new Voter(
                reader.readString("nodeId", MAX_TEXT_BYTES),
                reader.readLong(),
                reader.readString("address", MAX_TEXT_BYTES));
    }

    static Voter fromPeer(RaftPeer peer) {
        String peerId = peer.getId().toString();
        int separatorIndex = peerId.lastIndexOf('_');
        long diskId = Long.parseUnsignedLong(peerId.substring(separatorIndex + 1), 16);
        return new Voter(peerId.substring(0, separatorIndex), diskId, peer.getAddress());
    }

    String getPeerId() {
        return nodeId + "_" + Long.toHexString(diskId);
    }

    RaftPeer toPeer() {
        return RaftPeer.newBuilder().setId(getPeerId()).setAddress(address).build();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(nodeId).writeLong(diskId).writeString(address);
    }
}
