package org.signonce.testkit.ledger;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.api.ledger.LockIdPage;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerklePath;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.NetworkId;

/**
 * Confirmed locks and their proofs at about 140 bytes per lock. It keeps the ledger's Merkle subtrees and builds a proof
 * on demand. Only {@link BulkLockFunder} modifies it; afterwards it is safe to share between threads.
 */
public final class FundedLocks {
    private static final int BYTES_PER_LOCK = 2 * Hash.BYTES;

    private record Page(MerkleTree tree, MerklePath upperPath, SignedHeader header) {}

    private final NetworkId networkId;
    private final IntFunction<LockOrder> orders;

    /** The lock ID and the funding ID of each lock. */
    private final byte[] identifiers;

    private final int[] pageIndexes;
    private final short[] leafIndexes;
    private final List<Page> pages = new ArrayList<>();

    /** The locks without a proof, by the first word of their ID. */
    private final Long2IntOpenHashMap unprovenIndexes;

    FundedLocks(NetworkId networkId, int count, IntFunction<LockOrder> orders) {
        this.networkId = networkId;
        this.orders = orders;
        this.identifiers = new byte[Math.multiplyExact(count, BYTES_PER_LOCK)];
        this.pageIndexes = new int[count];
        this.leafIndexes = new short[count];
        this.unprovenIndexes = new Long2IntOpenHashMap(count);
        unprovenIndexes.defaultReturnValue(-1);
    }

    public int getCount() {
        return pageIndexes.length;
    }

    public Hash getLockId(int lockIndex) {
        return Hash.fromBytes(identifiers, lockIndex * BYTES_PER_LOCK);
    }

    public ProvenLock createProvenLock(int lockIndex) {
        LockOrder order = orders.apply(lockIndex);
        Hash fundingId = Hash.fromBytes(identifiers, lockIndex * BYTES_PER_LOCK + Hash.BYTES);
        Page page = pages.get(pageIndexes[lockIndex]);
        MerklePath path = page.tree().getPath(leafIndexes[lockIndex]).concat(page.upperPath());
        return new ProvenLock(
                new Lock(order.terms(), order.amount(), fundingId), new LockProof.BatchInclusion(path, page.header()));
    }

    void setLock(int lockIndex, Lock lock) {
        Hash lockId = lock.computeId(networkId);
        lockId.copyTo(identifiers, lockIndex * BYTES_PER_LOCK);
        lock.fundingId().copyTo(identifiers, lockIndex * BYTES_PER_LOCK + Hash.BYTES);
        unprovenIndexes.put(lockId.word0(), lockIndex);
    }

    /** Keeps the page if it holds any of these locks. */
    void addPage(LockIdPage page) {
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
            // Pages of one batch share one header instance, which requests encode once.
            SignedHeader header = pages.isEmpty() || !pages.getLast().header().equals(page.header())
                    ? page.header()
                    : pages.getLast().header();
            pages.add(new Page(MerkleTree.build(networkId, page.lockIds()), page.upperPath(), header));
        }
    }

    void finishLoading() {
        if (!unprovenIndexes.isEmpty()) {
            throw new IllegalStateException("%d of %d funded locks are missing from the ledger's confirmed batches"
                    .formatted(unprovenIndexes.size(), getCount()));
        }
        unprovenIndexes.trim();
    }
}
