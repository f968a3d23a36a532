package org.signonce.client.receiver;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Vote;

/** One payment for which a {@link Receiver} collects a certificate. Subclasses attach the caller's own state. */
public class CertificateRequest {
    final List<Vote> votes = new ArrayList<>(4);
    /** Masks of committee members, by member index. */
    int askedMask;

    int votedMask;
    int failedMask;
    /** The members of {@code failedMask} whose refusal is not retryable. */
    int finalRefusalMask;

    @Nullable
    RefusalCode firstFinalRefusal;

    boolean hasConflict;
    int reportedVoteCount;
    boolean isConflictReported;

    private final Payment payment;
    private final int extraVotes;
    private @Nullable Certificate certificate;
    private @Nullable RefusalCode refusal;

    /** {@code extraVotes} beyond the threshold are required, as far as the committee has unconvicted members. */
    public CertificateRequest(Payment payment, int extraVotes) {
        this.payment = payment;
        this.extraVotes = extraVotes;
    }

    public final Payment getPayment() {
        return payment;
    }

    public final int getExtraVotes() {
        return extraVotes;
    }

    /** Returns the certificate, or null unless a quorum has voted. */
    public final @Nullable Certificate getCertificate() {
        return certificate;
    }

    /**
     * Returns why no certificate was obtained, or null. The code is retryable unless the payment is invalid or so many
     * operators refused it for good that a quorum can never form.
     */
    public final @Nullable RefusalCode getRefusal() {
        return refusal;
    }

    /** Returns how many operators gave a refusal that is not retryable. */
    public final int getFinalRefusalCount() {
        return Integer.bitCount(finalRefusalMask);
    }

    /** Returns whether the caller has given up, so that no further operator is asked. */
    protected boolean isAbandoned() {
        return false;
    }

    /** Runs after each vote or final refusal, with the number of operators that have given one. */
    protected void onFinalAnswer(int answerCount) {}

    final boolean isDecided() {
        return certificate != null || refusal != null;
    }

    final void certify() {
        certificate = new Certificate(payment.signedSpend(), votes);
    }

    final void refuse(RefusalCode code) {
        certificate = null;
        refusal = code;
    }

    final void addVote(int member, Vote vote) {
        votedMask |= 1 << member;
        votes.add(vote);
        onFinalAnswer(Integer.bitCount(votedMask | finalRefusalMask));
    }

    final void addRefusal(int member, RefusalCode code) {
        failedMask |= 1 << member;
        hasConflict |= code == RefusalCode.CONFLICT;
        if (!code.isRetryable()) {
            finalRefusalMask |= 1 << member;
            firstFinalRefusal = firstFinalRefusal == null ? code : firstFinalRefusal;
            onFinalAnswer(Integer.bitCount(votedMask | finalRefusalMask));
        }
    }
}
