package org.signonce.client.receiver;

import org.signonce.protocol.Committee;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Payment;

/** One payment for which a {@link Receiver} collects a certificate. The receiver keeps no state in it. */
public interface CertificateRequest {
    Payment getPayment();

    /** Returns how many votes beyond the threshold are required. Too few unconvicted members cause a refusal. */
    default int getExtraVotes() {
        return 0;
    }

    /** Returns whether the caller has given up, so that no further operator is asked. */
    default boolean isAbandoned() {
        return false;
    }

    /** Runs once if the lock proofs and the owner's signature are valid, as the votes are requested. */
    default void onValidated() {}

    /** Runs when {@code members} of {@code committee} have outlasted the hedge delay while the payment is undecided. */
    default void onLateMembers(Committee committee, MemberSet members) {}

    /** Runs once, when as many operators as the threshold have voted or given a refusal that is not retryable. */
    default void onQuorumAnswered() {}
}
