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

    /** The unspent coins in {@link #settledRanges}, whose lowest gaps the ledger merges when there are too many. */
    long hiddenAmount;

    /** Every coin below this offset was signed at least one recovery delay ago, by this device or another. */
    long overdueOffset;

    /** True if another device may have signed coins above {@link #nextOffset}. It is not stored. */
    boolean offsetSuspect;

    /** The value of {@link #nextOffset} at {@link #observedTimeMillis}, which is the next {@link #overdueOffset}. */
    private long observedOffset;

    private long observedTimeMillis;

    HeldLock(NetworkId networkId, Lock lock, boolean offsetKnown) {
        this.id = lock.computeId(networkId);
        this.lock = lock;
        this.offsetKnown = offsetKnown;
    }

    static HeldLock readFrom(ByteReader reader, int version) {
        HeldLock held = new HeldLock(reader.getNetworkId(), Lock.readFrom(reader), reader.readBoolean());
        held.proof = reader.readOptional(LockProof::readFrom);
        held.nextOffset = reader.readVarint();
        held.settledRanges = IntervalSet.readFrom(reader);
        held.reclaimQueued = reader.readBoolean();
        if (version >= 2) {
            held.hiddenAmount = reader.readVarint();
            held.overdueOffset = reader.readVarint();
            held.observedOffset = reader.readVarint();
            held.observedTimeMillis = reader.readVarint();
        }
        return held;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(lock).writeBoolean(offsetKnown).writeOptional(proof).writeVarint(nextOffset);
        writer.write(settledRanges).writeBoolean(reclaimQueued).writeVarint(hiddenAmount);
        writer.writeVarint(overdueOffset).writeVarint(observedOffset).writeVarint(observedTimeMillis);
    }

    void update(LockStatus status) {
        proof = proof != null ? proof : status.proof();
        settledRanges = status.spentRanges();
        reclaimQueued = status.state() == LockStatus.State.RECLAIM_QUEUED;
        hiddenAmount = Math.max(0, settledRanges.getTotalLength() - status.spentAmount());
        offsetSuspect |= settledRanges.getHighestEnd() > nextOffset;
        advanceTo(settledRanges.getHighestEnd());
    }

    /** Records a spend that settled after the lock was read. */
    void addSettledRange(Input input) {
        settledRanges = settledRanges.add(input.offset(), input.end());
    }

    void updateOverdueOffset(long timeMillis, long recoveryDelayMillis) {
        if (timeMillis - observedTimeMillis >= recoveryDelayMillis) {
            overdueOffset = observedOffset;
            if (offsetKnown && nextOffset > observedOffset) {
                observedOffset = nextOffset;
                observedTimeMillis = timeMillis;
            }
        }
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
