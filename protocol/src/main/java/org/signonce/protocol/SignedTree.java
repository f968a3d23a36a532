package org.signonce.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One {@link VoteTree} with the signatures of several operators. The certificates of its leaves share one instance, so the
 * work for the signatures is done once for all of them. Thread-safe.
 */
public final class SignedTree {
    private final VoteTree tree;
    private final List<SignedRoot> roots;
    private volatile @Nullable Voters lastVoters;

    private record Voters(Committee committee, MemberSet members) {}

    /** Requires that each of {@code roots} signs the root of {@code tree}, with the same leaves. Verifies no signature. */
    public SignedTree(VoteTree tree, List<SignedRoot> roots) {
        this.tree = tree;
        this.roots = List.copyOf(roots);
        Arguments.requireInRange("root count", this.roots.size(), 1, Certificate.MAX_VOTES);
        for (SignedRoot root : this.roots) {
            if (!root.tree().getRoot().equals(tree.getRoot()) || root.tree().getLeafCount() != tree.getLeafCount()) {
                throw new IllegalArgumentException("the root of operator %s signs another tree than %s"
                        .formatted(root.operator(), tree.getRoot()));
            }
        }
    }

    public VoteTree tree() {
        return tree;
    }

    public List<SignedRoot> roots() {
        return roots;
    }

    /** Returns the members of {@code committee} with a valid signature. */
    @SuppressWarnings("ReferenceEquality") // A comparison by value would cost as much as the search.
    MemberSet findVoters(Committee committee) {
        Voters voters = lastVoters;
        if (voters == null || voters.committee != committee) {
            long voterBits = 0;
            for (SignedRoot root : roots) {
                int member = root.findMemberIndex(committee);
                voterBits |= member >= 0 && root.verify() ? MemberSet.of(member).bits() : 0;
            }
            voters = new Voters(committee, new MemberSet(voterBits));
            lastVoters = voters;
        }
        return voters.members;
    }
}
