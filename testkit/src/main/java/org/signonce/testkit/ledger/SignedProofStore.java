package org.signonce.testkit.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockIdPage;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/** The ledger's signatures of locks, as wallets hold them. */
final class SignedProofStore implements ProofStore {
    private static final int LOCKS_PER_CALL = LedgerMethods.MAX_LOCK_REFERENCES;
    /** The first and the last this many proofs of a batch are compared. Scattered ones would each cost the ledger a disk read. */
    private static final int SAMPLE_COUNT = 2 * LOCKS_PER_CALL;

    private final BlockingLedgerClient ledger;
    private final @Nullable SigningKey ledgerKey;
    private final long[] lockNumbers;
    private final byte[] signatures;

    /** With {@code ledgerKey}, the proofs are signed here. Ed25519 is deterministic, so they equal the ledger's. */
    SignedProofStore(BlockingLedgerClient ledger, int count, @Nullable SigningKey ledgerKey) {
        this.ledger = ledger;
        this.ledgerKey = ledgerKey;
        this.lockNumbers = new long[count];
        this.signatures = new byte[Math.multiplyExact(count, Signature.BYTES)];
    }

    @Override
    public void fetchProofs(PartitionBatch batch, IntList lockIndexes, FundedLocks locks) throws InterruptedException {
        SigningKey key = ledgerKey;
        if (key == null) {
            requestProofs(batch, lockIndexes, locks, this::setProof);
            return;
        }
        LockIdReader.readPages(
                ledger,
                batch,
                lockIndexes,
                locks,
                (page, lockIndexesByLeaf) -> signProofs(page, lockIndexesByLeaf, key));
        IntList sample = IntArrayList.toList(IntStream.range(0, lockIndexes.size())
                .filter(position -> position < SAMPLE_COUNT || position >= lockIndexes.size() - SAMPLE_COUNT)
                .map(lockIndexes::getInt));
        requestProofs(batch, sample, locks, (proof, lockIndex) -> {
            if (!proof.equals(createProof(lockIndex))) {
                throw new IllegalStateException("the ledger's proof of lock %s is %s, but the load generator signed %s"
                        .formatted(locks.getLockId(lockIndex), proof, createProof(lockIndex)));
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

    private void requestProofs(
            PartitionBatch batch,
            IntList lockIndexes,
            FundedLocks locks,
            ObjIntConsumer<LockProof.LedgerSignature> consumer)
            throws InterruptedException {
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
                consumer.accept(proof, indexes.getInt(position));
            }
        });
    }

    private void signProofs(LockIdPage page, Int2IntMap lockIndexesByLeaf, SigningKey key) {
        NetworkId networkId = ledger.getDirectory().parameters().networkId();
        long pagePosition = page.upperPath().getPosition();
        for (Int2IntMap.Entry leaf : lockIndexesByLeaf.int2IntEntrySet()) {
            long lockNumber = LockNumber.of(
                    page.header().header().height(),
                    MerkleTree.computePosition(
                            pagePosition, leaf.getIntKey(), page.lockIds().size()));
            setProof(
                    LockProof.LedgerSignature.sign(networkId, page.lockIds().get(leaf.getIntKey()), lockNumber, key),
                    leaf.getIntValue());
        }
    }

    private void setProof(LockProof.LedgerSignature proof, int lockIndex) {
        lockNumbers[lockIndex] = proof.lockNumber();
        System.arraycopy(proof.signature().encode(), 0, signatures, lockIndex * Signature.BYTES, Signature.BYTES);
    }
}
