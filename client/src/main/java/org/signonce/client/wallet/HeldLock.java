package org.signonce.client.wallet;

import java.util.Objects;
import java.util.Optional;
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

    /** Null until the ledger attests the lock, which for a top-up needs its confirmation. */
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

    /** Every coin below this offset was signed at least one release delay ago, by this device or another. */
    long overdueOffset;

    /** True if another device may have signed coins above {@link #nextOffset}. It is not stored. */
    boolean offsetSuspect;

    /** The value of {@link #nextOffset} at {@link #observationTime}, which is the next {@link #overdueOffset}. */
    private long observedOffset;

    private SigningTime observationTime = new SigningTime(0, null);

    /** The ledger time at which the wallet's own top-up is confirmed, or 0 for any other lock. */
    long confirmationTimeMillis;

    /** Whether the user has asked for the reclaim, so that its amount stays in the account. */
    boolean isWithdrawn;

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
            held.observationTime = SigningTime.readFrom(reader);
        }
        held.isWithdrawn = version >= 4 ? reader.readBoolean() : held.reclaimQueued;
        held.confirmationTimeMillis = version >= 4 ? reader.readVarint() : 0;
        return held;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(lock).writeBoolean(offsetKnown).writeOptional(proof).writeVarint(nextOffset);
        writer.write(settledRanges).writeBoolean(reclaimQueued).writeVarint(hiddenAmount);
        writer.writeVarint(overdueOffset).writeVarint(observedOffset).write(observationTime);
        writer.writeBoolean(isWithdrawn).writeVarint(confirmationTimeMillis);
    }

    void update(LockStatus status) {
        proof = proof != null ? proof : status.proof();
        settledRanges = status.spentRanges();
        reclaimQueued = status.state() == LockStatus.State.RECLAIM_QUEUED;
        hiddenAmount = Math.max(0, settledRanges.getTotalLength() - status.spentAmount());
    }

    /** Records a spend that settled after the lock was read. */
    void addSettledRange(Input input) {
        settledRanges = settledRanges.add(input.offset(), input.end());
    }

    void updateOverdueOffset(OverdueTimer timer) {
        if (timer.isOverdue(observationTime)) {
            overdueOffset = observedOffset;
        }
        if (offsetKnown && overdueOffset == observedOffset && nextOffset > observedOffset) {
            observedOffset = nextOffset;
            observationTime = timer.getCurrentTime();
        }
    }

    /** Returns the start of the delay after which {@link #overdueOffset} rises, if one is running. */
    Optional<SigningTime> findObservationTime() {
        return observedOffset > overdueOffset ? Optional.of(observationTime) : Optional.empty();
    }

    /** Returns whether the proof is the short one, which a payment of 320 bytes needs. */
    boolean hasSignedProof() {
        return proof instanceof LockProof.LedgerSignature;
    }

    void advanceTo(long offset) {
        nextOffset = Math.max(nextOffset, Math.min(offset, lock.amount()));
    }

    /** Returns whether the wallet has moved coins into this lock, and lacks a proof that needs no confirmation. */
    boolean isAwaitingInstantProof() {
        return proof == null && offsetKnown && confirmationTimeMillis == 0;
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
