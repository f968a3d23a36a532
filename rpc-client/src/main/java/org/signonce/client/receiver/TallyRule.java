package org.signonce.client.receiver;

import org.signonce.protocol.Committee;
import org.signonce.protocol.RefusalCode;

/**
 * Decides a request from the answers that it has so far.
 *
 * @param excludedMask the members whose votes do not count
 * @param isCompletion whether the purpose is a {@link CollectionPurpose.Completion}
 */
record TallyRule(Committee committee, int excludedMask, boolean isCompletion) {
    int getRequiredVotes(VoteTally<?> tally) {
        return committee.threshold() + tally.request.getExtraVotes();
    }

    /** Certifies or refuses an undecided request if its answers allow it, and returns whether they did. */
    boolean tryDecide(VoteTally<?> tally) {
        int requiredVotes = getRequiredVotes(tally);
        if (Integer.bitCount(tally.votedMask & ~excludedMask) >= requiredVotes) {
            tally.certify();
        } else if (countOthers(tally.finalRefusalMask | excludedMask) < requiredVotes && !lacksMarks(tally)) {
            tally.refuse(tally.hasConflict ? RefusalCode.CONFLICT : getFinalRefusal(tally), committee.size());
        } else if (countOthers(tally.failedMask | excludedMask) < requiredVotes && !awaitsAnswers(tally)) {
            tally.refuse(RefusalCode.QUORUM_UNAVAILABLE, committee.size());
        }
        return tally.isDecided();
    }

    /** Some of the refusals may be lies, so only a quorum of answers makes a reversal final. */
    private boolean lacksMarks(VoteTally<?> tally) {
        return isCompletion && tally.countFinalAnswers() < committee.threshold();
    }

    private boolean awaitsAnswers(VoteTally<?> tally) {
        return isCompletion && countOthers(tally.failedMask | tally.votedMask) > 0;
    }

    private int countOthers(int memberMask) {
        return committee.size() - Integer.bitCount(memberMask);
    }

    /** Convictions alone can rule a quorum out, without any refusal. */
    private static RefusalCode getFinalRefusal(VoteTally<?> tally) {
        return tally.firstFinalRefusal == null ? RefusalCode.INSUFFICIENT_VOTES : tally.firstFinalRefusal;
    }
}
