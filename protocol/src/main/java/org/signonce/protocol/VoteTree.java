package org.signonce.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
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
    static final int RUN_TAG = 3;

    /**
     * A subtree that holds the leaves {@code [firstLeaf, endLeaf)}. Only a branch has children.
     *
     * @param isComplete whether nothing in it is pruned, and it has the shape that {@link #build} gives its leaves
     */
    private record Node(
            Hash hash,
            int firstLeaf,
            int endLeaf,
            boolean isComplete,
            @Nullable Node left,
            @Nullable Node right) {
        int countLeaves() {
            return endLeaf - firstLeaf;
        }
    }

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
        int middle = firstLeaf + countLeftLeaves(endLeaf - firstLeaf);
        return createBranch(
                networkId,
                buildNode(networkId, spendIds, firstLeaf, middle),
                buildNode(networkId, spendIds, middle, endLeaf));
    }

    private static Node createLeaf(NetworkId networkId, List<Hash> spendIds, int leafIndex) {
        return new Node(
                MerkleTree.hashLeaf(networkId, spendIds.get(leafIndex)), leafIndex, leafIndex + 1, true, null, null);
    }

    private static Node createBranch(NetworkId networkId, Node left, Node right) {
        boolean isComplete = left.isComplete
                && right.isComplete
                && left.countLeaves() == countLeftLeaves(right.endLeaf - left.firstLeaf);
        return new Node(
                MerkleTree.hashNode(networkId, left.hash, right.hash),
                left.firstLeaf,
                right.endLeaf,
                isComplete,
                left,
                right);
    }

    /** Returns the size of the left subtree of a complete tree with at least two leaves. */
    private static int countLeftLeaves(int leafCount) {
        return Integer.highestOneBit(leafCount - 1);
    }

    /**
     * Reads a pruned tree whose leaves are among {@code messageSpendIds}, and passes the index of each leaf's spend to
     * {@code onLeaf}. Only a compact message {@code hasRuns}.
     */
    static VoteTree readFrom(ByteReader reader, List<Hash> messageSpendIds, boolean hasRuns, IntConsumer onLeaf) {
        var decoder = new Decoder(reader, messageSpendIds, hasRuns, onLeaf, new ArrayList<>());
        return new VoteTree(reader.getNetworkId(), decoder.leaves, decoder.readNode(0));
    }

    private record Decoder(
            ByteReader reader, List<Hash> messageSpendIds, boolean hasRuns, IntConsumer onLeaf, List<Hash> leaves) {
        Node readNode(int depth) {
            int tag = reader.readByte();
            if (tag == LEAF_TAG || (tag == RUN_TAG && hasRuns)) {
                int firstIndex = reader.readBoundedInt("spend index", messageSpendIds.size() - 1);
                int maxCount = Math.min(messageSpendIds.size() - firstIndex, 1 << (MAX_DEPTH - depth));
                int count = tag == LEAF_TAG ? 1 : reader.readBoundedInt("run length", maxCount);
                Arguments.requirePositive("run length", count);
                for (int spendIndex = firstIndex; spendIndex < firstIndex + count; spendIndex++) {
                    leaves.add(messageSpendIds.get(spendIndex));
                    onLeaf.accept(spendIndex);
                }
                Arguments.requireInRange("leaf count", leaves.size(), 1, 1 << MAX_DEPTH);
                return buildNode(reader.getNetworkId(), leaves, leaves.size() - count, leaves.size());
            }
            if (tag == PRUNED_TAG && depth > 0) {
                return new Node(Hash.readFrom(reader), leaves.size(), leaves.size(), false, null, null);
            }
            if (tag != BRANCH_TAG || depth == MAX_DEPTH) {
                throw new DecodeException("vote tree tag %d is invalid at depth %d".formatted(tag, depth));
            }
            Node left = readNode(depth + 1);
            Node right = readNode(depth + 1);
            if (left.firstLeaf == right.endLeaf) {
                throw new DecodeException("vote tree has a branch without leaves");
            }
            return createBranch(reader.getNetworkId(), left, right);
        }
    }

    /** Writes the tree pruned to the leaves whose entry in {@code spendIndexByLeaf} is not negative. */
    void writePruned(ByteWriter writer, int[] spendIndexByLeaf, boolean hasRuns) {
        writeNode(writer, root, spendIndexByLeaf, hasRuns);
    }

    private static void writeNode(ByteWriter writer, Node node, int[] spendIndexByLeaf, boolean hasRuns) {
        int keptLeaf = node.firstLeaf;
        while (keptLeaf < node.endLeaf && spendIndexByLeaf[keptLeaf] < 0) {
            keptLeaf++;
        }
        if (keptLeaf == node.endLeaf) {
            writer.writeByte(PRUNED_TAG).write(node.hash);
        } else if (node.left == null || node.right == null) {
            writer.writeByte(LEAF_TAG).writeVarint(spendIndexByLeaf[keptLeaf]);
        } else if (hasRuns && keptLeaf == node.firstLeaf && isRun(node, spendIndexByLeaf)) {
            writer.writeByte(RUN_TAG).writeVarint(spendIndexByLeaf[keptLeaf]).writeVarint(node.countLeaves());
        } else {
            writer.writeByte(BRANCH_TAG);
            writeNode(writer, node.left, spendIndexByLeaf, hasRuns);
            writeNode(writer, node.right, spendIndexByLeaf, hasRuns);
        }
    }

    private static boolean isRun(Node node, int[] spendIndexByLeaf) {
        int leaf = node.firstLeaf + 1;
        while (leaf < node.endLeaf && spendIndexByLeaf[leaf] == spendIndexByLeaf[leaf - 1] + 1) {
            leaf++;
        }
        return node.isComplete && leaf == node.endLeaf;
    }

    /**
     * Describes some leaves by their paths, which are the same in the whole tree and in a pruned one. Each node, in preorder,
     * takes two bits: none of its leaves, all of them, or see its children.
     */
    public byte[] encodeLeafSet(BitSet leafIndexes) {
        BitSet bits = new BitSet();
        encodeLeafSet(root, leafIndexes, bits, 0);
        return bits.toByteArray();
    }

    /** Returns the position after the bits of {@code node}. */
    private static int encodeLeafSet(Node node, BitSet leafIndexes, BitSet bits, int position) {
        int firstIndex = leafIndexes.nextSetBit(node.firstLeaf);
        if (firstIndex < 0 || firstIndex >= node.endLeaf) {
            return position + 2;
        }
        if (node.left == null
                || node.right == null
                || (node.isComplete && leafIndexes.nextClearBit(node.firstLeaf) >= node.endLeaf)) {
            bits.set(position);
            return position + 2;
        }
        bits.set(position + 1);
        return encodeLeafSet(node.right, leafIndexes, bits, encodeLeafSet(node.left, leafIndexes, bits, position + 2));
    }

    /** Returns the indexes that {@code leafSet} has in a whole tree of {@code leafCount} leaves. */
    public static BitSet decodeLeafSet(byte[] leafSet, int leafCount) {
        BitSet leafIndexes = new BitSet(leafCount);
        decodeLeafSet(BitSet.valueOf(leafSet), 0, 0, leafCount, leafIndexes);
        return leafIndexes;
    }

    private static int decodeLeafSet(BitSet bits, int position, int firstLeaf, int endLeaf, BitSet leafIndexes) {
        if (bits.get(position + 1) && endLeaf - firstLeaf > 1) {
            int middle = firstLeaf + countLeftLeaves(endLeaf - firstLeaf);
            int rightPosition = decodeLeafSet(bits, position + 2, firstLeaf, middle, leafIndexes);
            return decodeLeafSet(bits, rightPosition, middle, endLeaf, leafIndexes);
        }
        leafIndexes.set(firstLeaf, endLeaf, bits.get(position));
        return position + 2;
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

    public boolean hasLeaves(List<Hash> expectedSpendIds) {
        return spendIds.equals(expectedSpendIds);
    }

    public Hash getSpendId(int leafIndex) {
        return spendIds.get(leafIndex);
    }
}
