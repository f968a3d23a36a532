package org.signonce.protocol;

import java.util.List;
import java.util.Objects;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** An operator's vote for one spend: a leaf of a tree whose root it signed. It counts only if it verifies. */
public record Vote(SignedRoot root, int leafIndex) {
    public Vote {
        Objects.checkIndex(leafIndex, root.tree().getLeafCount());
    }

    /** Signs a tree that holds {@code spendId} alone. */
    public static Vote sign(NetworkId networkId, Hash spendId, SigningKey operatorKey) {
        return SignedRoot.sign(VoteTree.build(networkId, List.of(spendId)), operatorKey)
                .getVote(0);
    }

    public PublicKey operator() {
        return root.operator();
    }

    public Hash spendId() {
        return root.tree().getSpendId(leafIndex);
    }

    /** Verifies the root's signature, once for all votes that share the root. */
    public boolean verify() {
        return root.verify();
    }
}
