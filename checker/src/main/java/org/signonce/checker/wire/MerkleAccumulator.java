package org.signonce.checker.wire;

import java.util.ArrayList;
import java.util.List;

/** Computes a Merkle root in logarithmic memory. A last odd node moves up unchanged, and no nodes give zero. */
public final class MerkleAccumulator {
    private final DomainHasher hasher;
    /** The roots of the complete subtrees, largest first: one for each bit that is set in {@code nodeCount}. */
    private final List<Bytes32> subtreeRoots = new ArrayList<>();

    private long nodeCount;

    public MerkleAccumulator(DomainHasher hasher) {
        this.hasher = hasher;
    }

    public void addLeaf(Bytes32 value) {
        addNode(hasher.computeHash("leaf", value));
    }

    public void addNode(Bytes32 node) {
        Bytes32 root = node;
        for (long count = nodeCount++; (count & 1) == 1; count >>= 1) {
            root = hasher.computeHash("node", subtreeRoots.removeLast(), root);
        }
        subtreeRoots.add(root);
    }

    public long getNodeCount() {
        return nodeCount;
    }

    public Bytes32 computeRoot() {
        return subtreeRoots.reversed().stream()
                .reduce((right, left) -> hasher.computeHash("node", left, right))
                .orElse(Bytes32.ZERO);
    }
}
