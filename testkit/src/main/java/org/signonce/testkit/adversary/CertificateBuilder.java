package org.signonce.testkit.adversary;

import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Vote;
import org.signonce.protocol.crypto.PublicKey;

/** A payment, the committee members to ask for it, and their answers. One thread uses it at a time. */
final class CertificateBuilder {
    private final Payment payment;
    private final Committee committee;
    private final int askedMask;
    private final List<Vote> votes = new ArrayList<>();
    private int voterMask;
    private int conflictMask;

    CertificateBuilder(Payment payment, Committee committee, int askedMask) {
        this.payment = payment;
        this.committee = committee;
        this.askedMask = askedMask;
    }

    Payment getPayment() {
        return payment;
    }

    Committee getCommittee() {
        return committee;
    }

    /** Returns the members that were to be asked and have given neither a valid vote nor a conflict refusal. */
    int getUnansweredMask() {
        return askedMask & ~voterMask & ~conflictMask;
    }

    int getVoterMask() {
        return voterMask;
    }

    int getConflictMask() {
        return conflictMask;
    }

    boolean hasQuorum() {
        return Integer.bitCount(voterMask) >= committee.threshold();
    }

    /** {@code vote} must be verified. */
    void addVote(Vote vote) {
        votes.add(vote);
        voterMask |= getMemberBit(vote.operator());
    }

    void addConflict(PublicKey operator) {
        conflictMask |= getMemberBit(operator);
    }

    Certificate toCertificate() {
        return new Certificate(payment.signedSpend(), votes);
    }

    /** Returns the operators of the members in {@code mask}. */
    List<PublicKey> listOperators(int mask) {
        return committee.operators().stream()
                .filter(operator -> (getMemberBit(operator) & mask) != 0)
                .toList();
    }

    private int getMemberBit(PublicKey operator) {
        return 1 << committee.operators().indexOf(operator);
    }
}
