package org.signonce.testkit.ledger;

import it.unimi.dsi.fastutil.ints.IntList;
import org.signonce.protocol.LockProof;

/** The proofs of {@link FundedLocks}, in a compact form. */
interface ProofStore {
    record PartitionBatch(int partition, long height) {}

    /** Fetches the proofs of the locks at {@code lockIndexes}, which the confirmed {@code batch} has created. It may run for several batches at once. */
    void fetchProofs(PartitionBatch batch, IntList lockIndexes, FundedLocks locks) throws InterruptedException;

    LockProof createProof(int lockIndex);
}
