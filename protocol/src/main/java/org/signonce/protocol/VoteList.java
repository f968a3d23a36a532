package org.signonce.protocol;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.Hash;

/**
 * The votes for one spend, as leaves of {@link SignedTree}s. Immutable. Its size in memory, and the cost of checking and
 * encoding a {@link Certificate} that holds it, depend on the number of trees and not on the number of votes.
 */
public final class VoteList extends AbstractList<Vote> {
    private final @Nullable VoteList previous;
    private final SignedTree signedTree;
    private final int leafIndex;
    private final int size;

    private VoteList(@Nullable VoteList previous, SignedTree signedTree, int leafIndex) {
        this.previous = previous;
        this.signedTree = signedTree;
        this.leafIndex = Objects.checkIndex(leafIndex, signedTree.tree().getLeafCount());
        this.size = (previous == null ? 0 : previous.size) + signedTree.roots().size();
        Arguments.requireInRange("vote count", size, 1, Certificate.MAX_VOTES);
    }

    /** Returns the votes of all signers of {@code signedTree} for its leaf at {@code leafIndex}. */
    public static VoteList of(SignedTree signedTree, int leafIndex) {
        return new VoteList(null, signedTree, leafIndex);
    }

    /** Returns these votes, followed by those of a leaf of {@code other} that has the same spend. */
    public VoteList plus(SignedTree other, int otherLeafIndex) {
        var extended = new VoteList(this, other, otherLeafIndex);
        if (!extended.getSpendId().equals(getSpendId())) {
            throw new IllegalArgumentException("the leaf at otherLeafIndex=%d is spend %s, not %s"
                    .formatted(otherLeafIndex, extended.getSpendId(), getSpendId()));
        }
        return extended;
    }

    @Override
    public Vote get(int index) {
        int rootIndex =
                Objects.checkIndex(index, size) - (size - signedTree.roots().size());
        return rootIndex < 0
                ? Objects.requireNonNull(previous).get(index)
                : signedTree.roots().get(rootIndex).getVote(leafIndex);
    }

    @Override
    public int size() {
        return size;
    }

    /** Passes each tree and the index of this spend's leaf to {@code consumer}, in the order of the votes. */
    public void forEachLeaf(ObjIntConsumer<SignedTree> consumer) {
        if (previous != null) {
            previous.forEachLeaf(consumer);
        }
        consumer.accept(signedTree, leafIndex);
    }

    Hash getSpendId() {
        return signedTree.tree().getSpendId(leafIndex);
    }

    MemberSet findVoters(Committee committee) {
        MemberSet voters = signedTree.findVoters(committee);
        return previous == null ? voters : voters.union(previous.findVoters(committee));
    }

    /** Returns {@code votes}, which may be empty, followed by those of a leaf of {@code signedTree}. */
    static VoteList append(List<Vote> votes, SignedTree signedTree, int leafIndex) {
        return new VoteList(votes.isEmpty() ? null : (VoteList) votes, signedTree, leafIndex);
    }
}
