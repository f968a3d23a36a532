package org.signonce.guarantor.control.ratis;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.storage.MissingDataException;
import org.signonce.runtime.storage.Storage;

/**
 * What {@code init} records about this data directory's Raft peer.
 *
 * @param genesisMap the first map, or null on a node that joins an existing group and learns the map from its leader
 * @param lineageId see {@link Lineage}
 */
record PeerIdentity(long diskId, @Nullable ShardMap genesisMap, long lineageId) {
    private static final String SNAPSHOT_NAME = "shard-map-peer";
    private static final int FORMAT_VERSION = 2;
    private static final int VERSION_WITHOUT_LINEAGE = 1;

    static PeerIdentity load(Storage storage, NetworkId networkId) {
        byte[] bytes = storage.readSnapshot(SNAPSHOT_NAME)
                .orElseThrow(() -> new MissingDataException(
                        "the data directory has no shard map peer; run 'signonce init' to join with an empty disk"));
        return new ByteReader(networkId, bytes).readFully(reader -> {
            boolean hasLineage = reader.peekByte() != VERSION_WITHOUT_LINEAGE;
            reader.expectVersion(SNAPSHOT_NAME, hasLineage ? FORMAT_VERSION : VERSION_WITHOUT_LINEAGE);
            return new PeerIdentity(
                    reader.readLong(),
                    reader.readOptional(ShardMap::readFrom),
                    hasLineage ? reader.readLong() : Lineage.ORIGINAL_ID);
        });
    }

    void save(Storage storage) {
        var writer = new ByteWriter().writeByte(FORMAT_VERSION).writeLong(diskId);
        writer.writeOptional(genesisMap).writeLong(lineageId);
        storage.writeSnapshotBlocking(SNAPSHOT_NAME, writer.toByteArray());
    }

    /** Returns the first configuration of the group, or nothing if {@code self} has to be added by a leader. */
    List<Voter> listGenesisVoters(Voter self) {
        if (genesisMap == null) {
            return List.of();
        }
        if (lineageId != Lineage.ORIGINAL_ID) {
            return List.of(self);
        }
        List<Voter> voters = genesisMap.nodes().stream()
                .limit(VoterPolicy.VOTER_COUNT)
                .map(node -> new Voter(
                        node.nodeId(), Voter.GENESIS_DISK_ID, node.endpoint().toAddress()))
                .toList();
        return voters.stream().anyMatch(voter -> voter.nodeId().equals(self.nodeId())) ? voters : List.of();
    }
}
