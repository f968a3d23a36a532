package org.signonce.client.guarantor;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.Vote;
import org.signonce.protocol.crypto.Hash;

/** One operator's answer for one payment. */
public sealed interface VoteOutcome {
    /** Returns the index of the payment in the list that was passed to {@link GuarantorClient#requestVotes}. */
    int index();

    /** Returns whether this outcome of {@link GuarantorClient#markReversed} counts toward a final reversal. */
    default boolean isMark() {
        return switch (this) {
            case Voted _ -> true;
            case Refused refused -> isMark(refused.code());
        };
    }

    /** Returns whether a refusal with {@code code} counts toward a final reversal. */
    static boolean isMark(RefusalCode code) {
        return code == RefusalCode.CONFLICT || code == RefusalCode.LOCK_EXPIRED;
    }

    /** A vote that is not yet verified. The votes of one callback share one {@link SignedRoot}. */
    record Voted(int index, Vote vote) implements VoteOutcome {}

    /**
     * No vote. A timeout or a connection failure is reported as {@code UNAVAILABLE}; the operator may then still have
     * recorded the spend.
     *
     * @param conflictingSpendId for {@code CONFLICT}, the overlapping spend that the operator names, if any
     */
    record Refused(int index, RefusalCode code, @Nullable Hash conflictingSpendId) implements VoteOutcome {}
}
