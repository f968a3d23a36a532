package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerklePath;
import org.signonce.protocol.crypto.MerkleTree;

/**
 * One subtree of the locks that a partition created in a confirmed batch, for holders of many locks. The proof of
 * {@code lockIds.get(i)} is {@code createProof(MerkleTree.build(networkId, lockIds), i)}.
 *
 * @param pageCount the number of pages of this partition and batch; if it is 0, page 0 has no IDs
 * @param upperPath the path from the subtree's root to the header's lock root
 */
public record LockIdPage(int pageCount, List<Hash> lockIds, MerklePath upperPath, SignedHeader header)
        implements Encodable {
    /** Every page but the last holds this many IDs. */
    public static final int MAX_LOCK_IDS = 1024;

    public LockIdPage {
        lockIds = List.copyOf(lockIds);
    }

    public static LockIdPage readFrom(ByteReader reader) {
        return new LockIdPage(
                reader.readBoundedInt("page count", Integer.MAX_VALUE),
                reader.readList("lock count", MAX_LOCK_IDS, Hash::readFrom),
                MerklePath.readFrom(reader),
                SignedHeader.readFrom(reader));
    }

    public LockProof createProof(MerkleTree pageTree, int leafIndex) {
        return new LockProof.BatchInclusion(pageTree.getPath(leafIndex).concat(upperPath), header);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(pageCount).writeList(lockIds).write(upperPath).write(header);
    }
}
