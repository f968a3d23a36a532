package org.signonce.testkit.ledger;

import java.util.function.IntFunction;
import org.signonce.protocol.Lock;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** Confirmed locks and their proofs at about 140 bytes per lock. Only {@link BulkLockFunder} modifies it; afterwards it is thread-safe. */
public final class FundedLocks {
    private static final int BYTES_PER_LOCK = 2 * Hash.BYTES;

    private final NetworkId networkId;
    private final IntFunction<LockOrder> orders;
    private final ProofStore proofs;

    /** The lock ID and the funding ID of each lock. */
    private final byte[] identifiers;

    FundedLocks(NetworkId networkId, int count, IntFunction<LockOrder> orders, ProofStore proofs) {
        this.networkId = networkId;
        this.orders = orders;
        this.proofs = proofs;
        this.identifiers = new byte[Math.multiplyExact(count, BYTES_PER_LOCK)];
    }

    public int getCount() {
        return identifiers.length / BYTES_PER_LOCK;
    }

    public Hash getLockId(int lockIndex) {
        return Hash.fromBytes(identifiers, lockIndex * BYTES_PER_LOCK);
    }

    public ProvenLock createProvenLock(int lockIndex) {
        LockOrder order = orders.apply(lockIndex);
        Hash fundingId = Hash.fromBytes(identifiers, lockIndex * BYTES_PER_LOCK + Hash.BYTES);
        return new ProvenLock(new Lock(order.terms(), order.amount(), fundingId), proofs.createProof(lockIndex));
    }

    void setLock(int lockIndex, Lock lock) {
        lock.computeId(networkId).copyTo(identifiers, lockIndex * BYTES_PER_LOCK);
        lock.fundingId().copyTo(identifiers, lockIndex * BYTES_PER_LOCK + Hash.BYTES);
    }
}
