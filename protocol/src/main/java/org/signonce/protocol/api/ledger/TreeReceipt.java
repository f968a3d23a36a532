package org.signonce.protocol.api.ledger;

import java.util.BitSet;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/**
 * Names leaves of one vote tree. For each input of their spends, the ledger has consumed all coins of the lock from 0 to the
 * input's end. Only a party that knows the tree learns anything from it.
 *
 * @param leafSet the result of {@link VoteTree#encodeLeafSet}
 */
@SuppressWarnings("ArrayRecordComponent")
public record TreeReceipt(TreeId treeId, byte[] leafSet) implements Encodable {
    private static final int MAX_LEAF_SET_BYTES = 1 << VoteTree.MAX_DEPTH;

    /** The first 128 bits of a tree's root. */
    public record TreeId(long word0, long word1) {
        public static TreeId of(Hash root) {
            return new TreeId(root.word0(), root.word1());
        }
    }

    /** {@code leafIndexes} count the leaves that {@code tree}, which may be pruned, still has. */
    public static TreeReceipt of(VoteTree tree, BitSet leafIndexes) {
        return new TreeReceipt(TreeId.of(tree.getRoot()), tree.encodeLeafSet(leafIndexes));
    }

    public static TreeReceipt readFrom(ByteReader reader) {
        return new TreeReceipt(
                new TreeId(reader.readLong(), reader.readLong()), reader.readBytes("leaf set", MAX_LEAF_SET_BYTES));
    }

    /** Returns the indexes of the named leaves in the whole tree, which has {@code leafCount} leaves. */
    public BitSet listLeaves(int leafCount) {
        return VoteTree.decodeLeafSet(leafSet, leafCount);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(treeId.word0).writeLong(treeId.word1).writeBytes(leafSet);
    }
}
