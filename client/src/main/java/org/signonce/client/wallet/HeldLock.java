package org.signonce.client.wallet;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** One lock of a wallet, which spends it from left to right. */
final class HeldLock implements Encodable {
    final Hash id;
    final Lock lock;

    /** Null until the lock is confirmed. */
    @Nullable
    LockProof proof;

    /** No coin from this offset on has been signed. It never decreases. */
    long nextOffset;

    /** False for a lock found on the ledger, until its guarantors have reported how far it is signed. */
    boolean offsetKnown;

    IntervalSet settledRanges = IntervalSet.EMPTY;
    boolean reclaimQueued;

    HeldLock(NetworkId networkId, Lock lock, boolean offsetKnown) {
        this.id = lock.computeId(networkId);
        this.lock = lock;
        this.offsetKnown = offsetKnown;
    }

    static HeldLock readFrom(ByteReader reader) {
        HeldLock held = new HeldLock(reader.getNetworkId(), Lock.readFrom(reader), reader.readBoolean());
        held.proof = reader.readOptional(LockProof::readFrom);
        held.nextOffset = reader.readVarint();
        held.settledRanges = IntervalSet.readFrom(reader);
        held.reclaimQueued = reader.readBoolean();
        return held;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(lock).writeBoolean(offsetKnown).writeOptional(proof).writeVarint(nextOffset);
        writer.write(settledRanges).writeBoolean(reclaimQueued);
    }

    void update(LockStatus status) {
        proof = proof != null ? proof : status.proof();
        settledRanges = status.spentRanges();
        reclaimQueued = status.state() == LockStatus.State.RECLAIM_QUEUED;
        advanceTo(settledRanges.getHighestEnd());
    }

    void advanceTo(long offset) {
        nextOffset = Math.max(nextOffset, Math.min(offset, lock.amount()));
    }

    boolean isReady() {
        return proof != null && offsetKnown;
    }

    boolean isSettled(Input input) {
        return settledRanges.overlaps(input.offset(), input.end());
    }

    long getUnsignedAmount() {
        return lock.amount() - nextOffset;
    }

    ProvenLock getProvenLock() {
        return new ProvenLock(lock, Objects.requireNonNull(proof, "proof"));
    }
}
