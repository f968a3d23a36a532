package org.signonce.client.receiver;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.signonce.protocol.Committee;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.RefusalCode;

/**
 * Decides a tally from the answers that it has so far. Only a certificate is decided while the tally has unverified votes.
 *
 * @param convicted the members whose answers never count
 * @param revoked the members whose votes count only for a spend to its owner, and whose refusals prove nothing
 * @param skipped the silent members that the round does not ask, which count as failed and never as refusers
 * @param isCompletion whether the purpose is a {@link CollectionPurpose.Completion}
 */
record TallyRule(Committee committee, MemberSet convicted, MemberSet revoked, MemberSet skipped, boolean isCompletion) {
    /** Returns the members whose votes do not count for {@code tally}. */
    private MemberSet getExcluded(VoteTally tally) {
        return tally.isToOwner ? convicted : convicted.union(revoked);
    }

    /** Returns the members that a round omits from its first quorum. The quorum has revoked keys only if a spend to its owner needs them. */
    MemberSet getFirstExcluded(List<VoteTally> tallies) {
        MemberSet excluded = convicted.union(revoked);
        return countOthers(excluded) < committee.threshold() && tallies.stream().anyMatch(tally -> tally.isToOwner)
                ? convicted
                : excluded;
    }

    MemberSet getUnasked(VoteTally tally) {
        return committee
                .getMembers()
                .subtract(getExcluded(tally))
                .subtract(skipped)
                .subtract(tally.getAsked());
    }

    /**
     * Returns how many further members to ask: the shortfall, scaled by the share of the asked members that failed or are late,
     * since the others may fail as often.
     */
    int countMembersToAsk(VoteTally tally) {
        int viableCount = countViable(tally);
        int shortfall = tally.requiredVotes - viableCount;
        if (shortfall <= 0
                || !tally.getUnverifiedVoters().isEmpty()
                || awaitsConflictAnswers(tally)
                || isRuledOut(tally)) {
            return 0;
        }
        return Math.min(
                shortfall * tally.getAsked().size() / Math.max(1, viableCount),
                getUnasked(tally).size());
    }

    /** Returns whether the unverified votes of {@code tally} may complete a quorum, or delay a refusal or a further request. */
    boolean needsVerification(VoteTally tally) {
        MemberSet unverified = tally.getUnverifiedVoters();
        boolean mayCompleteQuorum = tally.getVoters().union(unverified).size() >= tally.requiredVotes
                || (!tally.hasQuorumOfAnswers
                        && tally.getFinalAnswerers().union(unverified).size() >= committee.threshold());
        return !unverified.isEmpty()
                && (mayCompleteQuorum
                        || isRuledOut(tally)
                        || (countViable(tally) < tally.requiredVotes && !awaitsConflictAnswers(tally)));
    }

    /**
     * After a conflict, the answers that are due may rule a quorum out. Waiting for them also puts a shard's raced payments into
     * one further request instead of one per answer.
     */
    private static boolean awaitsConflictAnswers(VoteTally tally) {
        return tally.hasConflict && !tally.getAwaited().isEmpty();
    }

    /** Returns whether the committee has enough members for a quorum without those that {@code tally} awaits. */
    boolean canReplaceAwaited(VoteTally tally) {
        return countOthers(tally.getAwaited().union(getExcluded(tally))) >= tally.requiredVotes;
    }

    private int countViable(VoteTally tally) {
        return tally.getVoters()
                .union(tally.getUnverifiedVoters())
                .union(tally.getAwaited())
                .subtract(getExcluded(tally))
                .size();
    }

    /** Certifies or refuses an undecided tally if its answers allow it, and returns whether they did. */
    boolean tryDecide(VoteTally tally) {
        int requiredVotes = tally.requiredVotes;
        if (tally.getVoters().subtract(getExcluded(tally)).size() >= requiredVotes) {
            tally.certify();
        } else if (!tally.getUnverifiedVoters().isEmpty()) {
            return false;
        } else if (isRuledOut(tally)) {
            MemberSet contradictors = tally.getContradictors();
            // The answers that are due may complete a proof. No further member is asked for one, since it might vote
            // instead.
            if (isProof(contradictors)) {
                tally.refuse(getProvenRefusal(tally), /* isProven= */ true);
            } else if (isCompletion || contradictors.isEmpty() || !isProof(contradictors.union(tally.getAwaited()))) {
                tally.refuse(tally.hasConflict ? RefusalCode.CONFLICT : getFinalRefusal(tally), /* isProven= */ false);
            }
        } else if (countOthers(tally.getFailed().union(skipped).union(getExcluded(tally))) < requiredVotes
                && !awaitsAnswers(tally)) {
            tally.refuse(RefusalCode.QUORUM_UNAVAILABLE, /* isProven= */ false);
        }
        return tally.isDecided();
    }

    private boolean isRuledOut(VoteTally tally) {
        return countOthers(tally.getFinalRefusers().union(getExcluded(tally))) < tally.requiredVotes
                && !lacksMarks(tally);
    }

    /** Refusals are unsigned, and up to 2k - n - 1 members may lie, so n - k + 1 of them would prove nothing. */
    private boolean isProof(MemberSet contradictors) {
        return contradictors.subtract(convicted).subtract(revoked).size() >= committee.threshold();
    }

    /** Among 2k - n members that report a reversal, one is honest. */
    private RefusalCode getProvenRefusal(VoteTally tally) {
        return Collections.frequency(tally.finalRefusals, RefusalCode.REVERSED) >= committee.getQuorumOverlap()
                ? RefusalCode.REVERSED
                : RefusalCode.CONFLICT;
    }

    /** Some of the refusals may be lies, so only a quorum of answers makes a reversal final. */
    private boolean lacksMarks(VoteTally tally) {
        return isCompletion && tally.getFinalAnswerers().size() < committee.threshold();
    }

    private boolean awaitsAnswers(VoteTally tally) {
        return isCompletion && countOthers(tally.getFailed().union(skipped).union(tally.getVoters())) > 0;
    }

    private int countOthers(MemberSet members) {
        return committee.size() - members.size();
    }

    /** Returns the most frequent code. Convictions and revocations alone can rule a quorum out, without any refusal. */
    private static RefusalCode getFinalRefusal(VoteTally tally) {
        return tally.finalRefusals.stream()
                .max(Comparator.comparingInt(code -> Collections.frequency(tally.finalRefusals, code)))
                .orElse(RefusalCode.INSUFFICIENT_VOTES);
    }
}
