package org.signonce.client.receiver;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Vote;

/** The operators' answers for one request of a {@link VoteRound}. */
final class VoteTally<T extends CertificateRequest> {
    final T request;
    final int requiredVotes;
    final List<Vote> votes;

    /** The codes that are not retryable, in order of arrival. */
    final List<RefusalCode> finalRefusals = new ArrayList<>(0);

    boolean hasConflict;
    boolean hasNamedSpend;
    int reportedVoteCount;
    boolean isConflictReported;

    // The bits of member sets. Fields of type MemberSet would allocate for every vote.
    private long askedBits;
    private long awaitedBits;
    private long votedBits;
    private long failedBits;
    private long finalRefusalBits;
    private long contradictorBits;

    private final int threshold;
    private @Nullable CollectionResult<T> result;

    VoteTally(T request, int threshold) {
        this.request = request;
        this.threshold = threshold;
        this.requiredVotes = threshold + request.getExtraVotes();
        this.votes = new ArrayList<>(OperatorSelector.computeQuorumSize(requiredVotes));
    }

    MemberSet getAsked() {
        return new MemberSet(askedBits);
    }

    /** Returns the members on whose answer the round still relies: asked, unanswered, not late, and not a probe. */
    MemberSet getAwaited() {
        return new MemberSet(awaitedBits & ~(votedBits | failedBits));
    }

    MemberSet getVoters() {
        return new MemberSet(votedBits);
    }

    MemberSet getFailed() {
        return new MemberSet(failedBits);
    }

    /** Returns the members of {@link #getFailed} whose refusal is not retryable. */
    MemberSet getFinalRefusers() {
        return new MemberSet(finalRefusalBits);
    }

    /** Returns the members that have named another spend of these coins, or a reversal mark. */
    MemberSet getContradictors() {
        return new MemberSet(contradictorBits);
    }

    void addContradictor(int member) {
        contradictorBits |= MemberSet.of(member).bits();
    }

    /** Returns the members that failed by their own fault. A final refusal is one only if the others certified the spend. */
    MemberSet getFaulty() {
        return getCertificate() == null ? getFailed().subtract(getFinalRefusers()) : getFailed();
    }

    void addRequest(int member, boolean isAwaited) {
        askedBits = getAsked().with(member).bits();
        awaitedBits |= isAwaited ? MemberSet.of(member).bits() : 0;
    }

    void clearAwaited() {
        awaitedBits = 0;
    }

    boolean isDecided() {
        return result != null;
    }

    CollectionResult<T> getResult() {
        return Objects.requireNonNull(result, "the request is undecided");
    }

    /** Returns the certificate, or null unless the request is certified. */
    @Nullable
    Certificate getCertificate() {
        return result instanceof CollectionResult.Certified<T> certified ? certified.certificate() : null;
    }

    /** Returns how many members have voted or refused for good. */
    int countFinalAnswers() {
        return getVoters().union(getFinalRefusers()).size();
    }

    void certify() {
        result = new CollectionResult.Certified<>(
                request, new Certificate(request.getPayment().signedSpend(), votes));
    }

    void refuse(RefusalCode code, boolean isProven) {
        result = new CollectionResult.Refused<>(
                request,
                code,
                getFinalRefusers().size(),
                isProven,
                hasNamedSpend,
                getVoters().union(getFinalRefusers()));
    }

    void addVote(int member, Vote vote) {
        votedBits |= MemberSet.of(member).bits();
        votes.add(vote);
        notifyIfQuorumAnswered();
    }

    void addRefusal(int member, RefusalCode code) {
        failedBits |= MemberSet.of(member).bits();
        hasConflict |= code == RefusalCode.CONFLICT;
        if (!code.isRetryable()) {
            finalRefusalBits |= MemberSet.of(member).bits();
            finalRefusals.add(code);
            notifyIfQuorumAnswered();
        }
    }

    private void notifyIfQuorumAnswered() {
        if (countFinalAnswers() == threshold) {
            request.onQuorumAnswered();
        }
    }
}
