package org.signonce.gateway.settlement;

import org.signonce.protocol.MemberSet;

/**
 * Why a reversal needs another round. Reversals with equal obstacles wait for the same event, so one can probe for all.
 *
 * @param answeredMembers the committee indexes of the operators that voted or refused for good
 */
record Obstacle(Kind kind, MemberSet answeredMembers) {
    static final Obstacle LEDGER = new Obstacle(Kind.LEDGER, MemberSet.EMPTY);
    static final Obstacle PROOFS = new Obstacle(Kind.PROOFS, MemberSet.EMPTY);
    static final Obstacle PEERS = new Obstacle(Kind.PEERS, MemberSet.EMPTY);

    /** In the order in which a round meets them. */
    enum Kind {
        /** The ledger did not answer. */
        LEDGER,
        /** The ledger gave no proof of a lock or of the reversal. */
        PROOFS,
        /** Too few operators answered, and none refused. */
        OPERATORS,
        /** Some operators refused, and the coins have neither a quorum nor a release, or the marks are incomplete. */
        CONTESTED,
        /** The certificate did not become durable. */
        PEERS
    }

    /** Returns whether a round that ended with {@code next} shows that this obstacle may be gone. */
    boolean isPassedBy(Obstacle next) {
        return next.kind.compareTo(kind) > 0
                || !next.answeredMembers.subtract(answeredMembers).isEmpty();
    }
}
