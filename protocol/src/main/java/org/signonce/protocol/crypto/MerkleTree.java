package org.signonce.protocol.crypto;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.signonce.protocol.codec.ByteWriter;

/**
 * A Merkle tree in flat arrays, 64 bytes per leaf. Each level pairs adjacent nodes, and a last odd node moves up
 * unchanged. The root of no leaves is {@link Hash#ZERO}.
 */
public final class MerkleTree {
    private static final Domain LEAF = new Domain("leaf");
    static final Domain NODE = new Domain("node");

    private final List<byte[]> levels = new ArrayList<>();

    private MerkleTree(NetworkId networkId, byte[] bottomLevel) {
        byte[] level = bottomLevel;
        levels.add(level);
        while (level.length > Hash.BYTES) {
            int pairCount = level.length / (2 * Hash.BYTES);
            byte[] parents = new byte[level.length - pairCount * Hash.BYTES];
            for (int pair = 0; pair < pairCount; pair++) {
                networkId
                        .hash(NODE, level, 2 * pair * Hash.BYTES, 2 * Hash.BYTES)
                        .copyTo(parents, pair * Hash.BYTES);
            }
            int pairedBytes = 2 * pairCount * Hash.BYTES;
            System.arraycopy(level, pairedBytes, parents, pairCount * Hash.BYTES, level.length - pairedBytes);
            level = parents;
            levels.add(level);
        }
    }

    /** Builds the tree whose leaves are {@code values}. */
    public static MerkleTree build(NetworkId networkId, List<Hash> values) {
        return build(networkId, values.size(), values::get);
    }

    public static MerkleTree build(NetworkId networkId, int valueCount, IntFunction<Hash> values) {
        return new MerkleTree(networkId, flatten(valueCount, index -> hashLeaf(networkId, values.apply(index))));
    }

    /** Builds the tree above {@code subtreeRoots}, so that a subtree's path and this tree's path concatenate. */
    public static MerkleTree buildAbove(NetworkId networkId, List<Hash> subtreeRoots) {
        return new MerkleTree(networkId, flatten(subtreeRoots.size(), subtreeRoots::get));
    }

    public static Hash hashLeaf(NetworkId networkId, Hash value) {
        return networkId.hash(LEAF, value);
    }

    public static Hash hashNode(NetworkId networkId, Hash left, Hash right) {
        return networkId.hash(NODE, left, right);
    }

    /** Returns the {@link MerklePath#getPosition} of a leaf of the subtree at {@code rootPosition}. */
    public static long computePosition(long rootPosition, long leafIndex, long leafCount) {
        if (leafCount <= 1) {
            return rootPosition;
        }
        long leftCount = Long.highestOneBit(leafCount - 1);
        return leafIndex < leftCount
                ? computePosition(2 * rootPosition, leafIndex, leftCount)
                : computePosition(2 * rootPosition + 1, leafIndex - leftCount, leafCount - leftCount);
    }

    private static byte[] flatten(int count, IntFunction<Hash> hashes) {
        byte[] bytes = new byte[Math.multiplyExact(count, Hash.BYTES)];
        for (int index = 0; index < count; index++) {
            hashes.apply(index).copyTo(bytes, index * Hash.BYTES);
        }
        return bytes;
    }

    public int getLeafCount() {
        return levels.getFirst().length / Hash.BYTES;
    }

    public Hash getRoot() {
        return getLeafCount() == 0 ? Hash.ZERO : Hash.fromBytes(levels.getLast(), 0);
    }

    public MerklePath getPath(int leafIndex) {
        int index = Objects.checkIndex(leafIndex, getLeafCount());
        ByteWriter siblings = new ByteWriter(levels.size() * Hash.BYTES);
        long directions = 0;
        for (byte[] level : levels) {
            int siblingOffset = (index ^ 1) * Hash.BYTES;
            if (siblingOffset < level.length) {
                directions |= (long) (index & 1) << (siblings.size() / Hash.BYTES);
                siblings.writeRaw(level, siblingOffset, Hash.BYTES);
            }
            index >>= 1;
        }
        return new MerklePath(directions, siblings.toByteArray());
    }
}
