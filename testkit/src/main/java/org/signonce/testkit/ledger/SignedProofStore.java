package org.signonce.testkit.ledger;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.Signature;

/** The ledger's signatures of locks, as wallets hold them. */
final class SignedProofStore implements ProofStore {
    private static final int LOCKS_PER_CALL = LedgerMethods.MAX_LOCK_REFERENCES;
    /** A partition signs one call's proofs in about 3 ms, so this many keep it busy across a round trip of 45 ms. */
    private static final int MAX_OPEN_CALLS_PER_PARTITION = 16;

    private final BlockingLedgerClient ledger;
    private final long[] lockNumbers;
    private final byte[] signatures;

    SignedProofStore(BlockingLedgerClient ledger, int count) {
        this.ledger = ledger;
        this.lockNumbers = new long[count];
        this.signatures = new byte[Math.multiplyExact(count, Signature.BYTES)];
    }

    @Override
    public void fetchProofs(PartitionBatch batch, IntList lockIndexes, FundedLocks locks) throws InterruptedException {
        List<IntList> calls = IntStream.iterate(0, start -> start < lockIndexes.size(), start -> start + LOCKS_PER_CALL)
                .mapToObj(start -> lockIndexes.subList(start, Math.min(lockIndexes.size(), start + LOCKS_PER_CALL)))
                .toList();
        BlockingLedgerClient.runConcurrently(calls, MAX_OPEN_CALLS_PER_PARTITION, indexes -> {
            List<Hash> lockIds = indexes.intStream().mapToObj(locks::getLockId).toList();
            List<Optional<ProvenLock>> proven =
                    ledger.runCall((client, callback) -> client.proveLocks(batch.partition(), lockIds, callback));
            for (int position = 0; position < indexes.size(); position++) {
                if (!(proven.get(position).map(ProvenLock::proof).orElse(null)
                        instanceof LockProof.LedgerSignature proof)) {
                    throw new IllegalStateException(
                            "the ledger signed no proof of the confirmed lock " + lockIds.get(position));
                }
                int lockIndex = indexes.getInt(position);
                lockNumbers[lockIndex] = proof.lockNumber();
                System.arraycopy(
                        proof.signature().encode(), 0, signatures, lockIndex * Signature.BYTES, Signature.BYTES);
            }
        });
    }

    @Override
    public LockProof createProof(int lockIndex) {
        int offset = lockIndex * Signature.BYTES;
        return new LockProof.LedgerSignature(
                lockNumbers[lockIndex],
                new Signature(Hash.fromBytes(signatures, offset), Hash.fromBytes(signatures, offset + Hash.BYTES)));
    }
}
