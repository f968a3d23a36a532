package org.signonce.client.receiver;

import java.util.List;
import org.signonce.protocol.api.guarantor.ReversalProof;

/** Why certificates are collected, which decides what operators are asked, whose votes count and when to refuse. */
public sealed interface CollectionPurpose {
    CollectionPurpose ACCEPTANCE = new Acceptance();

    /** To accept payments: convicted operators do not count, revoked keys count only for a spend to its owner, and a refusal comes as soon as a quorum is impossible. */
    record Acceptance() implements CollectionPurpose {}

    /**
     * To mark reversed spends and return their money. Every vote that the ledger honors counts. A final refusal waits for
     * a quorum of answers, and a retryable one for all answers, so that a quorum that can never form is recognized.
     *
     * @param proofs name every spend of the batch
     */
    record Completion(List<ReversalProof> proofs) implements CollectionPurpose {}
}
