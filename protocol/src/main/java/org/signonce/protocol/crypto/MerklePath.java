package org.signonce.protocol.crypto;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** The siblings from a leaf up to a root. Bit {@code i} of the directions is set if sibling {@code i} is on the left. */
public final class MerklePath implements Encodable {
    public static final int MAX_DEPTH = 48;

    private final long directions;
    private final byte[] siblings;

    MerklePath(long directions, byte[] siblings) {
        int depth = siblings.length / Hash.BYTES;
        if (depth > MAX_DEPTH || directions >>> depth != 0) {
            throw new IllegalArgumentException(
                    "invalid Merkle path: depth=%d, directions=%d".formatted(depth, directions));
        }
        this.directions = directions;
        this.siblings = siblings;
    }

    public static MerklePath readFrom(ByteReader reader) {
        int depth = reader.readBoundedInt("Merkle path depth", MAX_DEPTH);
        return new MerklePath(reader.readVarint(), reader.readRaw(depth * Hash.BYTES));
    }

    public int getDepth() {
        return siblings.length / Hash.BYTES;
    }

    /** Returns the leaf's position in a tree whose root is 1 and whose node {@code p} has the children 2p and 2p + 1. */
    public long getPosition() {
        return 1L << getDepth() | directions;
    }

    /** Returns this path continued by {@code upperPath}, which starts at this path's root. */
    public MerklePath concat(MerklePath upperPath) {
        byte[] joined = Arrays.copyOf(siblings, siblings.length + upperPath.siblings.length);
        System.arraycopy(upperPath.siblings, 0, joined, siblings.length, upperPath.siblings.length);
        return new MerklePath(directions | upperPath.directions << getDepth(), joined);
    }

    /** Returns the root that this path gives for the leaf {@code value}. */
    public Hash computeRoot(NetworkId networkId, Hash value) {
        return computeRootAbove(networkId, MerkleTree.hashLeaf(networkId, value));
    }

    /** Returns the root that this path gives for a subtree; see {@link MerkleTree#buildAbove}. */
    public Hash computeRootAbove(NetworkId networkId, Hash subtreeRoot) {
        // The input of a node ends with its two children. Each digest goes straight to its position in the next input.
        Hasher hasher = NetworkId.getHasher();
        ByteWriter input = hasher.begin(networkId.value(), MerkleTree.NODE);
        int leftOffset = input.size();
        byte[] bytes = input.write(subtreeRoot).write(subtreeRoot).getBuffer();
        for (int level = 0; level < getDepth(); level++) {
            System.arraycopy(
                    siblings, level * Hash.BYTES, bytes, leftOffset + Hash.BYTES - getChildOffset(level), Hash.BYTES);
            hasher.finishInto(bytes, leftOffset + getChildOffset(level + 1));
        }
        return Hash.fromBytes(bytes, leftOffset);
    }

    /** Returns the offset of this path's node at {@code level} within its pair. */
    private int getChildOffset(int level) {
        return (int) (directions >>> level & 1) * Hash.BYTES;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(getDepth()).writeVarint(directions).writeRaw(siblings);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof MerklePath path
                && directions == path.directions
                && Arrays.equals(siblings, path.siblings);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(siblings);
    }
}
