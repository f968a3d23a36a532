package org.signonce.testkit.ledger;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.api.ledger.LockIdPage;
import org.signonce.protocol.crypto.MerklePath;
import org.signonce.protocol.crypto.MerkleTree;

/** Keeps the ledger's Merkle subtrees, and builds a proof on demand. */
final class MerkleProofStore implements ProofStore {
    private record Page(MerkleTree tree, MerklePath upperPath, SignedHeader header) {}

    private final BlockingLedgerClient ledger;
    private final int[] pageIndexes;
    private final short[] leafIndexes;
    private final List<Page> pages = new ArrayList<>();

    MerkleProofStore(BlockingLedgerClient ledger, int count) {
        this.ledger = ledger;
        this.pageIndexes = new int[count];
        this.leafIndexes = new short[count];
    }

    @Override
    public void fetchProofs(PartitionBatch batch, IntList lockIndexes, FundedLocks locks) throws InterruptedException {
        var unprovenIndexes = new Long2IntOpenHashMap(lockIndexes.size());
        unprovenIndexes.defaultReturnValue(-1);
        lockIndexes
                .intStream()
                .forEach(lockIndex ->
                        unprovenIndexes.put(locks.getLockId(lockIndex).word0(), lockIndex));
        LockIdPage firstPage = fetchPage(batch, 0);
        for (int pageIndex = 0; pageIndex < firstPage.pageCount(); pageIndex++) {
            // Pages of one batch share one header instance, which requests encode once.
            addPage(pageIndex == 0 ? firstPage : fetchPage(batch, pageIndex), firstPage.header(), unprovenIndexes);
        }
        if (!unprovenIndexes.isEmpty()) {
            throw new IllegalStateException(
                    "%d funded locks are missing from %s".formatted(unprovenIndexes.size(), batch));
        }
    }

    @Override
    public LockProof createProof(int lockIndex) {
        Page page = pages.get(pageIndexes[lockIndex]);
        return new LockProof.BatchInclusion(
                page.tree().getPath(leafIndexes[lockIndex]).concat(page.upperPath()), page.header());
    }

    private LockIdPage fetchPage(PartitionBatch batch, int pageIndex) throws InterruptedException {
        return ledger.runCall(
                (client, callback) -> client.getLockIds(batch.partition(), batch.height(), pageIndex, callback));
    }

    /** Keeps the page if it holds a lock of {@code unprovenIndexes}, whose keys are the first words of lock IDs. */
    private synchronized void addPage(LockIdPage page, SignedHeader header, Long2IntOpenHashMap unprovenIndexes) {
        boolean isNeeded = false;
        for (int leafIndex = 0; leafIndex < page.lockIds().size(); leafIndex++) {
            int lockIndex = unprovenIndexes.remove(page.lockIds().get(leafIndex).word0());
            if (lockIndex >= 0) {
                pageIndexes[lockIndex] = pages.size();
                leafIndexes[lockIndex] = (short) leafIndex;
                isNeeded = true;
            }
        }
        if (isNeeded) {
            pages.add(new Page(
                    MerkleTree.build(ledger.getDirectory().parameters().networkId(), page.lockIds()),
                    page.upperPath(),
                    header));
        }
    }
}
