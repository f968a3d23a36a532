package org.signonce.protocol.api.watchtower;

import org.signonce.protocol.Evidence;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Identifies one equivocation, whichever spend comes first and whichever Merkle roots the votes use. */
public record EvidenceId(PublicKey operator, Hash lowerSpendId, Hash higherSpendId) {
    public static EvidenceId of(Evidence evidence) {
        Hash first = evidence.firstSpend().id();
        Hash second = evidence.getSecondId();
        return first.compareTo(second) <= 0
                ? new EvidenceId(evidence.operator(), first, second)
                : new EvidenceId(evidence.operator(), second, first);
    }
}
