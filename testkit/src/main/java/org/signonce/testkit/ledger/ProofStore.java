package org.signonce.testkit.ledger;

import it.unimi.dsi.fastutil.ints.IntList;
import org.signonce.protocol.LockProof;

/** The proofs of {@link FundedLocks}, in a compact form. */
interface ProofStore {
    /** A partition answers a call for proofs in about 3 ms, so this many keep it busy across a round trip of 45 ms. */
    int MAX_OPEN_CALLS_PER_PARTITION = 16;

    record PartitionBatch(int partition, long height) {}

    /** Fetches the proofs of the locks at {@code lockIndexes}, which the confirmed {@code batch} has created. It may run for several batches at once. */
    void fetchProofs(PartitionBatch batch, IntList lockIndexes, FundedLocks locks) throws InterruptedException;

    LockProof createProof(int lockIndex);
}
