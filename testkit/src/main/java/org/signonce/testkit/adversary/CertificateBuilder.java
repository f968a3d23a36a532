package org.signonce.testkit.adversary;

import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Committee;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Vote;
import org.signonce.protocol.crypto.PublicKey;

/** A payment, the committee members to ask for it, and their answers. One thread uses it at a time. */
final class CertificateBuilder {
    private final Payment payment;
    private final Committee committee;
    private final MemberSet askedMembers;
    private final List<Vote> votes = new ArrayList<>();
    private MemberSet voters = MemberSet.EMPTY;
    private MemberSet conflictMembers = MemberSet.EMPTY;

    CertificateBuilder(Payment payment, Committee committee, MemberSet askedMembers) {
        this.payment = payment;
        this.committee = committee;
        this.askedMembers = askedMembers;
    }

    Payment getPayment() {
        return payment;
    }

    Committee getCommittee() {
        return committee;
    }

    /** Returns the members that were to be asked and have given neither a valid vote nor a conflict refusal. */
    MemberSet getUnansweredMembers() {
        return askedMembers.subtract(voters).subtract(conflictMembers);
    }

    MemberSet getVoters() {
        return voters;
    }

    MemberSet getConflictMembers() {
        return conflictMembers;
    }

    boolean hasQuorum() {
        return voters.size() >= committee.threshold();
    }

    /** {@code vote} must be verified. */
    void addVote(Vote vote) {
        votes.add(vote);
        voters = voters.with(committee.operators().indexOf(vote.operator()));
    }

    void addConflict(PublicKey operator) {
        conflictMembers = conflictMembers.with(committee.operators().indexOf(operator));
    }

    Certificate toCertificate() {
        return new Certificate(payment.signedSpend(), votes);
    }

    List<PublicKey> listOperators(MemberSet members) {
        return members.stream().mapToObj(committee.operators()::get).toList();
    }
}
