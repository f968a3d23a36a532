package org.signonce.ledger.state.batch;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.NetworkId;

/** A leaf of a batch's lock tree. The funding ID is kept beside it on disk, because only queries need it. */
public record LockLeaf(Hash lockId, Hash fundingId) implements Encodable {
    static final int BYTES = 2 * Hash.BYTES;

    static LockLeaf readFrom(ByteReader reader) {
        return new LockLeaf(Hash.readFrom(reader), Hash.readFrom(reader));
    }

    static MerkleTree buildTree(NetworkId networkId, List<LockLeaf> leaves) {
        return MerkleTree.build(
                networkId, leaves.size(), index -> leaves.get(index).lockId());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(lockId).write(fundingId);
    }
}
