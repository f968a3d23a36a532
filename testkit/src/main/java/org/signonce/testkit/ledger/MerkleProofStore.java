package org.signonce.testkit.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntList;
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
        LockIdReader.readPages(ledger, batch, lockIndexes, locks, this::addPage);
    }

    @Override
    public LockProof createProof(int lockIndex) {
        Page page = pages.get(pageIndexes[lockIndex]);
        return new LockProof.BatchInclusion(
                page.tree().getPath(leafIndexes[lockIndex]).concat(page.upperPath()), page.header());
    }

    private void addPage(LockIdPage page, Int2IntMap lockIndexesByLeaf) {
        MerkleTree tree = MerkleTree.build(ledger.getDirectory().parameters().networkId(), page.lockIds());
        synchronized (pages) {
            for (Int2IntMap.Entry leaf : lockIndexesByLeaf.int2IntEntrySet()) {
                pageIndexes[leaf.getIntValue()] = pages.size();
                leafIndexes[leaf.getIntValue()] = (short) leaf.getIntKey();
            }
            pages.add(new Page(tree, page.upperPath(), page.header()));
        }
    }
}
