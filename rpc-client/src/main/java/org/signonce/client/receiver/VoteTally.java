package org.signonce.client.receiver;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Vote;

/** The operators' answers for one request of a {@link VoteRound}. Bit {@code i} of a mask is committee member {@code i}. */
final class VoteTally<T extends CertificateRequest> {
    final T request;
    final List<Vote> votes;
    int askedMask;
    int votedMask;
    int failedMask;

    /** The members of {@code failedMask} whose refusal is not retryable. */
    int finalRefusalMask;

    @Nullable
    RefusalCode firstFinalRefusal;

    /** How many members have named a conflicting spend. */
    int contradictionCount;

    boolean hasConflict;
    int reportedVoteCount;
    boolean isConflictReported;

    private final int threshold;
    private @Nullable CollectionResult<T> result;

    VoteTally(T request, int threshold) {
        this.request = request;
        this.threshold = threshold;
        this.votes = new ArrayList<>(threshold + 1);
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
        return Integer.bitCount(votedMask | finalRefusalMask);
    }

    void certify() {
        result = new CollectionResult.Certified<>(
                request, new Certificate(request.getPayment().signedSpend(), votes));
    }

    void refuse(RefusalCode code, int committeeSize) {
        result = new CollectionResult.Refused<>(
                request,
                code,
                Integer.bitCount(finalRefusalMask),
                contradictionCount > committeeSize - threshold,
                BitSet.valueOf(new long[] {votedMask | finalRefusalMask}));
    }

    void addVote(int member, Vote vote) {
        votedMask |= 1 << member;
        votes.add(vote);
        notifyIfQuorumAnswered();
    }

    void addRefusal(int member, RefusalCode code) {
        failedMask |= 1 << member;
        hasConflict |= code == RefusalCode.CONFLICT;
        if (!code.isRetryable()) {
            finalRefusalMask |= 1 << member;
            firstFinalRefusal = firstFinalRefusal == null ? code : firstFinalRefusal;
            notifyIfQuorumAnswered();
        }
    }

    private void notifyIfQuorumAnswered() {
        if (countFinalAnswers() == threshold) {
            request.onQuorumAnswered();
        }
    }
}
