package org.signonce.client.receiver;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.client.guarantor.VoteAnswer;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.RefusalCode;

/**
 * The operators' answers for payments of a {@link VoteRound} that have all had the same answers. A round normally has one
 * tally for each shard, so its cost does not grow with the product of payments and operators.
 */
final class VoteTally {
    /** The payments' indexes in their batch. Only {@link #splitOff} changes them. */
    final BitSet indexes;

    final int requiredVotes;

    /** Whether the payments are spends to their owners, for which the votes of revoked keys count. */
    final boolean isToOwner;

    /** The verified votes, in order of arrival. */
    final List<VoteAnswer.Votes> votes;

    /** The codes that are not retryable, in order of arrival. */
    final List<RefusalCode> finalRefusals;

    boolean hasConflict;
    boolean hasNamedSpend;
    boolean hasQuorumOfAnswers;
    int reportedVoteCount;
    boolean isConflictReported;

    private MemberSet asked = MemberSet.EMPTY;
    private MemberSet awaited = MemberSet.EMPTY;
    private MemberSet unverifiedVoters = MemberSet.EMPTY;
    private MemberSet voters = MemberSet.EMPTY;
    private MemberSet failed = MemberSet.EMPTY;
    private MemberSet finalRefusers = MemberSet.EMPTY;
    private MemberSet contradictors = MemberSet.EMPTY;
    private boolean isCertified;
    private @Nullable Refusal refusal;

    /** See {@link CollectionResult.Refused}. */
    record Refusal(RefusalCode code, boolean isProven) {}

    VoteTally(BitSet indexes, int requiredVotes, boolean isToOwner) {
        this.indexes = indexes;
        this.requiredVotes = requiredVotes;
        this.isToOwner = isToOwner;
        this.votes = new ArrayList<>();
        this.finalRefusals = new ArrayList<>();
    }

    /** Moves the payments at {@code movedIndexes}, a proper subset of this tally's, to a new tally with the same state. */
    VoteTally splitOff(BitSet movedIndexes) {
        indexes.andNot(movedIndexes);
        VoteTally copy = new VoteTally(movedIndexes, requiredVotes, isToOwner);
        copy.votes.addAll(votes);
        copy.finalRefusals.addAll(finalRefusals);
        copy.hasConflict = hasConflict;
        copy.hasNamedSpend = hasNamedSpend;
        copy.hasQuorumOfAnswers = hasQuorumOfAnswers;
        copy.reportedVoteCount = reportedVoteCount;
        copy.isConflictReported = isConflictReported;
        copy.asked = asked;
        copy.awaited = awaited;
        copy.unverifiedVoters = unverifiedVoters;
        copy.voters = voters;
        copy.failed = failed;
        copy.finalRefusers = finalRefusers;
        copy.contradictors = contradictors;
        copy.isCertified = isCertified;
        copy.refusal = refusal;
        return copy;
    }

    MemberSet getAsked() {
        return asked;
    }

    /** Returns the members on whose answer the round still relies: asked, unanswered, not late, and not a probe. */
    MemberSet getAwaited() {
        return awaited;
    }

    /** Returns the members whose votes have arrived and await verification. */
    MemberSet getUnverifiedVoters() {
        return unverifiedVoters;
    }

    /** Returns the members with a valid vote. */
    MemberSet getVoters() {
        return voters;
    }

    MemberSet getFailed() {
        return failed;
    }

    /** Returns the members of {@link #getFailed} whose refusal is not retryable. */
    MemberSet getFinalRefusers() {
        return finalRefusers;
    }

    /** Returns the members that have named another spend of these coins, or a reversal mark. */
    MemberSet getContradictors() {
        return contradictors;
    }

    /** Returns the members that have voted or refused for good. */
    MemberSet getFinalAnswerers() {
        return voters.union(finalRefusers);
    }

    /** Returns the members that failed by their own fault. A final refusal is one only if the others certified the spend. */
    MemberSet getFaulty() {
        return isCertified ? failed : failed.subtract(finalRefusers);
    }

    boolean isDecided() {
        return isCertified || refusal != null;
    }

    boolean isCertified() {
        return isCertified;
    }

    @Nullable
    Refusal getRefusal() {
        return refusal;
    }

    void certify() {
        isCertified = true;
    }

    void refuse(RefusalCode code, boolean isProven) {
        refusal = new Refusal(code, isProven);
    }

    void addRequest(int member, boolean isAwaited) {
        asked = asked.with(member);
        awaited = isAwaited ? awaited.with(member) : awaited;
    }

    void clearAwaited() {
        awaited = MemberSet.EMPTY;
    }

    void addUnverifiedVote(int member) {
        awaited = awaited.subtract(MemberSet.of(member));
        unverifiedVoters = unverifiedVoters.with(member);
    }

    /** Counts the unverified vote of {@code member}, which has proved valid. */
    void addVote(int member, VoteAnswer.Votes validVotes) {
        unverifiedVoters = unverifiedVoters.subtract(MemberSet.of(member));
        voters = voters.with(member);
        votes.add(validVotes);
    }

    void addContradictor(int member) {
        contradictors = contradictors.with(member);
    }

    /** Also replaces an unverified vote of {@code member} that has proved invalid. */
    void addRefusal(int member, RefusalCode code) {
        awaited = awaited.subtract(MemberSet.of(member));
        unverifiedVoters = unverifiedVoters.subtract(MemberSet.of(member));
        failed = failed.with(member);
        hasConflict |= code == RefusalCode.CONFLICT;
        if (!code.isRetryable()) {
            finalRefusers = finalRefusers.with(member);
            finalRefusals.add(code);
        }
    }
}
