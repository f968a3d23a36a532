package org.signonce.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SignatureBatch;
import org.signonce.protocol.crypto.SigningKey;

/** An operator's signature of the root of a {@link VoteTree}. It remembers its verification result. Thread-safe. */
public final class SignedRoot {
    private static final Domain DOMAIN = new Domain("vote");

    private final PublicKey operator;
    private final VoteTree tree;
    private final Signature signature;
    private volatile @Nullable Boolean valid;
    private volatile @Nullable Membership lastMembership;

    private record Membership(Committee committee, int memberIndex) {}

    /** Does not verify {@code signature}. */
    public SignedRoot(PublicKey operator, VoteTree tree, Signature signature) {
        this.operator = operator;
        this.tree = tree;
        this.signature = signature;
    }

    public static SignedRoot sign(VoteTree tree, SigningKey operatorKey) {
        return new SignedRoot(operatorKey.getPublicKey(), tree, operatorKey.sign(computeDigest(tree)));
    }

    private static Hash computeDigest(VoteTree tree) {
        return tree.getNetworkId().hash(DOMAIN, tree.getRoot());
    }

    public PublicKey operator() {
        return operator;
    }

    public VoteTree tree() {
        return tree;
    }

    public Signature signature() {
        return signature;
    }

    /** Returns the vote for the tree's spend at {@code leafIndex}. */
    public Vote getVote(int leafIndex) {
        return new Vote(this, leafIndex);
    }

    public boolean verify() {
        Boolean result = valid;
        if (result == null) {
            result = operator.verify(computeDigest(tree), signature);
            valid = result;
        }
        return result;
    }

    /** Verifies {@code roots} as one batch. {@link #verify} then returns each result at once. */
    public static void verifyAll(List<SignedRoot> roots) {
        SignatureBatch batch = new SignatureBatch();
        roots.forEach(root -> root.addTo(batch));
        boolean[] valid = batch.verify();
        for (int index = 0; index < valid.length; index++) {
            roots.get(index).setValid(valid[index]);
        }
    }

    /** Returns the operator's index in {@code committee}, or -1. The votes of one root share the search. */
    @SuppressWarnings("ReferenceEquality") // A comparison by value would cost as much as the search.
    int findMemberIndex(Committee committee) {
        Membership membership = lastMembership;
        if (membership == null || membership.committee != committee) {
            membership = new Membership(committee, committee.operators().indexOf(operator));
            lastMembership = membership;
        }
        return membership.memberIndex;
    }

    /** Adds the signature to {@code batch}; {@link #setValid} then stores the result. */
    int addTo(SignatureBatch batch) {
        return batch.add(operator, computeDigest(tree), signature);
    }

    boolean isVerificationPending() {
        return valid == null;
    }

    void setValid(boolean result) {
        valid = result;
    }
}
