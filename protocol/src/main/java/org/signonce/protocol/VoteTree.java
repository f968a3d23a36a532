package org.signonce.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.NetworkId;

/**
 * The Merkle tree over the spend IDs of one vote signature, with the shape of a {@link MerkleTree}. A decoded tree is
 * pruned: it has only the leaves that its message needs. The root is always computed from the leaves, so a leaf's
 * membership needs no further check. Immutable; operators that voted for the same list may share one instance.
 */
public final class VoteTree {
    public static final int MAX_DEPTH = 16;
    static final int BRANCH_TAG = 0;
    static final int PRUNED_TAG = 1;
    static final int LEAF_TAG = 2;

    /** A subtree that holds the leaves {@code [firstLeaf, endLeaf)}. Only a branch has children. */
    private record Node(
            Hash hash,
            int firstLeaf,
            int endLeaf,
            @Nullable Node left,
            @Nullable Node right) {}

    private final NetworkId networkId;
    private final List<Hash> spendIds;
    private final Node root;

    private VoteTree(NetworkId networkId, List<Hash> spendIds, Node root) {
        this.networkId = networkId;
        this.spendIds = spendIds;
        this.root = root;
    }

    public static VoteTree build(NetworkId networkId, List<Hash> spendIds) {
        Arguments.requireInRange("spend count", spendIds.size(), 1, 1 << MAX_DEPTH);
        List<Hash> leaves = List.copyOf(spendIds);
        return new VoteTree(networkId, leaves, buildNode(networkId, leaves, 0, leaves.size()));
    }

    private static Node buildNode(NetworkId networkId, List<Hash> spendIds, int firstLeaf, int endLeaf) {
        if (endLeaf - firstLeaf == 1) {
            return createLeaf(networkId, spendIds, firstLeaf);
        }
        int middle = firstLeaf + Integer.highestOneBit(endLeaf - firstLeaf - 1);
        return createBranch(
                networkId,
                buildNode(networkId, spendIds, firstLeaf, middle),
                buildNode(networkId, spendIds, middle, endLeaf));
    }

    private static Node createLeaf(NetworkId networkId, List<Hash> spendIds, int leafIndex) {
        return new Node(MerkleTree.hashLeaf(networkId, spendIds.get(leafIndex)), leafIndex, leafIndex + 1, null, null);
    }

    private static Node createBranch(NetworkId networkId, Node left, Node right) {
        return new Node(
                MerkleTree.hashNode(networkId, left.hash, right.hash), left.firstLeaf, right.endLeaf, left, right);
    }

    /** Reads a pruned tree. {@code leafReader} reads one leaf's reference and returns the spend ID that it names. */
    static VoteTree readFrom(ByteReader reader, Supplier<Hash> leafReader) {
        List<Hash> spendIds = new ArrayList<>();
        return new VoteTree(reader.getNetworkId(), spendIds, readNode(reader, leafReader, spendIds, 0));
    }

    private static Node readNode(ByteReader reader, Supplier<Hash> leafReader, List<Hash> spendIds, int depth) {
        int tag = reader.readByte();
        if (tag == LEAF_TAG) {
            spendIds.add(leafReader.get());
            return createLeaf(reader.getNetworkId(), spendIds, spendIds.size() - 1);
        }
        if (tag == PRUNED_TAG && depth > 0) {
            return new Node(Hash.readFrom(reader), spendIds.size(), spendIds.size(), null, null);
        }
        if (tag != BRANCH_TAG || depth == MAX_DEPTH) {
            throw new DecodeException("vote tree tag %d is invalid at depth %d".formatted(tag, depth));
        }
        Node left = readNode(reader, leafReader, spendIds, depth + 1);
        Node right = readNode(reader, leafReader, spendIds, depth + 1);
        if (left.firstLeaf == right.endLeaf) {
            throw new DecodeException("vote tree has a branch without leaves");
        }
        return createBranch(reader.getNetworkId(), left, right);
    }

    /** Writes the tree pruned to {@code keptLeaves}; {@code leafWriter} writes the reference of a leaf index. */
    void writePruned(ByteWriter writer, BitSet keptLeaves, IntConsumer leafWriter) {
        writeNode(writer, root, keptLeaves, leafWriter);
    }

    private static void writeNode(ByteWriter writer, Node node, BitSet keptLeaves, IntConsumer leafWriter) {
        int nextKeptLeaf = keptLeaves.nextSetBit(node.firstLeaf);
        if (nextKeptLeaf < 0 || nextKeptLeaf >= node.endLeaf) {
            writer.writeByte(PRUNED_TAG).write(node.hash);
        } else if (node.left != null && node.right != null) {
            writer.writeByte(BRANCH_TAG);
            writeNode(writer, node.left, keptLeaves, leafWriter);
            writeNode(writer, node.right, keptLeaves, leafWriter);
        } else {
            writer.writeByte(LEAF_TAG);
            leafWriter.accept(node.firstLeaf);
        }
    }

    public NetworkId getNetworkId() {
        return networkId;
    }

    public Hash getRoot() {
        return root.hash;
    }

    public int getLeafCount() {
        return spendIds.size();
    }

    public Hash getSpendId(int leafIndex) {
        return spendIds.get(leafIndex);
    }
}
